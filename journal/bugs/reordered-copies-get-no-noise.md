# Copies in another order counted as shards

**Found by** an independent test of the clients.

**Symptom.** Each rank's data set shuffled all samples in `__init__`. A class of 3 images counted as 6 and got no noise, and `sample_count` doubled.

**Cause.** The comparison of ranks took another label order, or another augmentation of a sample, as proof of shards. With `drop_last`, its
padding also repeated other samples on each rank.

**Fix.** Copies need equal label counts, in any order, and a read of the whole loader is not padded. If ranks have equal label counts in
different orders, they may hold copies, so one rank's count decides whether a class gets noise.

**Cost.** Shuffled shards with exactly equal label counts get noise for a class with fewer than 5 samples per rank.

**Still open.** If the copies are augmented or exceed the read limit, their reads differ like those of stratified shards, so the weight is
the sum. Beyond the read limit and without exposed labels, the label counts are unknown, so the noise can be missing too.

**Test.** The `reordered` tests in tests/torch/test_member_shards.py.
