# Updates that omit unchanged tensors

## Problem

LoRA on DINOv2-small trains 2.7 MB and uploaded 111 MB. A frozen ResNet-18 uploaded 50 MB for a head of 0.1 MB. Both
estimated importance for every layer, and downloaded the whole model in each round.

## Format

| Option | Outcome |
| --- | --- |
| The spec lists the frozen tensors | Rejected: members freeze different layers, and unfreeze them later. |
| An absent tensor is the base's | Rejected: a tensor that is missing by mistake would pass. |
| A list of names in the descriptor | Rejected: the descriptor, the job, the file reader and Flower's records would each carry a new field. |
| Deduplicate chunks by digest | Rejected: adapters share their chunks with frozen weights, and importance and estimation would stay. |
| **An empty tensor `omitted/<name>`** | Chosen. It is hashed, stored, exported and validated like any tensor. Storage and the executor needed no change. |

The member compares bits, not `requires_grad`: BatchNorm statistics change without gradients, and a parameter outside the
optimizer does not. It omits nothing unless `base_model` has the declared digest. Otherwise a member that passed its own
checkpoint as the base would lose its training without an error.

One wrapper around the task graph redirects reads to the base. A late input whose old base is lost reads the round's base,
which is what rebasing makes of an unchanged tensor anyway.

## A layer that only some members train

The others have no importance for it. These options were compared by reasoning; none was measured for accuracy.

| Option | Outcome |
| --- | --- |
| Upload it anyway | Rejected: it is 5 MB of the ResNet's update, and needs the whole backward pass. |
| Zero importance | Rejected: the factors also give the layer's input moments. Zeros would bias the pooled mean, from which BatchNorm's running mean and the activation scale follow. |
| Merge the trainers only | Rejected: one trainer's layer would be published as it is, under members whose later layers were fitted to the base's. |
| **Use a trainer's importance** | Chosen. The moments stay realistic, and the layer moves by the trainers' share, as in a plain mean. |

The rule compares values with the base, so it also ignores the importance that a full update holds for such a layer. That
discards information, and in return both forms give the same bits.

## Estimation

Only trained layers are observed, so the backward pass ends at the first of them. If only the classifier changed, the
base's features are the member's, which saves a forward pass. LoRA still needs two forward passes and a backward pass
through the backbone, and went from 82-88 to 20-22 CPU-seconds. Part of that gain is the earlier limit on single-sample
passes for the frozen position table; I did not time the two changes apart. The ResNet went from 5.3-6.4 to 1.7-2.1.

## Downloads

Reusing whole 16 MiB ranges would save nothing with LoRA, whose tensors lie between the frozen ones, and the file layout
is fixed by stored digests. A version now carries a bit mask of the tensors that all inputs omitted. The client copies
those from an earlier model and fetches the gaps. The mask is only a hint: the range digests then find what is wrong, as
after an interrupted download. The downloads fell from 91 to 2.8 MB and from 45 to 0.15 MB.

## Left

- The adapters' factors are 9 of the 12 MB. A rank limited by the layer's size needs an accuracy measurement first.
- Versions were still stored whole; see [shared-tensors.md](shared-tensors.md).
