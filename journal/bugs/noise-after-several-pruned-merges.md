# A merge that replaced several pruned merges got no noise

**Found by** an independent test of recent fixes. After two rollbacks and a prune, one of six members halved its change.
`noise_variance` was 0, and the difference of two versions gave that change exactly.

**Cause.** The fit assumed an unsampled difference in one replaced merge at a time. The other replaced merges then seemed to have
revealed it already.

**Fix.** The fit also covers the case that the replaced merges equal each other and differ from the new one.

**Cost.** Such a merge gets the noise of a first repetition.

**Test.** `test_several_pruned_merges_without_noise_need_as_much_noise_as_one` in tests/rounds/test_disclosure.py.
