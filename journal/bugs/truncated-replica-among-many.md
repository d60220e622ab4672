# `cluster nodes --wait` missed one truncated replica among many

**Found by.** An independent test of [the first fix](health-counts-truncated-replicas.md).

**Symptom.** After one of a node's 600 replicas was truncated, `--wait` returned before its repair in 3 of 5 attempts.

**Cause.** A disk check compared only 128 sizes again, even if it had time for all.

**Fix.** After those 128, it continues until 0.5 s have passed. `--wait` then waited in 5 of 5 attempts.

**Cost.** A check of 20,000 replicas takes 0.10 s of CPU, every 2 s. A node that cannot compare all sizes in 0.5 s still
needs several checks.

**Test.** `test_check_compares_all_sizes_while_time_remains` in `tests/storage/test_chunk_store.py`.
