# A loss cached an emulated `all_reduce`

**Found by** an independent test of the fixes for several ranks.

**Symptom.** Two ranks trained with twice their own class counts instead of the sum.

**Cause.** The [emulation](collective-in-loss-function-deadlocks.md) answered the first call of `loss_function`, which cached the result.

**Fix.** `all_reduce` is refused, with two exceptions. The losses of transformers cache nothing. In `finish_round`, a refusal would lose the
training; by then, all ranks have read the loader together, and `start_round` has checked the model and the loss.

**Cost.** A member's own loss or score that calls `all_reduce` needs a local variant, or a cache that is filled before `start_round`.
A loader that calls it can be refused in scoring and personalisation.

**Test.** `test_all_reduce_in_loss_function_is_refused_before_its_result_is_cached` in tests/torch/test_member_collectives.py.
