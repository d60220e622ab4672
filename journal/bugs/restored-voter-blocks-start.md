# The voters waited for a removed voter that a backup listed

**Found by** an independent test of the fixes to admission.

**Symptom.** A voter was removed after a backup, which was then restored with `--undo-revocations`. After the next power loss,
the other voters waited for that machine.

**Cause.** Admission required a report from every registered voter that had ever started, also in the cluster before the restore.

**Fix.** A restore marks the voters' records until their next start. A marked record alone does not make a node a known voter;
its membership in etcd, its announcement or an earlier revocation record still does.

**Cost.** One more field in a node's record.

**Test.** `test_start_does_not_wait_for_a_removed_voter_that_a_backup_lists`.
