# A stale voter list let old logs form a quorum

**Found by** independent tests that cut the power around a change of the voters.

**Symptom.** Receipts and published versions vanished although a majority had kept its disks.

**Cause.** Admission took the voters and the quorum's size from a file that trailed etcd by a second, or by a node's whole
downtime. etcd counts votes by the voters in each member's own log.

**Fix.**

- Each report has the voters of the member's snapshot file and log. A member starts only if no log older than the latest
  could then win an election by its own voters.
- Admission waits for every node that any report knows as a possible voter. Before a new voter joins, every voter that it
  reaches stores its URL, and at least a majority. The voters in a node's revocation record count too, because that file
  outlasts the data directory.
- A voter gives up its log only for a quorum that lists its URL, or whose log has had its member id. Otherwise it exits with
  `etcd_cluster_differs`.
- After a barrier write, a log resumes only if its own voters cannot form a quorum without that write.
- The survivor of `force-quorum` starts alone only with its original files, in the same boot.

Refusing a new voter while another is down was built first, and dropped. With the same disk faults it lost the same version,
because the added nodes then held no copy.

**Cost.** A start parses the log from the latest snapshot on. Reports have three more fields, which callers of earlier releases
do not get. A voter can be added only once most voters run this release.

**Limit.** If no voter of an earlier set has a data directory or a revocation record that names the later voters, that set
serves its old state. The later voters then keep their logs for `force-quorum`.

**Tests.** `tests/cluster/test_admission_histories.py` enumerates changes and lagging, old and empty disks, in seeded start
orders. `test_log_membership.py` and `test_voter_changes.py` run etcd.
