# A damaged update without a receipt was dropped silently

**Found by.** A review of `Member`'s state files.

**Symptom.** After a failed upload and a flipped bit in `update.safetensors`, `start_round` logged nothing, and
`finish_round` raised `round_not_started`.

**Cause.** A file with another digest read as no update, also while the record said that one was pending.

**Fix.** `finish_round` raises `invalid_state_file`. `start_round` logs that message, and still waits for the round if the
cluster had accepted the upload. The update itself has no second copy.

**Test.** `test_damaged_update_without_a_receipt_is_reported` in tests/torch/test_member.py.
