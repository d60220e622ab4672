# K18: one member's huge but finite statistics spoiled the model

**Found by** the project's records.

**Symptom.** Algorithm 3 already rejected factors and class statistics above 30 times the median. Below that they kept their
full weight, as did a scaled classifier of a diagonal update. Class means x 25 in one of five members took a version from 90% to
30%, even at a weight factor of 2⁻¹².

**Cause.** Magnitudes had a rejection but no discount, class means were pooled by their counts alone, and nothing measured the
overconfidence curve.

**Fix.** A magnitude above 2.5 times the typical one is discounted. A discount lowers the input's counts in the classes that
others hold too, and its residuals. The curve is a magnitude, and a gain counts as at most 1.

**Remaining.** One array x 8 can stay within the honest range: a running mean or a feature map's basis then cost up to 13 points.
A class with one holder takes that holder's mean.

**Cost.** None measured. Only merges with a discounted input change.

**Tests.** In `tests/merge/test_outliers.py`: `test_discounted_class_means_hardly_move_the_classifier`,
`test_a_scaled_classifier_of_a_diagonal_update_is_discounted`, `test_an_exploded_overconfidence_curve_is_rejected` and
`test_exploded_statistics_are_rejected`.

**Later.** [Algorithm 4](../design/screening-evidence.md) fixes the remaining case, and its tests pass.
