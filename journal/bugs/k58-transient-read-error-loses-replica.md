# One transient read error removed an intact replica for good

**Found by.** An independent test of storage under disk faults.

**Symptom.** One EIO on the last replica, or one on each of two, left an acknowledged upload unreadable although its
files were intact.

**Cause.** A read error moved the file to `corrupt/`, and nothing read that directory.

**Fix.** A maintenance loop hashes each quarantined file that no local replica has replaced, against the digest in the
object's record, and restores one that matches. That includes a file with intact bytes and a damaged footer.

**Cost.** A last replica is unavailable for 2 to 12 s. Corrupt files are hashed repeatedly, at the scrub's rate.

**Test.** `test_last_replica_is_used_again_if_its_bytes_are_intact` in `tests/storage/test_disk_faults.py`.
