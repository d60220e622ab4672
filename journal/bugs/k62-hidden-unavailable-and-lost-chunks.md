# A repair hid unavailable chunks, and a reused node name hid a lost input

**Found by.** An independent test of storage under disk faults.

**Symptom.** `data_unavailable` resolved while two chunks had no reachable replica. An input whose holders were declared
lost and added again blocked its round.

**Cause.** A record has one disk id per node, so the repair of one chunk made a new disk count for all. `has_lost_chunk`
compared only node names.

**Fix.** Health subtracts the recorded replicas that a node's disk lacks. Object records store each holder's generation,
and the coordinator looks for lost inputs after each retirement or new generation.

**Cost.** An optional field, `generations`, in object records.

**Test.** `test_repair_onto_a_new_disk_does_not_hide_the_chunks_that_it_lacks` and
`test_object_stays_lost_when_new_nodes_reuse_the_names_of_its_holders` in `tests/storage/test_replica_counts.py`,
and `tests/cluster/test_disk_health.py`.
