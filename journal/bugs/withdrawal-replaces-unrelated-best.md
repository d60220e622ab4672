# Withdrawing an unused version replaced the best one

**Found by** an independent test of the core cluster.

**Symptom.** Version 1 was the best. `withdraw --version 2`, which had refitted nothing, made a worse version 4 the best.

**Cause.** The command assumed that the best version deploys its successor's classifier.

**Fix.** It checks that the classifier exists and was not rejected.

**Tests.** `test_withdrawal_of_a_successor_without_a_refitted_classifier_keeps_the_best_version`, and for the opposite case
`test_withdrawal_of_the_deployed_classifier_replaces_the_best_version`.
