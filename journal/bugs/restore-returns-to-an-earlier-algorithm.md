# A restore returned to algorithm 2, so the next merge had no noise

**Found by.** An independent test of backup and restore.

**Symptom.** A backup of release e9feae8 was restored after an upgrade, while one node was down. The next manifest had
`algorithm_version` 2 and `noise_variance` 0, although it could repeat a lost merge.

**Cause.** A round uses the lowest `algorithm_version` of the node records. The stopped node's record came from the backup,
and a recovery adopted a node from the revocation records only if it was added or retired since.

**Fix.** A recovery gives each node the highest version in the store and the revocation records, also with
`--undo-revocations`. If no revocation record has a version for the node, the stored one is cleared until the node starts.

**Cost.** After a recovery without revocation records, a stopped node of an earlier release no longer delays a new algorithm.

**Test.** tests/cluster/test_restored_algorithm_version.py.
