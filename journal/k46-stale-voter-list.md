# A stale voter list let old logs form a quorum

**Found by** independent tests that cut the power around a change of the voters.

**Symptom.** Receipts and published versions vanished although a majority had kept its disks.

**Cause.** Admission took the voters and the quorum's size from a file that trailed etcd by a second, or by a node's whole
downtime. etcd counts votes by the voters in each member's own log.

**Fix.**

- Each report has the voters of the member's snapshot file and log. A member starts only if no log older than the latest
  could then win an election by its own voters.
- Admission waits for every node that any report knows as a possible voter. A new voter joins only after every voter has
  stored its URL. Recording it on a majority is not enough: after a growth from three to five, both informed voters can lose
  their disks, and the three first voters are then indistinguishable from a cluster that never grew.
- After a barrier write, a log resumes only if its own voters cannot form a quorum without that write.
- The survivor of `force-quorum` starts alone only with its original files, in the same boot.

**Cost.** A new voter gets no vote while another voter is down and not declared lost. The script that showed the growth case
waited for that vote, so an adapted copy accepts the refusal and keeps its checks. A start parses the log from the latest
snapshot on. Reports have three more fields, which callers of earlier releases do not get.

**Limits.** If *every* voter of an earlier set returns with a disk and a revocation record from that time, nothing tells them
of the later voters. If only a learner has stored its own promotion when all machines lose power, no quorum forms until
`force-quorum` runs or its log is moved away.

**Tests.** `tests/cluster/test_admission_histories.py` enumerates changes and lagging, old and empty disks, in seeded start
orders. `test_log_membership.py` and `test_voter_changes.py` run etcd.
