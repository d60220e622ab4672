# A recovery repeated a deletion that a restore had undone

**Found by** an independent test of backup and recovery.

**Symptom.** A node was down during `cluster restore --undo-revocations`. A later `force-quorum` read its revocation record, and
deleted the restored federation again, with versions that were in no backup.

**Cause.** A record's deletions, retired nodes and removed webhooks had no order relative to that restore.

**Fix.** The restore's audit entry has `undo_revocations`, and each record lists the ids of such entries. A recovery takes those
three kinds of change only from records that have every id that the store or another record knows.

**Cost.** One more field in the record and in that audit entry.

**Test.** `test_record_from_before_undo_revocations_deletes_nothing`.
