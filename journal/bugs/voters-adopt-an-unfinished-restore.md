# After a restore, the voters waited for a voter that was removed since the backup

**Found by.** An independent test of backup and restore.

**Symptom.** A voter was replaced after the backup, and all machines lost their files. The restore succeeded, but no node served:
"no quorum, and no report from" the removed voter. It needed a load of the backup that overlapped a poll of the voter list.

**Cause.** With `--metadata-only`, `VoterListUpdater` read the backup's node records before the restore had marked them as restored,
and stored the removed voter as known. The same poll could remove the etcd member of a voter that the backup lists as retired.

**Fix.** The updater acts on changed node records only if the restore's marker is absent and a second listing agrees.

**Test.** `test_voters_ignore_the_node_records_of_an_unfinished_restore` in tests/cluster/test_unfinished_restore.py.

**Cost.** Two more reads per node when a node record changes.
