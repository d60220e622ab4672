# A round of only a few new classes misplaced the others

**Found by.** An independent test of [the fix for new classes](new-classes-erase-old.md).

**Symptom.** On Gaussian features, a round on 4 new classes left the other 196 with 59%, and the new ones with 38%.

**Cause.** The base's rows give the old means up to a shift and a scale, and both were taken from the 4 new means.

**Fix.** The base's biases determine both, because a discriminant's boundaries lie halfway between its means. The same round now
gives 91% and 73%. In 24 such rounds of trained MLPs, the version rose from 68.1% to 69.6%, and the refitted base from 74.5% to 76.5%.

**Still open.** The backbone forgets: members move it far on the new classes, and their feature maps say nothing about the others. One
trained MLP falls from 82% to 35% on its old classes. Dropping the extrapolation in such rounds gained 3 points. A smaller step
would need the round's coverage of the catalog in every layer, and would slow the new classes; it was not tried.

**Failed attempts.** Letting the scale fall, or trusting the biases more, lost up to 6 points on trained MLPs. Applying the
regression also with two or more measured old classes gained at most 0.3.

**Cost.** Up to two regressions of the features' size, only in such a round.

**Test.** `test_round_of_only_four_new_classes_keeps_the_others` in `tests/merge/classifier/test_unstocked_classes.py`. The open part
is `test_a_round_of_only_new_classes_costs_the_others_at_most_ten_points` in `tests/properties`.
