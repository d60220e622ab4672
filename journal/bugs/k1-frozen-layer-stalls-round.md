# K1: a frozen layer stalled every merge

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** With four members and a frozen layer, an adapter or an unused head, every attempt failed with a `KeyError`.

**Cause.** The layer's mean step task has an empty result. The cluster's executor dropped empty results, and the local
one did not.

**Fix.** Both executors keep them.

**Test.** `test_round_publishes_although_a_layer_has_no_mean_step` in tests/end_to_end/test_mean_step.py.
