# A transient read error doubled a member's weight

**Found by** an independent test of the fix that introduced it, before a release had the bug.

**Symptom.** Two ranks loaded the same 600 samples, and the update declared 1,200.

**Cause.** One rank's read of the short last batch failed once. Only that rank padded the batch, so the ranks' checksums differed.

**Fix.** A rank pads the batch only if two reads of it fail and a read of the padded batch between them succeeds. An error in that read is raised on all ranks.

**Test.** `test_copies_count_once_after_a_transient_error_in_the_short_batch` and `test_consecutive_read_errors_in_the_short_batch_are_raised_on_all_ranks`.
