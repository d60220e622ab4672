# A damaged `versions.json` ended a pending update

**Found by.** An independent test of the fixes to `Member`'s state files.

**Symptom.** `start_round` logged "The last update was not merged", deleted the drift correction, and never sent or
awaited that update again, also after the file had been deleted.

**Cause.** `wait_for_pending_update` took every `InvalidInputError` and `ConflictError` for the cluster's refusal, including
`invalid_state_file` and `sdk_too_old`, which the SDK raises itself.

**Fix.** It raises those two, and the update stays pending.

**Test.** `test_local_error_keeps_an_unsent_update_and_its_correction` in tests/torch/test_member.py.
