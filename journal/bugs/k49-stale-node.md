# A node that ran through a recovery answered from lost metadata

**Found by** an independent test of restores and forced quorums with a running non-voter.

**Symptom.** The node confirmed commits that never happened, and accepted a token that the store no longer had.

**Cause.** Its caches assumed that revisions and generations never recur. And a commit whose slot had an unexpected version
took the slot's value, an older transaction's outcome, as its own.

**Fix.** A node binds to a random history id in etcd, which each of its reads and commits checks in the same request. A
restore omits the id and a forced quorum deletes it. A confirmed read or a commit below a known revision also counts as a
loss. The node then fails every call, so it cannot write into a store that awaits its restore. Once a starting node has written
a new id, it builds all its services again, which is safer than clearing each cache. Request ids from before expire. A slot
confirms a commit only with exactly the expected version.

**Cost.** One more key in each etcd request. A node of an earlier release is not protected.

**Tests.** `tests/cluster/test_running_node_recovery.py`, and `test_slot_with_an_older_outcome_confirms_no_commit` in
`tests/metadata/test_integrity.py`.
