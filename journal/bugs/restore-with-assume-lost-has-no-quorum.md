# A restore with `--assume-lost` formed no quorum

**Found by.** Independent tests of recovery and of the operator's tools.

**Symptom.** The guide said to add the flag on every node, but a node that is no voter exited with `unknown_voter`. With two of
three voters assumed lost, the third created an etcd cluster of three that never had a quorum. A repeated flag kept only its last URL. The
restart after the restore, which the guide gave without the flag, waited for the lost voter.

**Cause.** A node that is no voter compared the URLs with an empty list. The bootstrap counted lost voters as empty ones, and did
not check that the others are a majority.

**Fix.** Every node compares the URLs with the voters that it knows. Repeated flags add up. A minority creates no cluster, and logs that
`metadata.voters` must list the remaining voters. The guide says which URLs the flag takes, and that the restart after the
restore needs it too. So the flag also accepts a restored voter for which this node happens not to wait.

**Not fixed.** The restart still needs the flag: the lost voter is a member of the new etcd cluster, and the assumption is not
stored. Creating the cluster without it was considered, but not built. All voters would have to agree on that subset, and
`KnownVoters` would have to forget a restored voter without forgetting one that is about to join. Storing the
assumption in the data directory was also rejected without a trial: the voter can rejoin and acknowledge writes, and an older copy of
that directory would then start without its report.

**Test.** tests/cluster/test_restore_with_lost_voters.py, with an xfail test for the restart.

**Cost.** None.

**Later.** [explicit-cluster-creation.md](../design/explicit-cluster-creation.md) has the fix for the case that remained here.
