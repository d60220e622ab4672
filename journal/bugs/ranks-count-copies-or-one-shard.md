# Several ranks counted the data once per rank, or only rank 0's shard

**Found by** an independent test of the clients, on two ranks.

**Symptom.** If both ranks loaded all 600 samples and the augmentation had its own generator, `sample_count` was 1,200 and a class of
three images got no noise. With shards in dataclass or string batches, it was 300, and the classes of rank 1 had no statistics.

**Cause.** Ranks were compared by a checksum of four raw items. It skipped everything but arrays, and took any random difference
for a difference of the data. Streams were read without fixed seeds.

**Fix.** `data/shards.py` compares the indices, the exposed labels and the unpacked batches. Each rank reads twice, which measures
the effect of its augmentation, and only a larger difference marks a shard. Ignoring the fields that change between two reads was
tried first. That took strided shards of a sorted data set, whose labels are equal, for copies.
The threshold miscounted shards too, and [an exact comparison](shards-taken-for-copies.md) replaced it.

**Cost.** Without a `DistributedSampler`, several ranks read about 8,000 more samples in total in `start_round`.

**Still open.** Copies count once per rank if each rank repeats its own augmentation in every pass: their reads are those of shards.
Equal labels cannot decide it, because strided shards have them too. The same holds for a custom sampler whose own generator
gives each rank a slightly different set of indices.

**Test.** tests/torch/test_member_shards.py. It replaces `test_identity_tells_shards_from_differently_augmented_copies`, whose cases are
`copies` and `subsets_with_generator`.
