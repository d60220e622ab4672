# Loading a distributed checkpoint could reset the round's progress

**Found by** an independent test of recent fixes. After `set_model_state_dict` and `set_optimizer_state_dict`, `finish_round`
without a further step uploaded no step count.

**Cause.** PyTorch creates the optimizer's state with a step at a rate of 0. It recorded a progress of 0 under the checksum of the
trained weights, and `finish_round` restored that progress.

**Fix.** A step at a rate of 0 records no checksum.

**Cost.** None.

**Test.** `test_step_that_initializes_the_optimizer_does_not_reset_the_progress` in tests/torch/test_member_restored_weights.py.
