# One non-finite image lost the round of a model with BatchNorm

**Found by.** An independent test of `finish_round`, on a cluster.

**Symptom.** The loop skipped the step of a NaN image, and its weights were good. `finish_round` refused the update for good.

**Cause.** The forward pass updates the running statistics before the loop sees the loss, and a moving average keeps NaN for ever.
Training does not read them, so nothing shows it. A float16 overflow that `GradScaler` skips has the same effect.

**Fix.** `finish_round` measures such statistics again, without the batches that are not finite.

**Test.** `test_running_statistics_that_a_skipped_batch_made_non_finite_are_measured_again` in tests/torch/test_update_recovery.py.
