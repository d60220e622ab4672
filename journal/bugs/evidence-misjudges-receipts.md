# Evidence called a cancelled upload lost, and excused a dropped one

**Found by.** Independent tests of the evidence.

**Symptom.** An upload whose round was cancelled before a restore had the outcome `lost`. An earlier release's `unknown_base_version` excused a dropped receipt.

**Cause.** The comparison ignored the round of the manifest that a restore publishes, and the code of a rejection without digests.

**Fix.** If that manifest has a later round, and its parent an earlier one in the receipt's epoch, the round had ended without a version. A rejection
without digests counts only if its code can reject an accepted upload, or if the member's list can have been truncated at eight codes.

**Test.** `test_evidence_does_not_call_a_cancelled_upload_lost_after_a_restore` and `test_rejection_without_digests_excuses_no_other_receipt` in
tests/known_issues. A test in tests/end_to_end/test_evidence.py expected the excuse, and now expects the violation.

**Cost.** None. Two cases remain, for which no statement has the fact: one is an open bug, and the other a limit.
