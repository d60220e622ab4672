# `revocations_known_until` was too recent

**Found by** an independent test of backup and restore, and then by a test of the first fix.

**Symptom.** After the nodes had started once with an empty store, a restore named a time after a rotation that no
record knew. So the operator had no reason to repeat it, and the old token worked.

**Cause.** Every poll advanced the record's time, also against an empty store and after a failed write.

**Fix.** A record keeps the time at which it last saw each federation that the store lacks, and a failed write is repeated.
A recovery takes the latest time of each recovered federation, and reports the earliest of those. The first fix kept one
time per record, which a test federation in the empty store advanced.

**Cost.** One more field in the record.

**Tests.** In `tests/cluster/test_restored_decisions.py`:
`test_empty_store_does_not_advance_the_time_until_which_revocations_are_known`,
`test_federation_in_an_empty_store_does_not_advance_the_time_of_others`.
