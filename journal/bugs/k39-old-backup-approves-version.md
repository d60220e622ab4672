# K39: restoring a backup of 0.1.0 approved a version

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** The latest model was approved without any review.

**Cause.** The restore's rollback counted as the operator's, which approves its target.

**Fix.** It approves nothing.

**Test.** `test_restored_backup_of_release_0_1_0_approves_no_version` in tests/cluster/test_conversion.py.
