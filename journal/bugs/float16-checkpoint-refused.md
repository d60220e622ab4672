# A complete float16 checkpoint was refused

**Found by** an independent review of the SDK's fixes, before a release had the bug.

**Symptom.** After SGD had moved a bias from 0 by less than 3e-8, a float16 checkpoint raised `invalid_checkpoint`.

**Cause.** The [list of changed parameters](partially-loaded-checkpoint.md) compared in bfloat16, which represents that change. float16 rounds it to 0.

**Fix.** A parameter is listed only if it differs in both types.

**Cost.** A missing parameter with such a small change goes unnoticed.

**Test.** `test_16_bit_checkpoint_may_round_a_parameter_to_its_starting_value` in tests/torch/test_member_checkpoints.py.
