# The extrapolation overshot members that had converged

**Found by** an independent test.

**Symptom.** Four members fine-tuned a regression network on one distribution. Each had a held-out loss of 0.035, and the version 0.186.
The objective rated the plain mean 15 times worse than the version.

**Cause.** The merge added 50 to 100% of the members' common change to every layer, and nothing compared the result with the uploads. The
extrapolation was made safe for the sequence of rounds, which converges, but not for one version.

**Fix.** Algorithm 5 [ends the extrapolation](../design/objective-on-uploads.md) where the layer would be further from the uploads than their plain mean.
Members that agree leave no margin, and skewed ones do. That version now has 0.034.

**Cost.** One product with the Hessian's factors per layer. The guard reuses it for the plain mean of a float32 layer without a BatchNorm.

**Tests.** `test_version_of_converged_members_has_about_their_loss`, without a norm, with BatchNorm and with LayerNorm, and
`test_version_scores_no_worse_on_the_uploaded_weights_than_their_importance_weighted_mean`, both in tests/known_issues/test_objective.py.
