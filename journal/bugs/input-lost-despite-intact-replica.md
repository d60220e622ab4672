# `declare-lost` deleted an upload of which a live node had a replica

**Found by.** An independent test of the storage fixes.

**Symptom.** A node was drained and made active again. An upload's two recorded holders then failed, and were declared
lost within 30 s. The upload was rejected with `input_lost`, which deleted the first node's intact replica.

**Cause.** The coordinator read only the object's record, before a repair had searched the nodes. A drain, a hedged
write and a returned disk all leave replicas that no record names.

**Fix.** The coordinator asks the live nodes for the chunk before it rejects the upload, and checks again until a repair
has recorded the replica.

**Cost.** One request to each node per affected upload and poll.

**Test.** `test_input_with_only_unrecorded_replicas_is_merged` in `tests/cluster/test_disk_health.py`.
