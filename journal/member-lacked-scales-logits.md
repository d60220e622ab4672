# Updates of `Member` lacked `training/scales_logits`

**Found by.** A developer who checked which parts of an update depend on the steps of rank 0.

**Symptom.** A member that trained with `compute_loss` did not say so in its update. The merge then limited the classifier's
rows, as for any other loss, instead of publishing the calibrated classifier.

**Cause.** The key depended on a cached prior, which `Member` resets after each step. The benchmarks that use `RoundTrainer`
directly never reset it.

**Fix.** `Member` sets the key if `compute_loss` has counted training labels, on any rank or before a checkpoint.

**Test.** tests/torch/test_member_logit_scale.py.
