# Nothing replaced the replicas of a node whose reads all blocked

**Found by** a review of the storage code, and two independent tests of stalled disks.

**Symptom.** Its chunks kept one readable replica for as long as the node ran.

**Cause.** The node answered heartbeats, so the others counted its replicas. Its own repair loop needs a disk read, and
so never ran.

**Fix.** A node reports a stalled disk in its heartbeat if a probe times out and no other read completes meanwhile. The
others then treat it as unreachable for repair, searches and new replicas.
A node whose own disk check fails still repairs its share of the objects.

**Cost.** Repair starts about a minute after the last read thread has blocked. If only file reads block, an idle node
needs several minutes to get there.

**Test.** `test_replicas_of_a_node_whose_reads_all_block_are_copied_to_other_nodes` and
`test_nodes_whose_disk_checks_fail_still_repair_the_chunks_of_another`.
