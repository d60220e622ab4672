# A chunk that the archive served was reported as unavailable

**Found by.** A test that failed in one of three runs under load. This cause fits its output; its nodes' logs were not kept.

**Symptom.** Right after a restore from the archive, `versions` called the latest model unavailable. With full disks that lasted, and a rollback to it was refused.

**Cause.** Repair fetched the chunk from the archive, and could not write it to two hosts. It recorded that like a failed fetch, in `missing_indices`.

**Fix.** After such a write, repair leaves the record as it is, and tries again.

**Cost.** The object's other repaired chunks are recorded only by that later attempt.

**Test.** `tests/archive/test_partial_objects.py::test_archived_chunk_that_no_node_can_store_stays_available`.
