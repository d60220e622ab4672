# K10: a resumed round was corrected wrongly, or declared the wrong base

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** After restarts from checkpoints, accuracy fell from 71% to 37%.

**Cause.** A new process knew neither the round's base nor how much of the drift correction was applied.

**Fix.** The state directory records the base, and the optimizer's state dictionary holds the progress
([member-checkpoints.md](../design/member-checkpoints.md)).

**Test.** `test_restarts_give_the_uninterrupted_update_and_correction` and
`test_unfinished_round_keeps_its_base_until_a_restart` in tests/torch/test_member_checkpoints.py.
