# A resumed round lost a part of its recipe

**Found by.** A reading of the code.

**Symptom.** A JAX round that resumed after its last step uploaded no `training/scales_logits`. If it did not call `wrap_optimizer` again, it also lost
`training/drift_corrected`, `training/step_count` and the next round's correction. A PyTorch member that resumed the first round of an ArcFace head no longer cancelled
the margin: its loss was 1.77 instead of 0.026.

**Cause.** Only the process's memory had that state. The margin was measured again, on trained rows.

**Fix.** A JAX member records its use of `compute_loss` and its `step_count` in the unfinished round of `member.json`. The progress in a PyTorch optimizer's checkpoint has the
cancelled margin. Ranks that load one checkpoint share its estimate.

**Cost.** A JAX round writes `member.json` twice more. The record stays if another program continues the round with its own loss; `restart=True` resets it.

**Test.** `tests/jax/checks.py::test_round_that_resumes_after_its_last_step_keeps_its_recipe` and
`tests/torch/test_margin_warmup.py::test_resumed_first_round_cancels_the_same_margin`.
