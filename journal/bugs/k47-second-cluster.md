# Empty first voters created a second cluster

**Found by** an independent test of the operator's procedures.

**Symptom.** After a growth to five voters, the first three lost their disks and served an empty store. The added voters
deleted the only metadata to join it, or served beside it after `force-quorum`.

**Cause.** The first voters asked only the voters of their bundles. Both clusters had the same id, which etcd derives from
the addresses and a constant token.

**Fix.** Creating a cluster needs an empty report from every known voter, including those in a revocation record and those
that call. Running voters announce themselves every second, and a voter listens for 1.5 s before it creates a cluster. Each
cluster has a random token. That gives it its own member ids. A voter whose id the quorum has never had
exits with `etcd_cluster_differs` and keeps the log.

**Cost.** A cluster's first start takes up to 1.5 s longer. A restore without one of the recorded voters needs
`--assume-lost`. First voters that have lost their revocation records too, and reach no added voter, still create an empty
cluster, because that is also what a first start looks like.

**Tests.** In `tests/cluster/test_voter_changes.py`: `test_empty_founders_wait_for_an_added_voter_and_join_its_forced_quorum`,
`test_added_voter_keeps_its_log_if_the_founders_have_another_history`.

**Later.** [explicit-cluster-creation.md](../design/explicit-cluster-creation.md) has the fix for the case that remained here.
