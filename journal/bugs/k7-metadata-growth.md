# Metadata grows, and all voters defragmented at once

**Found in** the project's own records.

**Defragmentation.** Voters already [announced their attempts](../design/etcd-quota.md), but a voter that took 2 s to answer counted as
idle. On an overloaded machine, a test saw all five defragment at once. The limit is now 30 s, a refusal ends the attempt at
once, and the backoff grows with the attempt's duration. So an unreachable voter delays a defragmentation by 30 s. The test is
`test_voter_that_is_slow_to_answer_still_counts_as_defragmenting` in `tests/cluster/test_etcd_quota.py`.

**Growth.** Each catalog change kept a whole spec. [Earlier specs are now differences](../design/spec-storage.md), and
[retention.md](../design/retention.md#what-else-grew) has the other records. The tests are in `tests/metadata/test_growth.py`.
