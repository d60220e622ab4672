# The guard compared approximate minima, and the solver discarded useful steps

**Found by.** The project's records.

**Symptom.** The unaligned objective was up to 7.5% above the minimum of J. Algorithm 3 took only one step, and skipped a long
one, which put version 1 of `fashion-cnn` below the plain mean.

**Cause.** The step limit served both speed and regularisation.

**Fix.** The solver runs until a step gains less than 10⁻⁶ of J. The regularisation is now a correction: a solution whose squared
distance from the mean is r > 1 times that between members has its offset divided by r. Like the extrapolation, that advances every
W_k in J. So the guard compares the two minima, and the published hidden layer minimises the J with the advanced W_k, not the
uncorrected one. The uncorrected minimum [ruins a pretrained ViT](solver-step.md).

| Version 1 | Plain mean | Long step skipped | Shrunk |
| --- | --- | --- | --- |
| `fashion-cnn`, seed 102 | 35.3 | 30.9 | 62.9 |
| `fashion-cnn`, seed 100 | 47.2 | 45.2 | 70.6 |
| `shelf-resnet`, seed 0 | 13.2 | 40.4 | 41.7 |

**Cost.** 3 to 8 Hessian products per layer of the ResNet instead of 1, and up to 33 on the ViT.

**Test.** `tests/merge/averaging/test_objective_minimum.py`. `test_extrapolation.py` now compares with the dense minimum instead of a
dense single step, with the same tolerances.
