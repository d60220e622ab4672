# A repeated recovery rolled back twice

**Found by** an independent test of backup and restore.

**Symptom.** `cluster restore` was killed and run again. It reported a lost version and round as kept, and the second rollback
used up the weekly limit. `force-quorum` did the same.

**Cause.** A recovery stored no progress per federation.

**Fix.** The transaction that ends the round also marks the federation with the recovery's id: the backup's digest, or a
random id in the marker file of `force-quorum`. A repeated call rolls back again only if a record that it newly reaches has
a later epoch or withdraws the restored model.

**Cost.** One more commit and key per federation. A repeated call does not skip version numbers again by the clock. If
another recovery served in between, it needs one of that recovery's records to know.

**Tests.** `test_restore_that_is_interrupted_after_each_commit_keeps_the_valid_tokens` and
`test_repeated_force_quorum_rolls_back_once_and_a_later_one_again`.
