# K13: the default loss score withdrew better versions

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** Better versions were withdrawn nine times in 20 rounds, and members learned it only after training.

**Cause.** A merge changes the model's confidence, and so its loss, whatever its accuracy.

**Fix.** The default score ranks the logits, a plain loss withdraws nothing, withdrawals stop after two, and
`optimizer.step()` reports one ([production-version.md](../design/production-version.md)). Noise can still withdraw an unchanged
model; docs/operator/version-status.md has the rates.

**Test.** tests/torch/test_scores.py and tests/torch/test_member_status.py.
