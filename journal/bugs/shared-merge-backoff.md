# A healthy federation shared the backoff of a crashing one

**Found by** an independent test of the core cluster.

**Symptom.** Two federations merged at once, and one got its nodes killed. The other was still unpublished after 130 s.

**Cause.** A lost process counts for every unfinished attempt. Both merges got the same retry time, and crashed together again.

**Fix.** Merges with two earlier attempts run one at a time, so the next crash counts only for its cause.

**Cost.** The healthy merge still waits 20 s once. A long retry delays the other retries, [up to a limit](stalled-retry-blocks-others.md).

**Test.** `test_merges_that_failed_twice_run_one_at_a_time`.
