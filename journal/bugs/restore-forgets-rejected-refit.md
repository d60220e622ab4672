# A restore deployed a classifier that the reports had rejected

**Found by** an independent test of the core cluster.

**Symptom.** A review left version 2 `unreviewed` and rejected its classifier for version 1 (20% against 80%). After a restore of a
backup from before the review, members deployed that classifier.

**Cause.** Nodes copy the reviews when the federation's record changes, and this review did not change it.

**Fix.** Every review writes that record.

**Test.** `test_restore_keeps_the_rejection_of_a_classifier_by_a_review_without_a_verdict`.
