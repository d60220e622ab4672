# A takeover from a busy coordinator restarted the merge

**Found by.** Earlier trials and the project's records.

**Symptom.** An overloaded coordinator lost its lease without a fault, and its successor began at the first task.

**Cause.** Workers discarded a job when its channel closed.

**Fix.** Workers keep a job for 20 s, and a successor with the same request takes over its results. The takeover no
longer counts as a crash.

**Cost.** A job's memory is held for up to 20 s without a coordinator. A holder that does not renew for 4 s still loses
the lease.

**Test.** `test_successor_finishes_an_interrupted_merge_with_the_same_result` and
`test_only_a_successor_keeps_finished_results` in `tests/node/test_executor_equivalence.py`.
