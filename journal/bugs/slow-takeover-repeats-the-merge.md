# A slow takeover repeated a finished merge

**Found by.** [A run at full size](../design/faults-at-the-limits.md).

**Symptom.** With two slow voters, a coordinator resigned after 179 s of tasks. Its successor ran all of them again, for 186 s.

**Cause.** Workers kept a job for 30 s, which covered only the lease's timeout. The successor's attempt started after 45 s, because etcd had no leader and then committed slowly.

**Fix.** Workers keep a job for 3 minutes, which also covers the third attempt's backoff. Another job or a deleted input still ends it at once.

**Cost.** A worker that no successor reaches holds the results for 150 s longer.

**Test.** `tests/node/test_executor_equivalence.py::test_successor_that_the_metadata_store_delays_keeps_finished_results`.
