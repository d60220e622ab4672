# Disjoint shards counted as one rank's

**Found by** an independent review of the SDK's fixes, before a release had the bug.

**Symptom.** Two shards of equal length got half their `sample_count`: with a `DataLoader` subclass that has `generator=`, with brightness
jitter from a NumPy generator, with per-image standardisation, and with a stream that shuffles.

**Cause.** [The comparison of ranks](ranks-count-copies-or-one-shard.md) assumed copies unless the sample means differed by 1.5 times the
difference between two reads. Shuffling and strong augmentation raised that threshold, and standardised images all have the mean 0.

**Fix.** Copies need equal checksums, and the threshold is deleted. `data/generators.py` finds the generators that the loader
references, and they are seeded for each read. If a difference is not reproducible, the weight is the sum, but one rank's count
decides whether a class gets noise. The reads pad their last batch, as the [label probe](label-probe-batch-size.md) does.

**Cost.** Three searches of at most 100,000 objects per `start_round`, on several ranks. Shards whose reads are not reproducible can
get noise for a class with fewer than 5 samples per rank.

**Still open.** Copies whose augmentation cannot be seeded count once per rank in the weight, as they did before the threshold. No read
tells them from shards with equal labels. Samples that a seeded generator synthesises look like augmented copies, and count once.
The samples that accelerate repeats to fill a stream's last batches count too.

**Test.** The `offset`, `standardized` and `unseedable` cases, `test_loaders_beyond_the_read_limit_count_each_sample_once` and
`test_rare_class_gets_noise_if_ranks_may_hold_copies` in tests/torch/test_member_shards.py.
