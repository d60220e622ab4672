# Each rank personalised another model after `destroy_process_group()`

**Found by** an independent test of the fixes for several ranks.

**Symptom.** `load_version(personalize=True)` used only each rank's shard. With FSDP2, `finish_round` raised a `RuntimeError`.

**Cause.** The [check of the world size](process-group-destroyed-before-finish-round.md) applied only within a round, and ran after the model was gathered.

**Fix.** `finish_round` checks first. `start_round`, and `load_version` with `personalize=True` or a sharded model, refuse a destroyed group.

**Cost.** A process that continues alone needs a new `Member`.

**Test.** `test_calls_that_need_all_ranks_are_refused_after_the_process_group_is_destroyed` in tests/torch/test_member_ranks.py.
