# The fault injector identified a corrupt replica by its inode

**Found by.** The month-long scenario, in seed 41025.

**Symptom.** After `flipped_bits`, the wait for two intact replicas timed out, although all replicas were equal.

**Cause.** The injector considered a path corrupt while it had the inode number of the corrupted file. ext4 reuses the
numbers of deleted files, so a repaired replica can have that number. The seed did not fail again in a rerun, so this
cause is inferred from the symptom. Conversely, a corrupt replica from a disk copy counted as intact.

**Fix.** The injector records the SHA-256 digest of the corrupt content, and compares that.

**Cost.** None.

**Test.** `test_injector_identifies_a_corrupt_replica_by_content_and_not_by_inode` in `tests/history/test_faults.py`.
