# A download served bytes that had changed after their verification

**Found by.** An independent test of storage under disk faults.

**Symptom.** A bit that flipped during a download was served with status 200. A truncation ended the node with SIGBUS.

**Cause.** The node verified a replica, and then streamed a memory map of it.

**Fix.** A node's own process maps no replica. It copies each piece, compares the copy's checksums, and continues from
another replica after a mismatch. Transfers between nodes do the same, and copies for a repair take their buffers from
the upload budget.

**Cost.** One copy and one CRC-32C of every served byte.

**Test.** `test_replica_that_changes_during_a_download_is_not_served` in `tests/storage/test_disk_faults.py`.
