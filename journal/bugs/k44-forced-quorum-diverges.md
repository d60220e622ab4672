# Voters differed after a forced quorum

**Found by** an independent test of the operator's procedures.

**Symptom.** After `force-quorum` on a survivor that had crashed, the voters that rejoined served version 0, and 404 for a
new receipt.

**Cause.** `--force-new-cluster` drops the entries above the log's commit index (`restartAsStandaloneNode` in etcd), which
etcd does not sync. The survivor's database had applied one of them, so voters that replayed the log got other revisions.

**Fix.** `force-quorum` first commits the survivor's whole log; see [etcd-safe-return.md](../design/etcd-safe-return.md). Its etcd
also listens with the client and peer ports swapped, so that no running node uses it before the recovery has finished.

**Cost.** None. The command cannot compare the voters' data, because the others join after it has returned.

**Test.** `test_voters_agree_after_a_forced_quorum_whose_log_lacked_the_last_commit_index` compares every key and revision
on all voters.
