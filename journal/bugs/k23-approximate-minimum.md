# The guard compared approximate minima, and the solver discarded useful steps

**Found by.** The project's records.

**Symptom.** The unaligned objective was up to 7.5% above the minimum of J. Algorithm 3 took only one step, and skipped a long
one, which put version 1 of `fashion-cnn` below the plain mean.

**Cause.** The step limit served both speed and regularisation.

**Fix.** The solver runs until a step gains less than 10⁻⁶ of J. The regularisation is now a correction, for a solution whose squared
distance from the mean is r > 1 times that between members. Like the extrapolation, it advances every W_k in J. So the guard compares
the two minima, and the published hidden layer minimises the J with the advanced W_k, not the uncorrected one.

| Version 1 | Plain mean | Long offsets dropped | Divided by r | Kept |
| --- | --- | --- | --- | --- |
| `fashion-cnn`, seed 102 | 35.3 | 30.9 | **62.9** | 74.3 |
| `fashion-cnn`, seed 100 | 47.2 | 45.6 | **70.6** | |
| `pretrained-vit`, exact classifier | 42.5 | **42.9** | 39.4 | 35.7 |
| The same at 5 times the rate | 23.2 | **26.8** | 17.3 | |

Neither r nor the relative decrease of J separates these cases. The offset is divided by r in a layer with a folded BatchNorm, and
dropped elsewhere. That rule rests on these two tasks only.

**Cost.** `benchmarks.averaging` takes 49 s per Kronecker layer instead of 4.2 s (medians of three alternating runs). Trained layers needed
3 to 59 steps. On half that width and input count, the solver takes 47 steps; a tolerance of 10⁻⁴ takes 25, and stays 0.03% above.

**Test.** `tests/merge/averaging/test_objective_minimum.py`. `test_extrapolation.py` now compares with the dense minimum instead of a
dense single step, with the same tolerances.
