# `revocations_known_until` was too recent

**Found by.** An independent test of backup and restore.

**Symptom.** After the nodes had started once with an empty store, a restore named a time after a rotation that no
record knew. So the operator had no reason to repeat it, and the old token worked.

**Cause.** Every poll advanced the record's time, also against an empty store and after a failed write.

**Fix.** Only a store that has one of the record's federations advances it, and a failed write is repeated first.

**Test.** `test_empty_store_does_not_advance_the_time_until_which_revocations_are_known` in
tests/cluster/test_restored_decisions.py.
