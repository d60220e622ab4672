# A new coordinator did not notice a reverted archive

**Found by** an independent test of [the fix for reverted storage](reverted-archive-reported-complete.md).

**Symptom.** While the nodes were stopped, the storage returned to a snapshot that had an input in part. `archive status` then had a current `complete_until`, but a restore lacked that input.

**Cause.** A new archiver has no chain of segments to compare. It inherited `complete_until`, so its first listing checked only the objects' directories.

**Fix.** Each archiver's first listing checks every chunk. If only that listing fails, the archiver logs a warning and uses the directories, so that one unreadable directory blocks no erasure.

**Cost.** After each change of the coordinator, the first snapshot waits for one S3 request per 1,000 chunks, or one listing per object of a `file://` archive. The time was not measured.

**Test.** `tests/archive/test_outdated_storage.py::test_chunks_are_copied_again_after_the_storage_is_reverted_during_a_restart`.
