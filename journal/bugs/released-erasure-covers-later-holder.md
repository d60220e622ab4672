# A restore extended an earlier release's erasure to a later holder

**Found by** an independent test of the fixes to the restore.

**Symptom.** The previous release erased a member. Its name then had two more holders, and a second restore deleted the
updates of the middle one.

**Cause.** That release records no generation with an erasure. The restore assumed that it covered every holder but the last.

**Fix.** An erasure without a generation keeps its round number. A restore can lower that number, but never raises it.

**Cost.** None.

**Test.** `test_erasure_by_an_earlier_release_covers_no_later_holder`.
