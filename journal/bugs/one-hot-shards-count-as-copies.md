# Shards of one-hot features counted as copies

**Found by** an independent test of the clients.

**Symptom.** Two disjoint shards with equal labels and one-hot inputs had a `sample_count` of 320 instead of 640.

**Cause.** The checksum summed the bytes of a tensor, which ignores their positions.

**Fix.** It sums a hash of each row. The order of the rows, their batching and trailing zeros still have no effect.

**Cost.** Copies whose order cannot be seeded count as shards if their batches are time-major or padded on the left.

**Test.** `test_one_hot_samples_of_two_ranks_count_once` in tests/torch/test_member_shards.py.
