# A recovery does not ask a node that it has never heard of (open)

**Found by** an independent test of the operator's tools.

**Symptom.** Voter A was down while node D was added and a token rotated. The other voters then lost their disks and their
revocation records. After `force-quorum` on A, the old token worked, although D ran with `--metadata-only`.

**Cause.** `collect_records` asks the nodes that the store or a fetched record names. Nothing on A has D's address.

**Options considered; none was implemented.** D cannot announce itself, because A does not listen during `force-quorum`. An option
with further addresses helps only an operator who knows of the gap. Applying D's record when it starts would repeat a
recovery on a serving cluster, against newer commands. The report's `revocations_known_until` does show A's earlier time.

**Test.** `test_forced_quorum_takes_a_revocation_from_a_node_that_was_added_later`, which is marked `xfail`.
