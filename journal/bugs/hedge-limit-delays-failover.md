# The limit on hedges delayed failover

**Found by.** An independent test of the fix in hedges-overload-etcd.md.

**Symptom.** With 64 writers on one gateway, commits took up to 4.2 s after the leader of three voters was paused, and up to
2.2 s without the limit. With the leader and a follower of five voters paused, 8 commits ended with `outcome_unknown`.

**Cause.** Each queued call tried the voters in the same order, and held one of four permits for 0.4 s per paused voter.

**Fix.** If another attempt began and was answered while a call waited for a permit, that call's hedge goes to the voter
that answered. The two cases took at most 2.0 and 2.4 s, without an error.

**Cost.** None measured. The limit is the same.

**Test.** `test_queued_hedges_skip_the_voters_that_do_not_answer` in tests/metadata/test_etcd_faults.py.
