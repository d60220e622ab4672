# `cluster nodes --wait` counted replicas that were truncated on a running node

**Found by.** An independent test of the storage fixes.

**Symptom.** After one node's files were emptied, `--wait` returned with 17 of 25 chunks on one host.

**Cause.** The disk check compared each file's size once per process.

**Fix.** Each check compares 128 sizes again, in rotation. Comparing all could exceed the check's 5 s on a busy node,
because each `stat` releases the GIL.

**Cost.** Up to 128 `stat` calls per check. A node with more replicas needs several checks, which are 2 s apart, to find
a truncation.

**Test.** `test_health_counts_a_file_that_is_truncated_after_its_first_check` in `tests/storage/test_replica_counts.py`,
and `test_repeated_checks_reach_the_size_of_every_replica` in `tests/storage/test_chunk_store.py`.
