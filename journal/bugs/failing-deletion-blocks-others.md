# One failing deletion blocked all later ones

**Found by.** A review of the deletion code.

**Symptom.** While one purge failed, deletions with a higher id stayed in `purging`.

**Cause.** The first exception ended the loop.

**Fix.** Each deletion advances, and the first error is raised afterwards.

**Cost.** None.

**Test.** `test_failing_deletion_does_not_block_a_later_one` in `tests/rounds/test_purging.py`.
