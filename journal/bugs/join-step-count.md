# Under `DistributedDataParallel.join`, an update reported only the steps of rank 0

**Found by.** An independent test of the PyTorch client.

**Symptom.** With shards of 15 and 300 batches, the update had a `step_count` of 15, and the merge discounted it to 1/8.

**Cause.** Each rank counted its own steps and learning rates, although `Join` ends by copying the weights of the last rank.
In later epochs, the ranks also added different parts of the drift correction.

**Fix.** In each step, the joined ranks copy the progress of the highest rank that steps, which is the rank that `Join` selects.
It uses the calls of [join-step-collectives.md](join-step-collectives.md).

**Cost.** One all-gather of two numbers per parameter, only in steps with a joined rank.

**Test.** `test_counts_and_update_include_every_step_whichever_rank_has_the_short_shard` in tests/torch/test_member_join.py.
