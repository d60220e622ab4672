# Averaging: one pass, a fixed-order GEMM, and the cost of the solver

The case is one layer of 2048 x 2048 with 60 members, on one Zen 5 core. The machine was shared and overloaded
throughout, so times are CPU times of single runs and vary by up to 1.7 times. `python -m benchmarks.averaging`
prints the machine's limits beside the result.

| Last measurement, three runs | Time | Limit in the same run | Ratio |
| --- | --- | --- | --- |
| Diagonal | 0.80, 0.82, 1.30 s | 2.0 GB at 9.1 GB/s: 0.22 s | 3.7 |
| Kronecker | 13.2, 14.7, 14.8 s | About 1,290 GFLOP at 114 GFLOP/s: 11.3 s | 1.3 |

With four threads the layers took 0.50 and 6.6 s. A task borrows idle cores
([cluster-executor.md](cluster-executor.md)), so a layer is not split into several tasks: the solver's steps would
exchange 16 MB matrices between them.

## Diagonal

- **One pass.** J must be that of the rounded mean, which suggests a second pass. Sums of h, h d and h d², with d
  taken from the first member, give both, and do not cancel when the members are close together.
- **One compiled kernel.** Tensors arrive as bytes with an item size, so a mix of dtypes compiles nothing new.
- **16 members per call**, over rows that stay in the L2 cache, together with vectorised sums: 1.16 to 0.61 s.
- **Scatter instead of gather** for permuted columns, so that memory is read in order. With the gather, an aligned
  layer cost about 2.5 times an unaligned one here and 12 times on an AVX2 host. The scatter's gain was not timed alone.

The rest of the distance is float64 arithmetic on four accumulators. At under a second it is not the bottleneck.

## The matrix product

A BLAS splits the depth by cache size, so its bits differ between CPUs. Here each output element is a chain of fused
multiply-adds in blocks of 256, and vector lanes hold different elements, so the tile can follow the CPU.

| Float32, GFLOP/s | First version | Vector packing, and deep panels for narrow outputs |
| --- | --- | --- |
| 2048 x 2048 x 1920 | 143 | 183 |
| 32 x 2048 x 2048 | 22 | 81 |
| 2048 x 2048 x 32 | 30 | 117 |
| 2048 x 32 x 2048 | 60 | 114 |

## Kronecker

| Part | GFLOP |
| --- | --- |
| 8 solver steps: four stacked products and the preconditioner | 808 |
| Four inverses, two for the solver and two for the gradient step | 180 |
| Projecting the members, and the right side | 99 |
| The gradient step | 83 |
| J of the plain and the corrected solution | 66 |
| Activation statistics | 51 |

- **Members are projected, not subtracted.** Forming W_k - W₀ and its weighted copy took 5.3 s. Choosing W₀ as the
  mean under the diagonal parts of the factors removes that term from the right side, and the rest needs only
  W_k V_kᵀ and U_k W_k: 1.1 s, and 0.5 s for the mean.
- **J comes from the quadratic form around W₀**, so a candidate costs half a solver step and no read of the members.
- **A tolerance alone was a mistake.** Trained benchmark models converge in 4 to 6 steps, so I replaced 12 steps by a
  tolerance with a cap of 32. The generated wide layers reached the cap: their members' subspaces hardly overlap,
  and the mean factors precondition them poorly.

  | Excess of J over 60 steps, % | 4 steps | 6 | 8 | 12 |
  | --- | --- | --- | --- | --- |
  | ResNet, round 1 | 0.07 | 0.01 | 0.01 | 0.01 |
  | MLP, round 1 | 0.71 | 0.06 | 0.03 | 0.03 |
  | CNN with a layer of 1,568 inputs, round 1 | 31.8 | 12.2 | 4.5 | 0.75 |
  | Generated, width 1024 | 29.9 | 16.3 | 7.5 | 2.1 |

  The CNN's accuracy was 77.3 at 4 steps, 78.4 at 8 and 78.1 at 32; no other task changed by more than 0.3 from 4
  steps on. Large layers get 8 steps and the others 12. No trained layer of 2²⁰ weights was measured.
- **1,000 members of width 64** are bound by Python: 2.3 s, and 1.5 s with the solver's per-member products in a kernel.
- **`functools.cached_property` holds one lock per class in Python 3.11**, so it would run a pass over the members
  for one layer at a time. The averaging code does not use it.

Not done: symmetric and triangular products in the inverses (about 6%), and a preconditioner that treats each member's
own subspace, which is where most of the remaining time is.

## Algorithm 4 on fine-tuned weights

Eleven members fine-tuned three blocks of DINOv2 ViT-S (5.6 M parameters, 19 Kronecker layers) for 20 steps. One profiled merge on one thread, without reference
inputs, on a heavily loaded machine whose core then reached 57 GFLOP/s in the float32 product and read 2.6 GB/s. The bounds are arithmetic from those two rates,
with N = 5.5 M weights, R ≈ 350 factor rows on each side, and 248 MB of inputs.

| Phase | CPU seconds | Unavoidable work | Bound |
| --- | --- | --- | --- |
| Solver: two inverses, and 1 to 4 steps | 1.55 | None, since the trust was 0 in all 19 layers | 0 |
| Projecting the members and the centre, and the right side | 1.46 | 12 N R = 23 GFLOP, and one read | 0.5 |
| Extrapolation | 0.66 | One inverse, and about 4 N R | 0.2 |
| Plain mean | 0.48 | One read | 0.1 |
| Distances of the separation test | 0.40 | One read | 0.1 |
| Outlier measurements | 0.34 | One read | 0.1 |
| Preparing the inputs | 0.32 | Three of the inputs, for the rare changes | 0.03 |
| The guard's scores | 0.31 | 4 N R for the plain mean; the solution's is free at ρ = 0 | 0.14 |
| Mean step | 0.26 | One read | 0.1 |
| All tasks | 6.8 | | 1.3 |

The solver's early exit has cut its share from the 75% of algorithm 3 to 23%. No phase dominates any more.

**Skipping the solver by a proof failed.** Conjugate gradients that are preconditioned by the plain mean's weights need no inverse, and their iterates
grow monotonically in that norm, so one beyond the limit would prove ρ = 0. But after four such steps they had reached 3% to 20% of the limit, where the
Kronecker preconditioner had 100% to 980%: the long offset lies in the directions that they find last. A rule on the factors' concentration would skip
it, but changes the model, and needs all accuracy tasks measured again.

Not done: one pass for the five reads, scoring both unit orders from one term instead of a third pass, and blocks below 256 rows for a shorter critical path.

## Generated updates on which the solver ends early

The benchmark's members had independent factors and isotropic changes, so all four steps ran and their result was kept. This is the squared norm of the returned offset
over its limit, in the seven layers of one ViT-B block with ten members. Fine-tuned layers had 1 to 9.8.

| Variance that the members' factors share | Variance of the change along the member's factors | Offset over limit |
| --- | --- | --- |
| 0 | 0 | 0.07 to 0.11 |
| 0 | 0.5; 0.9 | 1.0 to 1.2; 1.3 to 1.7 |
| **0.5** | **0.7** | **4.0 to 6.1**, and 7 to 12 with 30 members |
| 0.75 | 0.5; 0.9 | 10 to 15; 16 to 25 |

Members that disagree along nearly parallel directions give a long offset. With 30 members, one profiled merge of that block took 6.6 CPU seconds instead of 9.8,
and its solver 1.3 instead of 3.5. That is a change of the workload, not a gain. The two inverses take half of that, and the projections another 1.1 s.

With 30 ViT-B members and 20,000 classes, the tasks take 85 CPU seconds, 35 of them in matrix products: 61 for the blocks' layers, 10 for the classifier, and 13 for the
separation test and the outlier stage. That is 2.7 s on 32 cores. The longest task is the classifier's, with 7.9 CPU seconds, and a layer takes at most 1.9.

## Four steps also for few members

A layer counted as large only with 256 factor rows, which takes eight members. With fewer, a layer with a BatchNorm ran up to 200 steps in float32. Now only the int16
products need those rows. A ResNet-50 of five generated members took 52.6 and 53.0 CPU seconds before and 13.6 and 13.3 after, in simultaneous runs, and 46.4 and 11.7 in another pair.

| Trained members, each round merged both ways | Accuracy with up to 200 steps | With four |
| --- | --- | --- |
| `fine-grained-resnet`, three members, rounds 1 and 2 | 13.3, 20.2 | 13.3, 20.2 |
| `late-members`, four current members, two seeds of two rounds | 18.5, 30.3, 20.2, 37.3 | 18.6, 30.3, 20.4, 37.2 |
| The demo's MLP at width 384, four independent starts, three seeds | 41.6, 37.8, 41.4 | 41.8, 38.6, 41.6 |
| The same from a shared start | 56.1, 55.9, 58.2 | The same |
