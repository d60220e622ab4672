# The CPU time of a Kronecker layer: int16 products, triangles and streaming

## Problem

The merge of 60 updates of ViT-B/16 with 20,000 classes took about 500 core-seconds; the target is 300. One block took 27, and a
layer of 2048 x 2048 took 13.5. About three quarters of that was the float32 GEMM, at 100 GFLOP/s on a hardware thread whose limit is
about 113. So the arithmetic itself had to shrink.

Unless stated, times are CPU seconds on one Zen 5 hardware thread under a load of 30 to 45 on 32 threads. They vary by up to 1.5 times.

## Changes

| Change | Measured on | Before | After | Bits |
| --- | --- | --- | --- | --- |
| int16 products | The GEMM, Gop/s with VNNI; with AVX2 | 85-142; 62-76 | 203-272; 96-125 | Algorithm 3 |
| The same, three alternating runs | A block with one solver step | 11.2, 12.0, 8.6 | 9.0, 9.0, 9.6 | |
| The same | A layer of 2048² without a base, 8 steps | 14.0, 11.5, 9.0 | 7.8, 9.1, 8.2 | |
| int16 with skipped triangles and register transposes; the last two were not timed alone | A block with 8 to 12 steps | 27.2 | 20.8 | |
| Rows read in place and prefetched | The mean step, s/GB | 0.24-0.78 | 0.13-0.25 | Same |
| The same | The weighted mean, s/GB | 0.59-0.78 | 0.24-0.43 | Same |
| One solver step, chosen for accuracy, with the two rows above | A block | 20.8 | 12.6 | Algorithm 3 |

All together, on an idle machine with 32 vCPUs without AVX-512, `cba5a95` alternating with `4ad68f6`, by `profile_merge` of
`python -m benchmarks.merge --profile` on the same inputs. Each commit repeated its digests.

| | Before | After |
| --- | --- | --- |
| ViT, core-seconds | 662, 555, 582 | 301, 253, 255 |
| MLP, core-seconds | 673, 509, 564 | 316, 260, 259 |
| ViT, seconds on 32 threads of one process | 107, 66, 68 | 85, 66, 66 |
| MLP, the same | 68, 41, 47 | 55, 36, 36 |
| 4,096 tensors on three local nodes, at `209184c`, seconds | 26.9, 30.1, 26.2 | 25.0, 28.4, 23.9 |

One process keeps only 4 to 7 of its 32 threads busy, so `fedmerge merge` gained little. I suspect the handovers of the GIL around
short kernels, but did not profile it. Nodes use [processes](task-processes.md). The last row's ranges overlap. With the
[deferred refinement](realignment.md), which is off, it was 13.5 to 15.0 s.

## int16

Each block of 256 values is scaled to the *norm* 32,767. A scale by the maximum would leave 11.5 bits, and fewer for the small values
beside a transformer's outlier features. With the norm, the Cauchy-Schwarz inequality bounds the sum, and a product's error is 0.0002
of its norm. The int8 of the alignment would be twice as fast again. I rejected it on paper: the solver amplifies a product's error by
the factors' condition number, about 1,000.

| Difference from float32 | In a layer's merged change | In J |
| --- | --- | --- |
| Generated layers, features up to 100 times the others, before the single step | 0.03-0.07% | Under 10⁻⁶ |
| Eight members that fine-tune a pretrained ViT (`experiments/int16-solver/compare_precision.py`) | 0-0.42% | 2.5 · 10⁻⁷ |

That run trained too briefly to compare accuracies. The projections of the members and of their mean stay in float32, because they are
subtracted from each other.

## Wrong guesses

- The first kernel reached 134 Gop/s on a left operand of 12 MB, which it streams from memory for each panel. Prefetching the next
  block, and adding to the output directly, gave 235. Tiles of 12 x 32 and 6 x 64 were no better than 8 x 32.
- The preconditioner ran in int16 too. That is harmless while later steps correct it, but with a single step it exceeded the test's
  limit of 0.2%.
- I built int16 for 8 to 12 steps. With one step its gain is within the noise of these runs.
- Raising glibc's trim threshold to 1 GiB and disabling its memory maps did not lower the system time of the two largest layers
  measurably: 1.7 and 0.5 s against 1.2 and 0.9.

## Roofline

By count, the ViT now needs about 4.8 TFLOP in float32 (2.0 of them for inverses), 3.3 in int16, and seven passes over 24 GB at
0.1 s/GB: 75 core-seconds. Its tasks take 220 to 240 on 16 machines, of which 60 to 75 are system time. The largest gaps:

1. Page faults. A layer copies its members' factors about seven times, and three tasks map each chunk.
2. Three explicit inverses per layer, each applied once. Triangular solves would save about a third of their operations.
3. A member's projection has 33 columns, and fills tiles of 64.
