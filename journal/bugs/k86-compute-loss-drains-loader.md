# K86: `compute_loss` drained the member's loader

**Found by.** An independent test of the PyTorch connector of e9feae8.

**Symptom.** The loop ended after 1 step instead of 150, and that model was uploaded.

**Cause.** The first `compute_loss` counted labels by iterating the loader that the loop was reading.

**Fix.** `start_round` does all reading before the loop, and `compute_loss` counts only the labels that it is given
([member-streams.md](../design/member-streams.md)).

**Test.** `test_first_step_does_not_restart_the_loader_that_is_being_trained_on` in tests/torch/test_member_stacks.py.
