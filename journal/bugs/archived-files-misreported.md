# Files that only the archive has were misreported or unreadable

**Found by.** Independent tests, and a reading of the code.

**Symptom.** A replay failed with `chunk_unavailable` while its inputs were being offloaded. With the archive unreachable, `versions` and the alerts showed nothing. After `archive disable`, an object's `archive_id` hid the loss of its replicas.

**Cause.** The reader trusted the caller's record. The health took any `archive_id` for a copy, and omitted offloaded objects.

**Fix.** After a failed read, the reader reads the record again. The health counts only the configured archive, and only while the node can read it ([design](../design/required-objects.md)).

**Cost.** One read of the archive per node and 10 s while a chunk depends on it. If it hangs, `versions` and `alerts` wait up to 5 s.

**Tests.** tests/archive/test_offloading.py, tests/storage/test_archived_objects.py.
