# After `end_training()`, each rank uploaded its own update

**Found by** an independent test of the clients.

**Symptom.** Two ranks destroyed their process group before `finish_round`. Both uploaded, and the accepted update had the statistics of one shard.

**Cause.** The [check of the world size](process-group-after-start-round.md) detected only an increase, so each rank acted as rank 0.

**Fix.** Any change of the world size during a round raises `round_not_started`.

**Cost.** The corrected program continues from its checkpoint, or repeats the round.

**Test.** `test_finish_round_is_refused_after_the_process_group_is_destroyed` in tests/torch/test_member_ranks.py.
