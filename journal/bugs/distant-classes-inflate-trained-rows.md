# Distant classes inflated the weight of the trained rows

**Found by.** An independent test of [the fix for new classes](new-classes-erase-old.md).

**Symptom.** On Gaussian features, 20 of 200 classes lay about 300 standard deviations from all others. The second version was 54 points
below the best classifier, although its class means and its refitted base were right.

**Cause.** The trained rows are scaled by the neighbours' mean separation over their median deviation. The distant pairs dominated
the mean but not the median, so the rows were far too long. They also hid the loss from the check of the blend.

**Fix.** A pair's distance counts as at most 4 times the median one.

**Cost.** None; a round without such a pair keeps its bits.

**Test.** `test_distant_classes_in_many_directions_keep_the_others_accurate` in `tests/merge/classifier/test_unstocked_classes.py`.
