# The temporary file of a failed write outlived an erasure

**Found by.** An independent test of the core, in a review of the chunk store.

**Symptom.** If a disk became read-only during a write, the chunk's bytes stayed in `incomplete/` until the next start on a
writable disk. The node confirmed the deletion of that upload nevertheless.

**Cause.** The file had a random name, and a deletion listed only `chunks/` and `corrupt/`.

**Fix.** The name starts with the object id, and a deletion also lists `incomplete/`.

**Cost.** One more directory listing per collection pass.

**Test.** `test_deletion_includes_the_temporary_file_of_a_failed_write` in tests/storage/test_chunk_store.py.
