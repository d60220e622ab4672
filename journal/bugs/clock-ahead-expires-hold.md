# One clock that was ahead expired a backup's hold

**Found by** an independent test with skewed clocks.

**Symptom.** With one clock 50 minutes ahead, `finish-backup` failed 10 s after `backup --hold 30m`.

**Cause.** Any node removed a hold by comparing its wall clock with that of the command.

**Fix.** The hold's key has its duration, which must also pass on the node's monotonic clock. The value is unchanged, for
nodes of earlier releases. The cluster clock would not cover a command whose own clock is behind.

**Cost.** If all nodes restart, an abandoned hold lasts up to two hours longer.

**Test.** `test_hold_outlasts_a_clock_that_is_ahead_by_a_supported_skew`.
