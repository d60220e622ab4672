# A repeated merge got no noise if its changes were not sampled

**Found by** an independent test of the core. After a rollback, one of six members halved its change and the others repeated
theirs. If the replaced inputs were pruned, or only a classifier with named classes was trained, `noise_variance` was 0, and
the difference of the two versions gave that member's change exactly.

**Cause.** The fit assumed that an unknown change is repeated exactly. That is the worst case beside an absent member, but the
best case with the same members. Also, a pruned input had the default size weight, so equal merges seemed to differ.

**Fix.** If the samples do not show how a member's two changes differ, because one is unknown or only the digests differ, the noise
must also hide a difference of one whole change. An unknown input takes the size weight of the input that it is assumed to repeat.
The samples come from tensors that differ between the inputs, if there are any.

**Cost.** Such a repetition gets the noise of one with an absent member, even if the members train with new seeds.

**Tests.** In `tests/rounds/test_disclosure.py`: `test_unknown_changes_of_the_same_members_need_noise` and the two after it.
The pruned case in `tests/end_to_end/test_differencing.py` asserted the missing noise, and now requires noise.
