# `start_round` continued a round that `load_version` had ended

**Found by** an independent test of the clients.

**Symptom.** After `start_round`, `load_version` and a publication, the same `Member` started from the old version.

**Cause.** It restarted only if its round was in progress, and otherwise took the record of that round for an earlier process's.

**Fix.** `Member` remembers that it started a round until the update is saved. The record stays, so a new process can still resume a checkpoint.

**Test.** `test_start_round_does_not_continue_a_round_that_load_version_ended` in tests/torch/test_member_checkpoints.py.
