# Importance from a member's own loss

## Problem

A classifier's importance comes from a probe of its softmax. Detectors, embedding models and multi-label models have
no such softmax, their targets have any format, and their losses may couple the samples of a batch.

## Signature

| Option | Outcome |
| --- | --- |
| `loss_function(outputs, targets)` | Rejected: an ArcFace head and DETR take the targets in `forward`. |
| A loss per sample | Rejected: contrastive losses have none, and DETR normalises by the batch's box count. |
| `loss_function(model, batch)` | Chosen. Batches stay whole, and one backward pass gives the factors' rows. |

`derive_spec` traces the same function, and a permutation must preserve the loss and every output of `forward`.

## Measurements

All use seed 0 of `benchmarks/other_tasks.py` with a learning rate of 0.01, and are single runs.

| Variant | Multi-label | Embedding | ArcFace |
| --- | --- | --- | --- |
| FedAvg, round momentum 0.5 | 34.3 | 33.2 | 43.0 |
| Raw gradients, with the relative loss decrease as the accuracy gain | 41.4 | 36.2 | 42.5 |
| Raw gradients, no adaptation | 48.9 | 36.6 | 46.3 |
| Each sample's gradient divided by the root of its norm | 50.4 | 38.8 | |
| Each sample's gradient divided by its norm (chosen) | 49.0 | 39.7 | 46.6 |

- **No accuracy gain is reported.** The loss decrease stays high while the score has stopped rising, which keeps the
  momentum near 1. After ten rounds it gave 40.6 against 53.1 on multi-label, and 44.7 against 44.2 on the embedding.
- **Gradients are normalised per sample.** Raw ones measure the samples that a member gets wrong. In one round of a
  24-class classifier with four members (Dirichlet 0.1), raw gradients gave 22.7, normalised ones 31.3, and the
  classifier's own probe and class statistics 34.7.
- **The activation scale stays on.** Without it, at each task's best rate: multi-label 43.5 against 49.5, embedding
  41.2 against 41.6, detector 35.5 against 34.8.
- **The detector ties with FedAvg.** On seed 0, FedAvg has 37.0 with its best momentum of 0.9 and 34.6 with 0.5. The
  merge has 34.8; with a momentum of 0.9 it has 36.1, and without drift correction 36.8. A momentum of 0.9 costs FedAvg
  10 points on multi-label, so it is no default.

## Cosine heads

A cosine head is no linear layer, so it gets a diagonal Fisher and no pooled classifier. A report had its merge at 35,
below members at 38 to 40. One round of four members (24 classes, Dirichlet 0.5, cross-entropy), whose own models
scored 43.3 to 45.9, reproduced that only with diagonal importance. There a linear head also stays below its best member.

| Head | FedAvg | Diagonal | Kronecker |
| --- | --- | --- | --- |
| Scale inside `forward` | 36.5 | 44.1 | 52.5 |
| Scale in the loss, which the probe does not see | 36.5 | 41.6 | 50.8 |
| Linear (members 37.3 to 48.0) | 24.6 | 39.5 | 48.7 |
