# Updates of `Member` lacked `training/scales_logits`

**Found by.** A developer who checked which parts of an update depend on the steps of rank 0, and an independent test of
the clients and connectors.

**Symptom.** A member that trained with `compute_loss` did not say so in its update. The merge then limited the classifier's
rows, as for any other loss, instead of publishing the calibrated classifier. A version with an accuracy of 98% had a mean
confidence of 0.58, and now has 0.98.

**Cause.** The key depended on a cached prior, which `Member` resets after each step. The benchmarks that use `RoundTrainer`
directly never reset it.

**Fix.** `Member` sets the key if `compute_loss` has counted training labels, on any rank or before a checkpoint.

**Cost.** Members' versions change. A test in tests/torch/test_member_status.py expected a version to beat its refitted base,
which depended on two of 384 held-out samples. It now requires the approval, and derives the best version from the scores.

**Test.** tests/torch/test_member_logit_scale.py.
