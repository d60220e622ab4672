# A checkpoint that was loaded before `start_round` was overwritten silently

**Found by.** An independent test.

**Symptom.** A restarted script loaded the model's checkpoint, `start_round` replaced it by the starting point, and the update had only the
remaining steps.

**Cause.** Only the optimizer's state had a round's progress, so nothing distinguished a checkpoint from initial weights.

**Fix.** Rank 0 records 64 elements of up to about 16 changed parameters after exponentially spaced steps (`torch/member/trajectory.py`).
`start_round` warns if the model is less than half as far from one of these as from the starting point, which also holds for a cast.

**Failed attempt.** The first step of a continued round raised `invalid_checkpoint` unless the checkpoint was loaded again. A model that the
member had fine-tuned alone on the same data is as near, so a job without checkpoints failed at every restart. The error is removed, and
the overwriting stays an open bug.

Keeping the weights was rejected: a checkpoint with missing keys would leave random tensors in the update. Raising in `start_round` was
rejected, because a script may load the checkpoint both before and after it.

**Cost.** About 65 reads of the excerpts in a round of 10,000 steps. A checkpoint of the first two steps can go unnoticed, and a loop that calls
neither `attach_optimizer` nor `compute_loss` records nothing.

**Tests.** `tests/known_issues/test_lost_data.py::test_checkpoint_that_is_loaded_before_start_round_is_not_overwritten_silently`, and in
tests/torch/test_member_checkpoints.py `test_model_checkpoint_that_start_round_overwrites_warns` and the six after it, of which two are expected to fail.
