# An export during a prune failed with `object_deleted`

**Found by** a review of the storage and recovery code.

**Symptom.** The download of an update gave 404 `object_deleted` instead of `inputs_pruned`.

**Cause.** The handler checked for a prune before it read the object, and the deletion could fall between the two.

**Fix.** If the data is gone, the handler reads the federation again, and reports its prune or erasure.

**Cost.** None.

**Test.** `test_download_that_a_prune_overtakes_reports_the_prune`.
