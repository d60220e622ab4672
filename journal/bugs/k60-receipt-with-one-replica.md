# A receipt was given for a chunk with one replica

**Found by.** An independent test of storage under disk faults.

**Symptom.** The other replica of a pending upload had a flipped bit, or its node restarted with an empty disk during
the commit.

**Cause.** The commit read only headers. It also combined answers from before and after a restart, under the node's
latest disk id.

**Fix.** Holders verify their replicas' bytes at the commit. The record comes from one search that needed no copy and
during which no holder's process changed, which covers an older disk with the same id. Single-request uploads and models
are confirmed in that way if a holder stopped during their writes.

**Cost.** A commit reads each replica once, usually from the page cache. In the
[round of 24 updates of 38 MB](k24-task-misses-temporary-change.md), the node processes used a median of 26.5 CPU seconds at
8392853, 28.1 with all storage fixes, and 28.5 with all but this verification; the runs of one build differed by more.
Alone, verifying that round's 1.8 GB of replicas from the page cache took 0.2 to 0.3 CPU seconds. Without the cache, a
receipt [waits for the disks](slow-verification-blocks-commits.md).

**Test.** `test_commit_replaces_a_corrupt_replica` and `test_commit_discards_the_answer_of_a_node_that_restarted` in
`tests/storage/test_replica_counts.py`.
