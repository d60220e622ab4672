# A round of mostly new classes erased those without samples

**Found by.** An independent test of the merge's fixes.

**Symptom.** After three rounds on 30 classes, members trained one round on 10 new ones. The 30 fell from 78% to 25%. On Gaussian
features, such a round published a classifier of zeros.

**Cause.** The transport was also fitted on the new classes, whose rows encode nothing. Those rows are nearly equal, so the
trained rows' median margin was near 0, and the blend divided by it.

**Fix.** The regression and its error use only rows that are not near the mean row. With fewer than two of those, the rows are
scaled to the measured variance. The blend limits rows by the measured classes' median norm, and is dropped if it loses a quarter
of the separation. An MLP with 40 old and 20 new classes, where the base has 74% to 79% on the old ones:

| Old classes that are still trained | 0 | 2 | 5 | 10 | 30 |
| --- | --- | --- | --- | --- | --- |
| Other old / new classes, before | 58 / 37 | 20 / 75 | 51 / 57 | 66 / 45 | 72 / 49 |
| After | 63 / 68 | 69 / 58 | 71 / 53 | 73 / 47 | 73 / 51 |
| Other old classes of the refitted base, before / after | 0 / 76 | 0 / 75 | 25 / 74 | 57 / 73 | 68 / 73 |

A round of [only a few new classes](few-new-classes-misplace-old.md) needed another fix.

**Cost.** One temporary copy of the classifier's weight.

**Test.** `test_round_of_mostly_new_classes_learns_them_and_keeps_the_others` in `tests/merge/classifier/test_unstocked_classes.py`.
