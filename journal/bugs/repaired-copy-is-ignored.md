# A repaired copy was deleted, leaked or counted as lost

**Found by.** Independent tests.

**Symptom.** After `cluster repair --from-file` of a version with shared tensors, retention deleted the copy of the best version, a complete deletion left it, a restore rolled back past it, and `data_unavailable` never ended.

**Cause.** Each of them had its own list of a version's objects.

**Fix.** They ask `find_required_objects` ([design](../design/required-objects.md)). The repair now restores the version's own object first, so it needs a copy only for a lost shared chunk. It also replaces a copy that an earlier release deleted.

**Cost.** While a chunk is unavailable, a health check reads each federation's versions.

**Tests.** tests/recovery/test_lost_files.py.
