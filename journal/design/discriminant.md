# Algorithm 3's classifier

**Problem.** With thousands of classes and long local training, algorithm 2's classifier wasted a good backbone. A
throwaway prototype gave it 81.0 in round 4 of `catalog`, where a discriminant on the true features had 90.1. Its
confidence fell to 5%, and absent members needed carried updates, which leak.

**Method.** Members were trained once per round, and each idea was scored on their stored statistics: first in a PyTorch
prototype, then with the product's code. Whole runs followed. Every figure is one run on seed 0, in balanced accuracy,
and the recipe and the backbone's merge changed between the tables. *BatchNorm* is `catalog` with BatchNorm blocks, 1,500
classes and harder inputs. docs/reference/accuracy.md has the reporting seeds. `experiments/discriminant/` restates the rejected
estimators; it does not repeat the runs.

## The discriminant on measured features

Prototype, on the true features of a version:

| | `catalog`, round 3 | Its exclusive classes | BatchNorm, round 3 | `synthetic-mlp`, round 7 |
| --- | --- | --- | --- | --- |
| 16 samples per class, damping 0.1 | 89.8 | 81 | 64.5 | 88.2 |
| Without shrinkage | 89.5 | 77 | 64.3 | 88.3 |
| Damping 0.01 | 90.2 | 81 | 64.3 | 88.7 |
| That, without the members' offsets | 91.1 | 84 | 64.5 | 88.6 |
| That, with 48 samples | 93.1 | 89 | 68.5 | 88.6 |
| Logistic regression on those samples | 91.2 | 82 | 68.7 | 91.3 |

The number of samples matters most, so members take 64. Logistic regression cannot remove the offsets, and the merge has
no samples for it. It wins where features are far from Gaussian, which is why trained rows keep a weight.

## Predicting the merged features

| Prototype | `catalog` 1 | 2 | 3 | BatchNorm 1 | 2 | `shelf-resnet` 2 |
| --- | --- | --- | --- | --- | --- | --- |
| The base's features | 24.5 | 59.0 | 89.9 | 16.0 | 56.0 | 60.9 |
| 0.8 base + 0.2 own, as in algorithm 2 | 45.4 | 65.9 | 89.5 | 28.1 | 59.9 | 67.7 |
| 0.5 base + 0.5 own | 54.6 | 74.9 | 86.9 | 34.0 | 60.0 | 64.2 |
| Mean of the members' affine maps | 48.5 | 85.9 | 91.9 | 27.7 | 62.4 | 67.2 |
| With 0.2 of each class's residual | 61.2 | 88.0 | 91.9 | 40.1 | 64.0 | 69.2 |
| That, fitted to class means only | 61.5 | 86.8 | 91.9 | 38.8 | 63.3 | 68.3 |
| That, as one regression over all members | 61.3 | 87.9 | 92.0 | 40.7 | 64.1 | 67.2 |
| True features | 80.5 | 91.8 | 92.4 | 61.4 | 67.6 | 74.9 |

Mixing moves two look-alike classes by different members' changes, whereas one map moves them together. Members fit the
map, because they have the samples, and 60 regressions would cost the merge teraflops.

Rank matters. Of 128 dimensions, a map of rank 32 took round 2 from 90.8 to 82.2, and rank 64 for both map and covariance
took round 4 from 93.1 to 90.8. So the rank grows until a basis is 1% of the model. The residual's covariance needs only
its diagonal. Amplifying the map to match the backbone's extrapolation gained at most 0.2 on a main task.

The Kronecker merge follows a member on inputs that only it has, which the mean map does not predict. In a federation with
12 classes, a class with one holder scored 100, 61, 99 and 85 in versions 1 to 4, and 96 in version 2 refitted. Moving each
class by 0.15 of the difference between its holders' maps and the mean map gained 1.4 points on `product-images` in round 2,
nothing on the catalog tasks, and lost 2.7 on `fashion-pretrained`. At 0.4 the two smaller catalog tasks lost 3. It also costs a
product per member, so it is not adopted; a weight that follows the backbone's damping may do better.

## What each rule earns

The product, on single merges:

| Without | `catalog-small` 1 | 2 | 9 | `catalog-hard` 2 | 4 | `product-images` 2 | 4 | `large-catalog` 1 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing | 57.4 | 83.9 | 91.6 | 67.0 | 72.4 | 68.8 | 75.8 | 84.8 |
| Offset removal | 57.3 | 83.1 | 91.4 | 65.6 | 71.7 | 66.0 | 74.3 | 84.8 |
| Class residuals | 40.9 | 82.9 | 91.7 | 66.8 | 72.3 | 66.8 | 74.7 | 84.8 |
| Residual variance | 30.3 | 78.5 | 91.5 | 65.4 | 72.1 | 65.6 | 74.8 | 84.9 |
| Trained rows | 57.4 | 83.7 | 91.2 | 66.3 | 71.4 | 67.9 | 74.4 | 84.8 |
| Uncertainty bias | 57.3 | 83.9 | 91.6 | 67.2 | 72.4 | 69.0 | 75.5 | 78.1 |

The limit on one class's trained change earns nothing here; without it a new class lost 8.6 points in a Gaussian test.
Algorithm 2's stronger shrinkage for few classes earned nothing and is gone. After independent starts, half of a
discriminant added 0.5 to 5.7 points to the Kronecker solution in four merges.

## Classes without samples

Accuracy on the classes of a quarter of the members in a round that they miss, and in brackets on all classes:

| | `catalog-hard` 2 | 3 | 4 | `catalog` 3 | `product-images` 4 | `absent-members` 3 | 4 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The version before | 24 | 54 | 64 | 89 | 66 | 43 | 60 |
| Transport without the uncertainty bias | 18 (63.5) | 39 (68.8) | 61 (70.2) | 89 (91.8) | 67 (74.3) | 27 (61.2) | 61 (67.2) |
| With it | 49 (62.7) | 46 (68.7) | 64 (70.1) | 91 (91.9) | 79 (72.6) | 61 (57.8) | 81 (62.2) |
| That, with only a shift and a scale | 30 (62.3) | 43 (68.5) | 63 (69.9) | 89 (91.8) | 78 (72.4) | 47 (58.9) | 75 (63.4) |
| Errors that contract with the means (adopted) | 39 (63.4) | 45 (68.7) | 64 (70.2) | 90 (91.9) | 75 (73.4) | 48 (60.6) | 75 (65.8) |

Round 3 of `catalog-hard` misses the target of 5 points: one member was absent in rounds 2 and 3, and the merge has no state
in which errors could accumulate. Residuals of the four nearest classes gained 0 to 5 points on these classes, and
algorithm 2's cap on the bias moved along the same trade-off. Both need a neighbour search for every class.

Lengthening transported means matters over long absences. On Gaussian features with 60 classes in 100 dimensions, classes
without samples went from 93 to 76 in 32 rounds with it, and to 44 without. With 1,000 classes in 64 dimensions they went
from 92 to 88.

**A wrong guess.** I first used the transported mean as the prior of one Kalman step, which replaces shrinkage and
transport by one formula. On `large-catalog` the same few noisy samples return in every round, and the filter counts them
again each time: repeated merges of the same statistics fell from 86 to 82, or from 84 to 79 with weighted residuals.
Shrinking first, and averaging with the prior afterwards, has the shrunk mean as its fixed point.

## Calibration

The calibrated multiple of the Gaussian log likelihood ranged from 0.2 to 2 between tasks, so no constant works. The
members' measurement of the base was 1.0 to 1.25 times the test set's on ample data, and up to 2.4 times on scarce data.
From round 3 the feedback works on the catalog tasks, with errors below 0.05. In round 2 the features change too much for
it: the growth factor that gives those tasks at most 0.023 gives `product-images` and `catalog-hard-absent` 0.11.

**A calibrated classifier made training diverge.** Members shrank their features in each round, and the merge lengthened
the rows in return. I blamed label smoothing, and removing it did repair `synthetic-mlp` (76.1 to 89.2 in round 6). But
`catalog-small` did the same without smoothing, and other programs will smooth their labels anyway.

| | Row norm / feature norm | Accuracy | Calibration error |
| --- | --- | --- | --- |
| `catalog-small`, round 5, no limit | 24.8 / 4.6 | 90.1 | 0.006 |
| Published rows at most 0.25 times the features | about 2.9 / 9.8 | 91.1 | 0.302 |
| That limit in the members' loss (adopted) | 6.7 / 15.2 | 90.5 | 0.013 |
| The demo's MLP with smoothing 0.1, round 10, no limit | 27 / 2 | 40.2 | |
| Published rows at most 0.6 times the features | 4.0 / 6 | 58.7 | |
| At most 0.25 times (adopted for other losses) | 2.3 / 10 | 62.1 | |
| Algorithm 2 on such updates | 1.1 / 12 | 63.6 | |

## Cost

With 60 inputs in memory that stock a fifth of 20,000 classes, both classifiers took 8.5 core-seconds at 768 features and
40 at 2,048, in one run on a loaded machine. A kernel for scattered row sums halved the pooling.

## Later work

[class-offsets.md](class-offsets.md) replaces the constant offset, the calibration and the treatment of classes without
samples, and lists what is open.
