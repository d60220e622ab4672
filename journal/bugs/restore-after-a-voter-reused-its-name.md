# A restore formed no quorum after a voter was replaced under its name

**Found by.** An independent test of certificate revocation and restore.

**Symptom.** After `declare-lost` and `add-node --voter` with the same name, step 2 of the restore logged only `no quorum yet`.

**Cause.** `add-node` writes the running voters into `metadata.voters`, without the new one. Empty voters create an etcd cluster
only if their lists are equal.

**Fix.** A voter counts itself in its bundle's list, so existing bundles work too. The rule is unchanged: every listed voter must
be empty and report the same list. The voter completes its own report, because one of an earlier release would start etcd with
the shorter list. If the lists still differ, or name a retired voter, the log names them.

**Not fixed.** If two of five voters are lost at once, the first replacement's list lacks the second. The guide has the operator
edit the lists, as after any other change of the voters.
`test_empty_voters_create_a_cluster_after_two_were_replaced_under_their_names` is marked `xfail`.

**Test.** `test_restore_keeps_a_voter_that_reuses_a_lost_name` and `test_voters_with_different_lists_create_no_etcd_cluster`.

**Cost.** None.

**Later.** [explicit-cluster-creation.md](../design/explicit-cluster-creation.md) has the fix for the case that remained here.
