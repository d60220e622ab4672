# K16: a two-step optimizer lost clipping and correction

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** Training ran without either, and without a message.

**Cause.** The hooks were on the outer optimizer, whose `step` such a loop never calls.

**Fix.** They are attached to the innermost optimizer.

**Test.** `test_two_step_optimizer_is_clipped` in tests/torch/test_optimizer_wrappers.py.
