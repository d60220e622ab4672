# Chunks below an empty mount point counted as archived

**Found by.** An independent test.

**Symptom.** A `file://` archive was unmounted for 3 s during a round. The status showed no error, but after a restore from the archive the version lacked inputs.

**Cause.** A node checked the archive's identity before a chunk waited in the transfer queue, and not at the write.

**Fix.** The write of a chunk to a directory fails unless the file `identity` exists just before and just after it.

**Cost.** Two `stat` calls per chunk, and nothing on S3. An unmount between the first call and the write can still leave one encrypted file below the mount point, which does not count.

**Test.** `tests/archive/test_segments.py::test_write_of_a_chunk_to_an_empty_mount_point_fails`.
