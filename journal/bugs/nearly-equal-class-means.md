# A round of honest updates failed with `merge_overflow`

**Found by** an independent test of the merge, with seed 31142 of `tests/properties`.

**Symptom.** With small inputs, a small initialisation and BatchNorm, the classifier of round 1 was NaN, so the merge failed.

**Cause.** The class means in that base's features are nearly equal. The basis of the members' offsets computed their squared
distances as ‖a‖² + ‖b‖² - 2 a · b in float32, which left mostly rounding errors. The kernel matrix was then indefinite, and its
Cholesky factor overflowed.

**Fix.** One class mean is subtracted first. The classifier's other distances are between centred means already.

**Cost.** Classifiers of algorithm 3 change by rounding, so its digests were regenerated.

**Test.** `test_a_base_with_nearly_constant_features_gives_a_finite_classifier` in `tests/properties`.
