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

## Measurements with algorithm 2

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
- **The detector tied with FedAvg.** On seed 0, FedAvg has 37.0 with its best momentum of 0.9 and 34.6 with 0.5. The
  merge has 34.8; with a momentum of 0.9 it has 36.1, and without drift correction 36.8. A momentum of 0.9 costs FedAvg
  10 points on multi-label, so it is no default.

## The detector with algorithm 3

It still tied: 22.8 against 22.3 on seeds 100-102. The task is limited by its steps. Synchronous training with as many
steps reaches only 40.5 on seed 0, where FedAvg has 37.0.

My first guess was the merge. On the same inputs (rounds 2 and 4 of seeds 0-2), no setting mattered:

| Plain mean | Merge | No extrapolation | Output damping 10 | Input damping 10 | Input damping 0.1 | Diagonal damping 10 |
| --- | --- | --- | --- | --- | --- | --- |
| 27.1 | 28.1 | 27.8 | 28.1 | 28.2 | 27.7 | 28.2 |

The member's side did. Round 4 is the mean of seeds 0-2, and round 12 that of seeds 0 and 1.

| Variant | Detector | Multi-label | Embedding | ArcFace |
| --- | --- | --- | --- | --- |
| Drift correction, momentum 0.5 | 31.7 | 46.0 | 43.6 | 51.9 |
| **No drift correction** (chosen) | 32.6 | 49.6 | 45.1 | 52.4 |
| No drift correction, momentum 0.9 | 33.6 | 44.0 | 42.0 | 51.5 |
| Round 12, drift correction | | 48.7 | 55.4 | 63.2 |
| Round 12, drift correction from round 5 | | 49.0 | | |
| Round 12, **none** | | 56.4 | 55.2 | 67.0 |

- **A member with its own loss gets no drift correction.** The corrections cancel in a plain mean, but the merge weights
  each member most where it learned, which is where its correction undoes its progress. That is my explanation, and I did
  not test it directly. It agrees with the mean step, which repeats 0.9 of its predecessor on multi-label with the
  correction, and 0.7 without. Diagonal importance was not measured.
- **The momentum stays 0.5.** The detector gains from 0.9 and the others lose. I hoped to derive it from the agreement of
  successive mean steps, but that is 0.65 to 0.72 for the detector and the multi-label model alike.

One round of `facebook/detr-resnet-50` on a cluster, with three members of 16 images of 64 pixels, took the held-out loss
from 6.09 to 4.84. The members' own models had 4.97 to 5.34.

## Cosine heads

A cosine head is no linear layer, so it gets a diagonal Fisher and no pooled classifier. A report had its merge at 35,
below members at 38 to 40. One round of four members (24 classes, Dirichlet 0.5, cross-entropy), whose own models
scored 43.3 to 45.9, reproduced that only with diagonal importance. There a linear head also stays below its best member.

| Head | FedAvg | Diagonal | Kronecker |
| --- | --- | --- | --- |
| Scale inside `forward` | 36.5 | 44.1 | 52.5 |
| Scale in the loss, which the probe does not see | 36.5 | 41.6 | 50.8 |
| Linear (members 37.3 to 48.0) | 24.6 | 39.5 | 48.7 |

With algorithm 3 and `Member`'s loss, on the task of tests/torch/test_cosine_head.py (mean of seeds 100-102):

| Head, importance, round | Mean member | Best member | Plain mean | Merge |
| --- | --- | --- | --- | --- |
| Cosine, Kronecker, 1 | 42.3 | 47.2 | 16.3 | 45.6 |
| Cosine, Kronecker, 2 | 57.6 | 61.8 | 73.8 | 77.9 |
| Cosine, diagonal, 1 | 42.3 | 47.2 | 16.3 | 36.6 |
| Cosine, diagonal, 2 | 54.0 | 60.9 | 59.8 | 66.3 |
| Linear, Kronecker, 1 | 35.3 | 39.6 | 18.3 | 49.7 |
| Linear, diagonal, 1 | 35.3 | 39.6 | 18.3 | 32.9 |

Class statistics for a cosine head are the next thing to try.
