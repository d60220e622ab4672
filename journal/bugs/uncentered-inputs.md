# With uncentred inputs, version 1 was worse than every member's model

**Found by** an independent test of honest federations on a real cluster.

**Symptom.** Five members train an MLP without normalisation from a shared initial model, on 7 of 16 classes each. The
inputs have a mean of 3 and a standard deviation of 1.14. Version 1 was below all five members in 5 of 16 seeds, at 15%
to 41%. With release e9feae8 that happened in 0 of 14, so it is a regression of algorithm 3. With a mean of 0, version 1
has 69% to 77%. In local merges, version 2 recovered in 5 of 5 such federations.

**Cause.** `predict_classes` takes the centre of the merged features from the mean of the members' affine maps. But the
features of the mean weights are not the mean of the members' features. In whitened units, the predicted centre is 5.9 to
7.5 from the true one, and a class mean is 1.7 to 1.9 from the centre. That adds a constant error to each logit.

Accuracy in percent, in local merges:

| Seed | 0 | 6 | 7 | 11 | 15 |
| --- | --- | --- | --- | --- | --- |
| Worst member | 41 | 41 | 43 | 31 | 42 |
| Version 1 | 25 | 29 | 39 | 14 | 36 |
| Without extrapolation | 17 | 24 | 31 | 10 | 28 |
| With the true centre, measured on the test samples | 64 | 60 | 64 | 55 | 66 |

The merge has no samples, so it cannot measure the true centre.

**Tried.** s has each unit's standard deviation between the members' maps of the base's centre, and S is the predicted
covariance. Local merges; the last three columns cover seeds 0 to 15:

| | 0 | 6 | 7 | 11 | 15 | Mean | Below every member | Mean with centred inputs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No change | 25 | 29 | 39 | 14 | 36 | 43.7 | 5 | 73.8 |
| S + the covariance of the mapped centres | 25 | 22 | 32 | 12 | 34 | 41.9 | 5 | 74.3 |
| S + diag(s²) | 34 | 41 | 43 | 23 | 46 | 48.0 | 4 | 74.5 |
| S + the outer product of the centre | 41 | 38 | 45 | 37 | 35 | 47.2 | 4 | 75.0 |
| S + the outer product of the centre's change | 39 | 44 | 51 | 45 | 43 | 49.7 | 2 | 74.9 |
| Centre - s | 49 | 51 | 51 | 43 | 56 | 52.4 | 1 | 72.5 |
| S + s sᵀ | 48 | 49 | 47 | 38 | 54 | 52.8 | 0 | 74.4 |

Other weights and combinations, 25 variants in all, reached a mean of at most 54.0. More measurements of S + s sᵀ:

| | Without | With |
| --- | --- | --- |
| Real cluster: seeds below every member, of 16 | 5 | 0 |
| `tests.properties`, seeds 0 to 171: mean accuracy by round | 65.7 / 72.6 / 75.7 / 77.1 | 65.9 / 73.0 / 76.1 / 77.6 |
| Its rounds that violate accuracy, permutation and rejection | 11, 43, 0 | 9, 37, 0 |
| `catalog-small`, seed 0, versions 1 to 3 | 58.1 / 84.5 / 89.4 | 58.1 / 84.3 / 89.3 |

Of those 688 rounds, 32 gain over 2 points (at most 47), and 11 lose over 2 (at most 9). On the cluster, seeds 6 and 11 stay
under a point below the median member. The true centre would give about 10 points more. The other tasks of docs/reference/accuracy.md
were not measured.

**Fix.** `predict_classes` adds s sᵀ to S. It changes the bits of algorithm 3.

**Test.** `tests/properties/test_uncentered_inputs.py`.
