# A corrupt replica was counted before it was moved

**Found by.** `test_the_scrub_replaces_a_corrupt_replica_that_nobody_reads`, which failed once in CI under load.

**Symptom.** The test saw the counter rise and the file in place, took that for the finished repair, and stopped the
only intact holder.

**Cause.** The quarantine incremented the counter before its rename. That was found by reading; the failure did not
recur.

**Fix.** It counts after the rename.

**Test.** That test, unchanged, in tests/storage/test_repair.py.
