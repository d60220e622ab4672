# A node that started without a peer stored round times from its own clock

**Found by.** An independent test of the cluster's core.

**Symptom.** The coordinator restarted with its clock 8 days ahead, and reached etcd but no peer. Before another node took the
lease, it executed `round cancel`. With `max_rounds_per_week=1`, the next round opened at once, with a deadline 8 days late.
The node also reported an open round as `delayed`.

**Cause.** Until a node sees a renewal of the lease, its cluster clock is the median of the wall clocks. Without a peer, that
is its own clock. The API served and committed meanwhile.

**Fix.** The clock is unconfirmed until the node has read the lease with a live peer, or seen a renewal. Until then,
`put_federation` refuses a change that stores the current time with `clock_unconfirmed`, and the round status uses the lease's
time. Committing with the lease's time would be wrong too: after an outage it is old, and the deadline would be early.

That also refused the new deadline in the script `no_coordinator_silent_after_restart`, seconds after a restart. So a wall clock
within two minutes of the last renewal counts as confirmed. A clock that stood still during a longer outage passes that check too.

**Cost.** A node that starts alone after a longer outage answers 503 to `federation create`, `rollback`, a new deadline and most `round cancel`
requests until a second node runs. It does not report a deadline that passed after the last renewal. Revocations and node
changes still work, so their audit entries have the node's own time.

**Test.** `test_node_that_starts_alone_stores_no_round_time` and
`test_node_that_starts_alone_sets_a_deadline_if_its_clock_agrees_with_the_lease` in `tests/node/test_coordinator_faults.py`.
