# A proxy's error or a restore discarded a saved update

**Found by.** An independent test.

**Symptom.** `start_round` logged that the update was not merged, and trained again. `request_expired` and
`unsupported_algorithm_version` did the same.

**Cause.** Four exception types counted as a rejection. A lost upload was recognized only by a recovery's version in its
round.

**Fix.** Only a node's refusal discards the update. A proxy's error is an outage. An upload that the cluster does not know is
sent again.

**Cost.** A wrong endpoint that answers HTTP errors is reported after the retry timeout, not at once.

**Tests.** `test_answer_that_is_no_rejection_keeps_the_saved_update` and
`test_update_is_sent_again_after_a_restore_without_any_version` in tests/torch/test_member_lifecycle.py.
