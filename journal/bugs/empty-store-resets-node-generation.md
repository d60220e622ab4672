# A restore accepted a revoked certificate after the nodes had run on an empty store

**Found by** an independent test of backup and restore.

**Symptom.** A machine was declared lost and replaced under its name after the backup. After the restore it served again.

**Cause.** The replacement registered in the empty store as generation 0, which overwrote its entry in every revocation record.

**Fix.** A record keeps the entry with more membership changes, unless the store has had a recovery. Only a recovery
can undo a retirement, and after one the store is authoritative.

**Test.** `test_empty_store_does_not_reset_the_generation_of_a_node`.
