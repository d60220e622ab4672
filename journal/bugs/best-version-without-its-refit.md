# A version stayed the best one without the classifier with which it won

**Found by** an independent test of the merge.

**Symptom.** Version 0 refitted (0.95) beat version 1 (0.60), and then lost to version 1 refitted (0.96). After reports withdrew version 2,
or a restore lost it, members deployed the plain version 1.

**Cause.** The federation's record had the best model, but not the classifier with which it won.

**Fix.** `best_refit_versions` records that classifier's version. A review and a restore return to the last best model whose classifier
remains. The operator's rollback removes the dependence. Also, `withdraw` of the best version now resets `best_origin`; otherwise a later
`approve` of it replaced a newer best version.

**Cost.** At most one more entry per version in the federation's record.

**Tests.** `test_former_best_version_returns_without_the_classifier_that_replaced_it` and
`test_approval_of_a_withdrawn_best_version_does_not_replace_a_newer_one`.
