# Equal seeds made rejection sampling loop forever

**Found by** an independent test of the clients.

**Symptom.** On two ranks, `start_round` never returned if a data set redrew until the values of two generators differed.

**Cause.** The [comparison of ranks](shards-taken-for-copies.md) gave every generator the seed 0.

**Fix.** Generators get the seeds 1, 2, ... in the order of their discovery. Global generators keep the seed 0.

**Cost.** Augmented copies count once only if the ranks reference their generators in the same order.

**Test.** `test_fixed_seeds_give_each_generator_a_distinct_sequence` in tests/torch/test_member_shards.py.
