# A restore deployed a worse version

**Found by** an independent test of backup and restore, and then by a test of the first fix.

**Symptom.** Version 2 became the best one after the backup and survived, but members got version 1. The same happened after
restores of an earlier and then a later backup.

**Cause.** If the best version was lost, nothing recorded its predecessor, and the restore kept the backup's.

**Fix.** The federation lists its former best versions, and a recovery takes the last that survives. The nodes' records keep
the lost ones for a later backup. The first fix took the latest approved version, also one that had lost its comparison.

**Cost.** One number in the federation's record for each change of the best version.

**Tests.** In `tests/cluster/test_restored_decisions.py`, the two `test_restore_that_loses_the_best_version_*` and
`test_best_version_outlasts_the_restore_of_an_earlier_and_then_a_later_backup`.
