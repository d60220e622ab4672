# A restore deployed a model that had never been the best

**Found by** an independent test of [the fix that introduced it](best-version-without-its-refit.md), before a release had the bug.

**Symptom.** The operator withdrew the best version. A restore then lost that version and its successor. Members deployed
a model with the score 0.60, although the backup's best one had 0.95.

**Cause.** The withdrawal stored None, which means the latest approved version. A restore drops the best origins that it
has lost, but cannot tell what a None referred to.

**Fix.** The withdrawal stores the origin of the latest approved version.

**Test.** `test_restore_that_loses_a_withdrawn_best_version_returns_to_the_former_one`.
