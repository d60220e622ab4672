# The untrained initial model was served as approved

**Found by** an independent test of the core cluster.

**Symptom.** The initial model scored 14%, and 96% with the classifier that version 1 refitted, which made it the best version.
After `withdraw --version 1`, or a restore that lost version 1, members deployed it without that classifier.

**Cause.** A status belongs to a version, and nothing recorded that only its refitted form had won.

**Fix.** The federation records the refitting version, and the initial model is approved only while that one is. An operator's
approval or rollback, or a win without the classifier, ends the dependence.

**Tests.** `test_initial_model_is_approved_only_with_the_refitted_classifier_that_won`, and for nodes' records that lag behind a
backup, `test_records_that_lack_the_initial_approval_keep_its_dependence_in_a_later_backup`.

**An independent test of this fix** found three more cases. Reports that preceded a withdrawal let the withdrawn classifier win, so
a review now checks that it is still deployed. `approve --version 0` was ignored while the approval was conditional. The restore of a
later backup took the dependence of a lost merge. The tests are `test_scores_of_a_classifier_that_was_withdrawn_since_win_no_comparison`
and the two that follow it.
