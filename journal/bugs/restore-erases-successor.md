# A restore erased a member that nobody had erased

**Found by.** An independent test of backup and restore.

**Symptom.** After the first holder of a name was erased and the second only removed, a second restore deleted the
updates of both.

**Cause.** An erasure was recorded as a round number. Those of different epochs are not comparable, so the restore
erased every holder.

**Fix.** The federation also records the generation of the first holder that is not erased, and a restore finds the
round from that.

**Test.** `test_repeated_restore_erases_only_the_erased_holder_of_a_name` in tests/cluster/test_restored_decisions.py.
