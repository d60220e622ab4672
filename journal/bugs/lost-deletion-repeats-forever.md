# Every recovery repeated a lost deletion

**Found by** a review of the storage and recovery code.

**Symptom.** A federation was deleted, and a backup from before its creation was restored. Each later restore then
deleted all orphans, including the uploads that a later backup names.

**Cause.** The revocation records keep the id of the deletion, and no store ever got it.

**Fix.** The store lists such ids as pending, and the coordinator marks them completed once every node has deleted its
orphans. A recovery repeats only those that are not completed.

**Cost.** One record, and one more read in each poll for deletions.

**Test.** `test_lost_deletion_that_has_completed_is_not_repeated_by_a_later_restore`.
