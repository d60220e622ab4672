# A copy of a merged update entered the next merge

**Found by.** An independent test.

**Symptom.** Another member, or one that was removed and added again, sent a file of round 1 in round 2. Its digest was in both manifests.

**Cause.** Receipts are indexed by member, and the seal compared only the inputs of one request.

**Fix.** The seal also compares a late input with the manifests after its base.

**Cost.** A round with late inputs reads those manifests, at most 256.

**Test.** `tests/api/test_small_quorum.py::test_copy_of_a_merged_update_enters_no_second_merge`.
