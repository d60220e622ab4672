# The classifier did not fit a fine-tuned transformer

**Found by** an independent test.

**Symptom.** Members unfroze six blocks of DINOv2. The version had 27%, its base 59%, and its own backbone supported 98%. With all 12 blocks, 83% fell to 10 to 14%.

**Cause.** After a negative decision on the reference inputs, the merge assumed that the features of the mean weights are the mean of the members'
features. Nothing checked that. A barely positive decision had the same effect: with the score 0.13, 97% fell to 77%.

**Fix.** Algorithm 5 [measures the error, corrects the classifier and shortens the step](../design/checked-features.md). The three cases give 75%, 79 to 81% and 97%.

**Cost.** See the design entry.

**Tests.** `tests/merge/reference/test_prediction_check.py`, `test_cluster_shortens_the_step_like_a_local_merge`, and
`test_thread_count_and_cpu_target_do_not_change_a_checked_prediction`.
