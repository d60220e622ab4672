# A prepared stream counted once per rank

**Found by.** An independent test of the fixes to the PyTorch connector.

**Symptom.** On two ranks, an augmented stream of 6,400 samples from `accelerator.prepare` had the weight 12,800 in the
merge.

**Cause.** Since the fix of K89, each rank inspects the whole stream. Augmentation gave them different checksums, so
each counted as a shard.

**Fix.** A loader whose batches accelerate dispatches is one data set. The loader is now unwrapped in the code that
Flower's `Member` shares.

**Test.** `test_loaders_that_accelerate_prepared_block_no_rank` in tests/torch/test_member_ranks.py, whose stream is now
augmented.
