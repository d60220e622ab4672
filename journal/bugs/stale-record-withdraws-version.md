# A record that was older than the backup withdrew a version

**Found by** a review of the recovery code.

**Symptom.** A version was withdrawn and then restored by the operator, before the backup. With only a record from between the
two, `cluster restore` withdrew it again, and members trained from an older model.

**Cause.** `recover_federations` applied a snapshot's withdrawals without comparing its position with the store's.

**Fix.** It compares them. The recovery's own writes advance the store's position, so `begin_recovery` stores the initial one.

**Test.** `test_record_that_is_older_than_the_backup_withdraws_nothing`.
