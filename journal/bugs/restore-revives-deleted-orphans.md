# A restore brought back deleted weights that no record named

**Found by** an independent test of backup and recovery.

**Symptom and cause.** Replicas of deleted uploads stayed on the disks after a restore, in two ways.

- A deletion removed orphans without tombstones, so nothing deleted their copies from an accumulating backup directory.
- A federation was created after `cluster backup`, its chunks were copied, and it was deleted. The restore repeated only
  deletions of federations that the backup held.

**Fix.** Each deleted orphan gets a tombstone. If a revocation record has a deletion that the recovered store lacks, the recovery
deletes all orphans, as every repeated deletion already did.

**Cost.** One tombstone per orphan. After such a restore, restoring a later backup needs its chunks to be copied back. The second
kind of deletion is not listed in `federation deletions`, because the record has only its id.

**Test.** `test_deleted_replicas_that_no_backup_names_are_deleted_again`.
