# With uncentred inputs, version 1 can be worse than every member's model (open)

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

**Test.** `tests/properties/test_uncentered_inputs.py`, marked `xfail` for a mean of 3.
