# A late input's statistics damaged the classifier

**Found by.** The property test on trained members. Of its first 608 rounds with Kronecker importance, 10 were more than 10
points below the plain mean, and 9 of those had a late input.

**Symptom.** Classes that only a late member stocked fell from 90% to 0. In other rounds every class lost: 98% became 32%.
A discriminant on the merged backbone's true features showed that the backbone was intact.

**Cause.** Two statistics of an older base were read as the newest base's.

- With fewer than two shared classes, late means were not mapped, and their error counted as 0. With a few, the map and its
  error were arbitrary. Such means overrode what the base's rows encoded.
- The late input's feature map was applied to the newest features. After an untrained base, it can multiply them by 100.

**Fix.** With fewer than 8 shared classes, a late mean is used only for a shared or a new class. Only current inputs give the map.
Replaying the 174 rounds with a late input, the mean accuracy rose from 79.2% to 80.7%, and 4 stayed 10 points below the mean.

**Still open.** In seed 1045, a class that nobody stocks keeps its random row after independent starts. Later rounds transport it like
an absent member's class, and it takes 16% of the predictions. In seed 1046, two of three inputs are late, so the classifier is the
Kronecker solution. Seed 3007 loses in the diagonal average of the classifier.

**Failed attempts.** Fitting the map also on the transported means was 1 point worse. Counting a late map as the identity, or
using it when the features had moved little, gained nothing.

**Cost.** Four of those rounds lost more than 5 points. A class that only late members stock, with few shared classes, is not measured again
until one of them is on time.

**Test.** `test_late_input_with_few_shared_classes_keeps_what_the_base_knows_of_its_others` and
`test_feature_map_of_a_late_input_is_not_applied_to_the_newest_features` in `tests/merge/classifier/test_accuracy.py`.
