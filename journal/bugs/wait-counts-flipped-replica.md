# `cluster nodes --wait` counted a replica with a flipped bit

**Found by** an independent test of storage under disk faults.

**Symptom.** `--wait` returned with one intact replica of a chunk, so the next disk replacement could lose it.

**Cause.** A disk check compares only sizes.

**Fix.** Each `--wait` sends a new `verification_id`. A node hashes all its replicas once for that id, and its replicas
count only afterwards. A corrupt one is quarantined and repaired before the command returns.

**Cost.** Every `--wait` reads all replicas of every node, on two threads each, so a rolling restart reads them once per
node. Nodes of earlier releases ignore the id.

**Test.** `test_wait_replaces_a_replica_with_a_flipped_bit` and
`test_verification_counts_a_flipped_bit_before_the_scrub`.
