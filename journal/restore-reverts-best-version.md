# A restore deployed an older, worse version

**Found by.** An independent test of backup and restore.

**Symptom.** Version 2 was approved after the backup and survived, but members got version 1.

**Cause.** If the best version was lost, the restore kept the backup's.

**Fix.** If a surviving version was approved since the backup, the latest approved version is the best one.

**Test.** `test_restore_that_loses_the_best_version_deploys_the_one_approved_since_the_backup` in
tests/cluster/test_restored_decisions.py.
