# Any exit of etcd deleted an intact log

**Found by** independent tests with a busy port and a full disk.

**Symptom.** Each affected voter removed itself from etcd and deleted its log. A later loss of two of five disks then
erased all metadata.

**Cause.** The voter took every exit during startup for etcd's panic over an outdated log.

**Fix.** The log is blamed only if etcd fails with it, commits a write with an empty directory on the same disk and ports,
and fails with it again. The same trial precedes every join, so a node that cannot run etcd changes no membership. A
replaced log moves to `etcd-replaced-TIME`. A learner whose etcd does not answer after 10 s is removed by the next joiner;
before, it blocked all joins while its node listened.

**Cost.** A join starts etcd once more, and the return of an old disk three times more. Replaced logs stay until the
operator deletes them.

**Tests.** In `tests/cluster/test_voter_changes.py`: `test_voter_with_a_busy_port_keeps_its_log_and_its_membership`,
`test_log_with_a_damaged_database_is_moved_aside`, `test_learner_whose_etcd_does_not_run_does_not_block_a_voter`.
