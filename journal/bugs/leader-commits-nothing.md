# An etcd leader that committed nothing stopped the cluster

**Found by** an independent test that dropped packets above 1,500 bytes at one of five nodes.

**Symptom.** Every request got `metadata_unavailable` until that node was killed.

**Cause.** A large entry blocked the leader's append streams. Its heartbeats use other connections, so no election started.

**Fix.** Each voter's node checks its member every 10 s. If the member leads, its commit index has not changed since the last
check, and a barrier does not change it within 6 s, the node pauses it for 3 s. The followers then elect a leader.
A slow leader that commits anything is not paused.

**Rejected** (reasoned). etcd transfers the leadership only to a follower that has every entry. A restart needs admission, which
waits if another voter is down.

**Cost.** An idle leader commits a barrier every 20 s. If no disk syncs for 16 s, the leader can change needlessly.

**Test.** `tests/cluster/test_leader_watchdog.py` pauses a real member, but simulates the blocked barrier, because a packet
filter needs root.

With a real filter on three nodes, a round was published after 24 s. No member was paused with 8 s per sync on every voter,
or with all processes running for 20 ms in every 7 s. A node that was killed or stopped during the pause left no member behind.
