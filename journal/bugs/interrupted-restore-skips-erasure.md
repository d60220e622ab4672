# An interrupted second restore skipped an erasure

**Found by** a review of the storage and recovery code.

**Symptom.** The second holder of a name was erased after a restore. The next restore was interrupted and repeated, and
that holder's updates were not erased.

**Cause.** The restore adopted the later holder in one transaction, and erased in the next. The repetition no longer
knew the backup's holder, and took the first holder's erasure for the second's.

**Fix.** The transaction that adopts the holders also marks the erased rounds. Each repetition writes the deletion
records that those marks lack.

**Cost.** None.

**Test.** `test_interrupted_second_restore_repeats_the_erasure_of_a_second_holder`.
