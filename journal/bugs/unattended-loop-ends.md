# Rollbacks, cancellations and restores ended `iterate_rounds`

**Found by.** An independent test.

**Symptom.** `round_cancelled`, `unknown_base_version` and `token_suspended` left the loop. A callback resumed a withdrawn
round in each call.

**Cause.** The loop tolerated two error codes. The callback never asked whether its round could still be merged.

**Fix.** The loop continues after any refusal, and repeats a step after an outage, a conflict or a missing resource. The
callback asks `can_continue_round`.

**Cost.** A conflict that never ends is a repeated warning until `timeout`.

**Tests.** `test_loop_outlasts_the_end_of_a_round_during_its_upload` and
`test_loop_saves_in_an_outage_and_outlasts_a_restore` in tests/torch/test_member_lifecycle.py;
`test_repeated_call_leaves_a_round_whose_base_was_withdrawn` in tests/integrations/test_ended_trainings.py.
