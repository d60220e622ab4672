# An outage delayed the save, and the loop ignored its timeout

**Found by.** An independent test.

**Symptom.** With `retry_timeout_seconds=math.inf`, a finished training was never saved, and a kill lost it.

**Cause.** `finish_round` asked for newer versions first. Transfers had their own timers, which ignored the wait's deadline.

**Fix.** The update is saved before any request, and replaced if a newer version exists. Every timer within a wait uses its
deadline.

**Cost.** A late member estimates its importance twice.

**Tests.** `test_update_is_saved_before_any_request_and_survives_a_crash_in_its_replacement` and
`test_loop_saves_in_an_outage_and_outlasts_a_restore` in tests/torch/test_member_lifecycle.py.
