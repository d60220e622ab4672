# The loss of a coordinator's zone could discard or delay the whole merge

**Found by.** A reading of the code, after a round with a destroyed zone took 84 s. Whether that round met either fault is unknown.

**Symptom.** The successor computed every task again, or waited 20 s before it began.

**Cause.** A destroyed machine closes no connection. A worker treated 20 s of silence like the end of the job and dropped its results, while a loaded
coordinator's lease lasts up to 24 s. And a successor's attempt could list a process of the lost zone that it still took for live. If that attempt failed too, the same process counted as a second crash.

**Fix.** Silence counts as a lost connection, after which a worker keeps the job for 30 s. A process counts in one interruption only.
The worker also closes the silent connection itself, because aiohttp logged its error as an unhandled exception.

**Tests.** `test_workers_keep_their_results_after_the_coordinator_fell_silent` in tests/node/test_failover.py, and
`test_process_that_two_attempts_listed_counts_as_one_crash` in tests/node/test_merge_attempts.py.
