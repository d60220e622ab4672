# A node that reached no peer overrode the time of the lease

**Found by.** The month-long scenario, in a rerun of seed 41046.

**Symptom.** A node reached the metadata store but no peer, and all clocks skipped 36 hours. For the rest of the partition,
it reported a delayed round as `open`. Its transactions used the same wrong time, on which the weekly limit depends.

**Cause.** The node adopted the time of each renewal of the lease, and replaced it at once with its reference, because the
two differed by over 2 hours. That reference was the median of outdated readings of the peers or, if the node had started
during the partition, its own clock alone.

**Fix.** Without a live peer, the cluster clock advances by the monotonic clock and follows only the lease.

**Cost.** None.

**Test.** `test_node_that_reaches_no_peer_follows_the_time_of_the_lease` in `tests/node/test_coordinator_faults.py`.
