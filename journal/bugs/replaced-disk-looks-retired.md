# A replaced disk of a re-added node looked like a retired node

**Found by** a review of the storage and recovery code.

**Symptom.** A chunk counted as lost although nobody had declared its holders lost, and their disks could be put back.

**Cause.** During a rolling upgrade, a node of the previous release writes object records without generations. A
re-added holder with another disk then looked like the successor of the recorded one.

**Fix.** A node's record lists the earlier disks of its generation, and a replica on one of them is not retired.

**Cost.** One field in the node record.

**Test.** `test_replaced_disk_of_a_later_node_is_not_lost_in_a_record_without_generations`.
