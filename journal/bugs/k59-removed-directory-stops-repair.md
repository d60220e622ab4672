# A removed storage directory stopped all repair

**Found by.** An independent test of storage under disk faults.

**Symptom.** Without `corrupt/`, a corrupt replica stayed in use. Without the chunk directory, nothing was repaired. The
cluster reported full health.

**Cause.** The quarantine ignored its failed rename, and the repair loop failed at its directory listing.

**Fix.** An absent directory counts as empty, and the next write creates it. A replica that cannot be moved is excluded
in memory.

**Cost.** Four `stat` calls per write.

**Test.** `test_replicas_are_repaired_after_a_directory_is_removed` in `tests/storage/test_disk_faults.py`.
