# `cluster nodes --wait` counted replicas that no disk held

**Found by.** An independent test of the operator's tools.

**Symptom.** After a node started from an older copy of its disk, `--wait` returned with 25 chunks on one host. The next
disk replacement lost 25 of 40 uploads.

**Cause.** Health was computed from the object records, and an older copy has the recorded disk id. `--wait` also
ignored chunks with no replica.

**Fix.** Health asks each live node to compare its disk with the records (`storage/disk_check.py`). The replicas of a
node that does not answer do not count. `--wait` fails with `data_unavailable` if a chunk has no replica 15 s after all
else is healthy. A node of an earlier release cannot check, and its records still count, or a rolling upgrade could not
proceed.

**Cost.** One request to each node per health figure, and up to 5 s for a stalled node. The check finds absent and
truncated files; flipped bits are left to reads, the scrub and [`--wait`](wait-counts-flipped-replica.md).

**Test.** `tests/storage/test_replica_counts.py` and `tests/cluster/test_disk_health.py`.
