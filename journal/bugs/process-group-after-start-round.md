# A process group that started after `start_round` lost the round

**Found by** an independent test of the clients, which created `TrainingArguments` after `start_round` on two ranks.

**Symptom.** Training succeeded, and `finish_round` raised `KeyError` on every rank without saving an update.

**Cause.** Each rank had started the round alone, without the dispatcher of the steps' collective calls.

**Fix.** A round records its world size. If that has grown, `compute_loss`, `optimizer.step()` and `finish_round` raise `round_not_started`.
`start_round` does not refuse `WORLD_SIZE` without a group, because such processes may be separate members.

**Test.** `test_process_group_that_starts_after_start_round_is_refused_before_training` in tests/torch/test_member_ranks.py.
