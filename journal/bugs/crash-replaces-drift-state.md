# A kill inside `finish_round` changed the resumed round

**Found by.** An independent test of the PyTorch client, which killed a member before each rename of a round.

**Symptom.** After two of 17 kills, the resumed round gave another update and another drift correction.

**Cause.** The next round's correction replaced the current one before `member.json` ended the round.

**Fix.** The correction and the label counts go to `staged/`, and move from there once the record names a pending update.
Writing the record first would lose the new correction instead.

**Cost.** Two more fsyncs of a directory per round.

**Test.** `test_crash_while_the_update_is_saved_gives_the_uninterrupted_state` in tests/torch/test_member_checkpoints.py.
