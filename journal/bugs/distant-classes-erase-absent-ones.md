# A few distant classes erased the classes without samples

**Found by.** An independent test of [the fix for new classes](new-classes-erase-old.md).

**Symptom.** On Gaussian features, 10 of 200 classes lay 300 standard deviations from the others. The classes that a round
did not train scored 5%, against 95% without the distant ones. Losses began at about 100 standard deviations.

**Cause.** The distant classes dominated the rows' mean squared norm, so all others counted as new and left the regression.

**Fix.** Rows near the mean row count as new only if they do not correlate with their measured means.

**Cost.** One cosine over a sample of the classes.

**Test.** `test_distant_classes_do_not_make_the_others_count_as_new` in `tests/merge/classifier/test_unstocked_classes.py`.
