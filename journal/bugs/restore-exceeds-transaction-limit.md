# A restore failed after 1,030 added members

**Found by.** An independent test of backup and restore.

**Symptom.** `cluster restore` ended with `transaction_too_large`.

**Cause.** One transaction wrote an audit entry for each member.

**Fix.** One entry, `members_recovered`, lists them all.

**Test.** `test_snapshot_with_more_new_members_than_a_transaction_has_operations_is_applied` in
tests/cluster/test_restored_decisions.py.
