# The time of the reference pass

**Problem.** The merged ViT-B/16 runs on 2,048 reference inputs, at 35 GFLOP each. On 15 nodes of 8 cores that took 1,300 to 2,600 task-seconds, and 21 s or more.
Each of the 128 tasks copied the whole candidate, and all started at once, so the slowest machine set the time: 30 s for one task. The
[check](checked-features.md) had the same 128 tasks for 256 samples.

Unless stated, figures are CPU time on one hardware thread of a Xeon with AVX-512, at a load of 25 to 170 on 32. The scripts are in `experiments/reference-pass/`.

## The passes of a round

`python -m benchmarks.round --reference DECISION` selects them, with synthetic features.

| Decision | Samples, before | Now |
| --- | --- | --- |
| `reliable` | 2,048 | 2,048 |
| `unreliable` | A trial of 256, then 2,048 and 256 | 256, then 2,048: the check reads the first 256 of those, with the same bits |
| `negative` | A trial of 256, then 256 | The same |

Each halving of the step adds a trial.

## The arithmetic

Of 756 ms per ViT-B sample, products with weights took 548, those of attention 37, and NumPy's passes over memory 165.

| ms per sample: median (range) of five alternating runs | ViT-B/16 | DINOv2 small | ResNet-50 | A ViT of width 64 |
| --- | --- | --- | --- | --- |
| Before | 722 (683-795) | 355 (323-395) | 234 (223-240) | 0.48 (0.41-0.52) |
| Pruning alone: slices move toward the input | 666 (646-720) | Nothing to prune | Nothing to prune | 0.41 (0.38-0.47) |
| Fusion alone: a softmax, a norm or a GELU runs row by row | 643 (573-674) | 256 (234-306) | 222 (203-228) | 0.41 (0.37-0.44) |
| int16 products alone, with weights packed once | 449 (445-465) | 248 (235-274) | 173 (161-190) | Not used |
| **All** | 372 (314-375) | 193 (173-216) | 174 (167-189) | 0.36 (0.34-0.41) |

With kernels compiled for AVX2, single runs of the ViT-B took 1,417 before and 775 after, and gave the bits of AVX-512. Pruning and fusion keep the bits, so algorithm 4 has them too.
A fused group is a list of instructions for one kernel. Generated code would have to be compiled for each spec on every node.

Of 398 ms that remain in one profile, the int16 kernel has 255, at 120 Gop/s. Attention has 38, GELU 29, quantising 25, softmax 21, and norms and biases 19.

## The precision of int16

The regression and the check compare the features with those that members upload in `BF16`.

| Error over the deviation between 16 samples, in % | int16, synthetic inputs | int16, crops of a photograph | Rounding to `BF16` |
| --- | --- | --- | --- |
| `google/vit-base-patch16-224` | 0.08 | 0.15 | 0.29 to 0.30 |
| `facebook/dinov2-small` | 0.15 | 0.14 | 0.32 to 0.39 |
| `microsoft/resnet-50` | 0.13 | 0.10 | 0.30 |

| The same updates of `benchmarks.unfreezing`, seed 100, 2,000 test images | Accuracy, float32 / int16 | Log loss | Changed predictions |
| --- | --- | --- | --- |
| `dinov2`, version 2, default inputs | 80.50 / 80.50 | 0.56296 / 0.56295 | 0 |
| `dinov2`, version 2, a file | 75.35 / 75.25 | 0.68709 / 0.68739 | 6 |
| `weak-patterns`, version 2, a file | 70.65 / 70.55 | 0.91429 / 0.91427 | 2 |
| `weak-patterns`, version 3, a file | 76.30 / 76.30 | 0.73971 / 0.73964 | 0 |

These small images cost less than `min_packed_cost`, so the script forces int16. Other seeds were not run. In its first unfrozen round, `dinov2` was 5 points worse with
the file than without, in either precision. The two runs also drew different samples, and I did not look for the cause.

A block of 256 values has one scale. A unit with huge activations and tiny weights would round its neighbours away, so each row of a matrix is first scaled to about the norm 1.
The sample count stays: the regression has 1,536 sources for its 2,048 samples.

## The distribution

The node that merged a layer packs it, in a layout that does not depend on the CPU. The others fetch 174 MB, instead of candidates with their side outputs, or the base and a change.

| Seconds, simulated with the real scheduler: 700 CPU seconds on 120 cores, so at least 5.8 | Equal nodes | Speeds spread 2x | One node at a quarter |
| --- | --- | --- | --- |
| 128 tasks, 430 MB | 9.2 | 11.9 | 26.4 |
| 128 tasks, 174 MB | 7.4 | 10.2 | 24.6 |
| **512 tasks, 174 MB** | 7.3 | 8.0 | 7.2 |
| 1,024 tasks, 174 MB | 7.3 | 7.8 | 7.2 |

A task process keeps the weights for its next task, and receives them aligned to cache lines: a misaligned operand made the product 14% slower.
The graph of 60 inputs has 12,306 tasks instead of 10,611, and takes as long to build, because no task of a pass reads the base.

| `benchmarks.round`, ViT-B, 3 members, 2 nodes of 2 threads, `--reference negative`, alternating | `fd8df069` | `3b2c2f7f` |
| --- | --- | --- |
| CPU seconds of all tasks | 558, 600, 581 | 269, 245, 254 |
| CPU seconds of the nodes' own processes | 82, 100, 111 | 35, 36, 37 |
| A node's peak memory, GB | 2.9, 3.1, 2.9 | 2.1, 2.3, 2.1 |

One round of 60 members on 15 nodes of 8 cores, at `7a65e35d`, had 832 task-seconds in 9.3 s, from the first packed layer to the last regression.
At `5e0e948d`, on other machines, it had 2,568. The classifier then took 16 s more.

These changes move work from after a pass to beside it, and keep the digest. The last two came after that round.

- The first trial pooled the inputs' statistics after its pass. That is now a task beside it. With 60 inputs and 20,000 classes, the task after the pass took 5.2 CPU seconds, and now under 0.03;
  the new one takes 4.6. If the separation decides, a whitening and a neighbour search still follow the pass.
- The classifier's pooling requests the regressions, 425 MB for 60 inputs, when it starts, and not after it has pooled the means. Its gain on real links is not measured.
- Pooling and whitening the class means is a task of its own, unless an input is late. The task after the pass fell from 9.4 to 5.0 CPU seconds, and the new one takes 4.6.
  The transfer of the regressions no longer hides behind it.
- Each regression's Cholesky factor is a task of its own, which also brings the input's chunks to a node. The fit after the pass fell from 0.48 to 0.50 CPU seconds to 0.27 to 0.31.

## What did not pay, and what remains

- Transposing the keys in the kernel instead of NumPy saved 2 ms per sample, and another loop order in the quantiser 15% of its 25. Neither was kept.
- A pipeline with a few blocks per node was rejected on paper: each boundary passes 1.2 GB of activations.
- AMX could form the same integer sums from bytes, but the measured nodes have none.
- A node fetches the weights only once the last layer is merged, which leaves its cores idle for 1.2 s at 145 MB/s.
- The classifier's fit waits for the pass, and took 7 to 8 s on one node. So do 210 GFLOP that map the inputs' residuals.
- The candidate's pass waits for the step, because the executor does not speculate on conditional tasks. After a negative decision, the two passes are therefore serial.
- With a large catalog, two thirds of each regression are only summed over the inputs. Those sums need the classifier's shares, so they are not formed before the transfer.
