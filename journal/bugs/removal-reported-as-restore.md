# A member's removal was reported as a restore

**Found by.** An independent test of the fixes to the SDK's waits.

**Symptom.** Before the first version, a member uploaded, was removed, and was added again with the same state directory.
`wait_for_pending_version` said that a restore had lost the upload.

**Cause.** The cluster answers `upload_not_found` in both cases, and no manifest exists yet that could declare a restore.

**Fix.** The message names both causes. The error stays, because the upload counts in neither case.

**Cost.** None.

**Test.** `test_error_for_an_upload_before_the_members_removal_names_that_cause` in tests/client/test_waits.py.
