# A backup of an empty store replaced the last good one

**Found by** an independent test of backup and restore.

**Symptom.** All voters lost their etcd data and restarted. No alert fired, and the scheduled `cluster backup` overwrote
its file with a store that had no federation.

**Cause.** Nothing compared the store with the revocation record, which knew the lost federations.

**Fix.** A store is incomplete if it lacks a known federation and has neither its deletion nor any recovery in its audit
log. `cluster backup` checks the node's record and the file that it would replace, and refuses an unfinished restore.
`data_unavailable` fires for each such federation; a new alert name would fail the validation of released SDKs.

**Cost.** A backup parses the previous one. A new cluster needs another backup path and no old `revocations.json`. The nodes
still serve the empty store, and `cluster nodes --wait` does not report it.

**Test.** `tests/cluster/test_empty_store.py`.
