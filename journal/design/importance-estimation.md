# Estimating importance on the member

## Problem

The Fisher needs per-sample gradients, within 3 times the cost of a training pass, for any architecture and
without touching the member's model. All times below are for one thread of a heavily shared AMD EPYC machine.
"The CNN" is the five-layer network of `benchmarks/importance_estimation.py`, on 2,048 images of 32 x 32.

## Per-sample gradients

| Option | The CNN, diagonal, CPU seconds of three alternate runs |
| --- | --- |
| One autograd pass per sample | 9.6, 9.5, 10.8 |
| Closed forms from each call's input and output gradient | 2.8, 2.4, 2.7 |

Both are kept: the first is the fallback for each parameter that has a use without a closed form. `vmap` was
not built, since it refuses data-dependent control flow and holds a whole gradient per sample. Module hooks
would miss class tokens, position embeddings and layer scales.

Closed forms need to know which rows belong to which sample, and shapes do not tell: a sequence-first
transformer, a `[batch x tokens, width]` view and a table that all samples share can look alike. So a batch of
two is backpropagated one sample at a time, and a layout is accepted only if the other sample's gradient is
exactly zero. Parameters without such a layout use the fallback.

## Convolutions

The first version multiplied output gradients with unfolded patches
(`experiments/importance-estimation/patch_gradients.py`). I expected a grouped convolution with one group per
sample to hit a slow kernel; it was faster or about equal everywhere. CPU milliseconds for 16 samples, best of three:

| Inputs, outputs, kernel, side | Ordinary weight gradient | Patches | Patches, one sample at a time | Grouped |
| --- | --- | --- | --- | --- |
| 16, 16, 3, 32 | 3.5 | 4.3 | 2.4 | 1.0 |
| 64, 64, 3, 56 | 39 | 158 | 77 | 29 |
| 256, 64, 1, 56 | 48 | 29 | 32 | 29 |
| 512, 512, 3, 7 | 45 | 121 | 126 | 130 |
| 144 depthwise, 3, 56 | 42 | 215 | 74 | 25 |

On the whole CNN this change alone took the diagonal estimate from 1.7 to 1.1 training passes. Wide layers
with few positions stay at 3 times an ordinary weight gradient, because each sample's gradient is written,
read and squared.

## Kronecker factors

The sketch costs 128 multiply-adds per patch element, and training a layer of 16 outputs costs 48. Over all
positions the CNN took 13.9, 12.8 and 10.9 s, above the budget. With a random subset of 2¹⁷ rows per factor it
took 4.8, 4.3 and 4.4 s. The factors of the three middle layers then differed from those of all rows by at
most 4.9% in Frobenius norm, on white-noise images. The effect on accuracy was not measured. Smaller layers and
data sets use every row.

Rows are shifted by the first batch's mean before they are summed in float32; the tests recover a covariance
beside a mean of about 300 deviations. The eigenvalue threshold rises to the asymmetry of the sketch's core, which
measures rounding error, as a precaution for TensorFloat-32.

## Class statistics

Mixing the base model's features with the member's assumes one unit order. If units of equal index correlate
no more than arbitrary pairs, the member has reordered them, and the base's features are matched to the
member's by linear assignment first.

## Not measured

No GPU was available. `tests/torch/test_gpu.py` compares a CUDA model with the CPU and has not run on one. The
larger GPU batches and the row subsets shared between layers follow from reasoning about call overhead only.

## Features without logits

With 20,000 classes on 1,280 features, 17 of `finish_round`'s 31 s computed logits of the class samples, of which only one row per class was read
(`benchmarks/member_scale.py`). The pass now ends at the head's product, and the calibration curve gets those rows from the base's features. Alternating
runs on a loaded machine took 14.1, 13.2 and 16.0 CPU s, against 26.4, 29.2 and 30.6. Running the base again on the selected rows was rejected without
a measurement: for a ViT, that pass costs more than all the logits that it saves.

With 200,000 classes, of which 28,572 are stocked, that left 626 s: the calibration curve needs a row of logits for each stocked class. Above 2²⁸ logits, a
random subset of the classes that the uniform sample lacks now stands for them, with inverse weights, which gave 219 s (one run each; the second also has the
changes below). Its effect on a federation's calibration was not measured, because no accuracy task reaches the limit.

The update's weights are now the snapshot that restores the model. In three alternating pairs with a model of 0.54 GB, the peak fell from 5.1, 5.1 and 7.2 times
the model to 4.1, 4.2 and 6.3. The cause of the third pair's higher level is unknown. The target of 3 is not met. By the code, what remains is the base's substitutes,
two copies of the drift correction, and for a large head a batch's logits and probes. Substitutes on the read-only map were rejected, since a forward pass that
writes a tensor would crash the process.

The benchmark also showed that `derive_spec` gave such a model no backbone: the size limit applied to the head's operations, which the backbone omits.
