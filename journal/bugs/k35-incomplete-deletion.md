# K35: a deletion was `complete` while weights stayed on the disks

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** It happened after a restore, and when a repair was running.

**Cause.** A restore leaves replicas that no record names, and a repair could store one after its node had confirmed the
deletion.

**Fix.** A deletion after a recovery includes all orphans, and a node stores no replica of a deleted object.

**Test.** `test_deletion_after_a_restore_includes_the_objects_whose_records_were_lost` in
tests/end_to_end/test_deletion.py, and tests/storage/test_collection.py.
