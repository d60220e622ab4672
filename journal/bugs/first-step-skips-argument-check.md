# The first step did not check the loop's arguments

**Found by.** An independent test of the fixes to `Member`.

**Symptom.** A loop with other arguments than its loader was refused only by `finish_round`, after the whole training.

**Cause.** The call was lost when [the first step's checks](join-step-collectives.md) moved into a callback.

**Fix.** That callback runs the check.

**Test.** `test_argument_that_only_the_loop_or_the_loader_has_is_refused_before_the_first_step` in
tests/torch/test_member_arguments.py.
