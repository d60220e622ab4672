# Accuracy fell between rounds, and the confidence collapsed

**Found by.** Earlier trials with many images per class.

**Symptom.** Accuracy fell from round to round, the mean confidence fell to 5%, and absent members' classes lost 15 to 30 points.

**Cause.** Algorithm 2 predicted the merged features as a fixed mixture, and scaled its discriminant to ever shorter trained rows.

**Fix.** Already fixed by algorithm 3's [calibrated discriminant](../design/discriminant.md). Balanced accuracy of the versions, without
their refitted classifiers, on seed 100:

| Task | Versions | Calibration error from version 2 on |
| --- | --- | --- |
| `catalog-small`, 3 times the rate | 55.4, 82.4, 88.4, 89.7, 90.4, 90.4 | At most 0.03 |
| The same at 10 times the rate | 16.7, 39.3, 56.9 | At most 0.11 |
| `catalog-hard-absent` | 48.6, 67.7, 72.9 | At most 0.01 |

In the last, the absent members' exclusive classes gained 8 to 20 points in round 2, and changed by -7 to +4 in round 3. I did not
rerun `absent-members`, on which [the benchmark](../design/accuracy-by-algorithm.md#weaknesses) reports a loss of up to 18 points in round 2.

**Test.** `tests/merge/classifier/test_accuracy.py` covers the calibration, the rows' length and classes without samples.
