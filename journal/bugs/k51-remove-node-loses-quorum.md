# Retiring a node destroyed the quorum

**Found by** an independent test of the operator's procedures; the last two faults by reading.

**Symptom and cause.**

- With one of four voters paused, `remove-node` stopped the cluster: the node exited as soon as it read its record, and the
  removal of its etcd member needed its vote.
- `remove-node` counted every voter that had once started, also one whose etcd never ran.
- `drain-node` counted hosts that were down, and so left too few for any upload.
- `declare-lost` accepted a node that only the handling node could not reach.

**Fix.** A retired voter stops serving, but votes until its member is removed. `remove-node` counts the members that serve a
linearizable read. The other two commands count a node as answering if any live node gets its heartbeat.

**Cost.** `remove-node` and `drain-node` are refused while the nodes that would remain are down. A silent node delays
`drain-node` and `declare-lost` by the heartbeat timeout of 1.5 s.

**Tests.** `tests/cluster/test_node_retirement.py`, `test_node_that_only_a_peer_reaches_counts_as_reachable`.
