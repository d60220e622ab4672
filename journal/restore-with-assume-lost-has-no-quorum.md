# A restore with `--assume-lost` formed no quorum

**Found by.** An independent test of recovery. The second case was found while reproducing the first.

**Symptom.** The guide said to add the flag on every node, but a node that is no voter exited with `unknown_voter`. With two of
three voters assumed lost, the third created an etcd cluster of three that never had a quorum.

**Cause.** A node that is no voter compared the URLs with an empty list. The bootstrap counted lost voters as empty ones, and did
not check that the others are a majority.

**Fix.** Every node compares the URLs with the voters that it knows. A minority creates no cluster, and logs that
`metadata.voters` must list the remaining voters. The guide says which URLs the flag takes, and that the restart after the
restore needs it too. So the flag also accepts a restored voter for which this node happens not to wait.

**Test.** tests/cluster/test_restore_with_lost_voters.py.

**Cost.** None.
