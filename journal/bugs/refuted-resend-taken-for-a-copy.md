# Refuted: a lost version's input is no copy when it is sent again

**Suspicion.** From a reading of the code: `find_copies` compares a late input with the manifests after its base, and a version whose model a restore lost keeps its manifest.
So an input that is sent again without noise might get `duplicate_update`.

**Result.** After a restore from an archive without the latest model, three such inputs were merged at once, and a fourth one round late.

**Why.** `identify_base` gives the upload the number of the recovery's rollback as its base. That number follows the lost version, so the search does not reach its manifest.

**Test.** `tests/archive/test_resending.py`.
