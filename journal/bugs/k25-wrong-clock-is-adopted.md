# One wrong clock moved the cluster's time

**Found by.** Earlier trials and the project's records.

**Symptom.** A node that started with its clock ahead and became coordinator sealed a round before its deadline. A clock
that was days wrong was adopted.

**Cause.** The cluster clock started from the local wall clock, and took it whenever the two differed by over 2 hours.

**Fix.** Heartbeats carry the wall time, and the reference is the median of the nodes' clocks. Of two medians, a running
node follows the nearer one, and a starting node takes the earlier one, but no time before the lease's.

**Cost.** One field per heartbeat. A step of all clocks takes effect one heartbeat later. A majority of wrong clocks
still wins.

**Test.** `test_coordinator_that_starts_with_a_wrong_clock_keeps_the_cluster_time` in
`tests/node/test_coordinator_faults.py`.
