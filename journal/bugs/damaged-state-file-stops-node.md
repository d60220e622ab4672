# A damaged state file kept a node from starting

**Found by.** An independent test of the cluster's core.

**Symptom.** After one bit flipped in `etcd-voters.json`, a running non-voter exited, and no node started again with that file.
The traceback did not name it.

**Cause.** The reader handled only an absent file. `disk-id` and the recovery id in `etcd-forced` likewise raised
`UnicodeDecodeError`, and an `OSError` from the voter list ended its periodic update, and so the non-voter.

**Fix.** A voter list or a disk id that cannot be parsed counts as absent, as `etcd-known-voters.json` and `etcd-revoked.crl`
already did. The node then uses the voters of its bundle and its known voters until it has read the list from etcd. For
admission that is a stale list, which it tolerates, because it computes quorums from the logs. A damaged recovery id is the id
of a new recovery. A damaged `format-version` still fails with `unsupported_storage_format`, because a later release may have
written it. Treating every unrecognized `etcd-forced` as unfinished was rejected: the finished marker stays on the disk, so a
flipped bit would stop a healthy node.

**Cost.** With a new disk id, the node's disk counts as replaced, and its replicas are repaired.

**Test.** `tests/cluster/test_damaged_state_files.py`, and `test_voters_with_damaged_lists_wait_for_the_added_voter` in
`tests/cluster/test_voter_changes.py`.
