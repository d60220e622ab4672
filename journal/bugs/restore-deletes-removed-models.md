# A restore onto older disks deleted their only models

**Found by.** An independent test of backup and restore.

**Symptom.** The data directories came from a backup, and the commit logs had survived. Retention had removed the backup's versions since.
The restore reported no version, or rolled back to the initial model, and the nodes then deleted the backup's models.

**Cause.** The logs had the tombstones of those models, and the search for a usable version skipped removed versions.

**Fix.** If the latest model is lost, the recovery reverts the removal of each version whose model is complete on the disks. It rebuilds the
object records from the replicas' headers, so it needs no backup file. Retention then applies its policy again.

**Test.** `test_restore_onto_older_disks_keeps_the_models_that_retention_has_removed_since` in tests/recovery/test_lost_files.py.

**Cost.** One more search for the usable version per federation, and after such a loss one request per node. No record has a file's size, so a
file counts as complete only if its last chunk is not full. A file whose size is a multiple of the chunk size is therefore not restored.
