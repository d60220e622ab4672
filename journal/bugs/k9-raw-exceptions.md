# K9: ordinary training stacks raised raw exceptions

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** Wrapped optimizers, `Trainer(bf16=True)`, masked logits and personalisation with one sample crashed, or
were refused after the training.

**Cause.** Each path assumed a plain optimizer, model or batch, and nothing tried an update before the training.

**Fix.** Wrappers are removed in one place each, and `start_round` and the first step create a trial update.

**Test.** tests/torch/test_optimizer_wrappers.py and tests/torch/test_member_stacks.py.
