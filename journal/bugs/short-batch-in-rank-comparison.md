# The comparison of ranks gave `collate_fn` a short batch

**Found by** an independent test of the fixes for several ranks.

**Symptom.** With `drop_last=True` and a `collate_fn` that requires full batches, `start_round` raised its error.

**Cause.** The [fix for reordered copies](reordered-copies-get-no-noise.md) removed the padding.

**Fix.** The short batch is read once, and padded only if that raises.

**Cost.** Each rank reads one more batch. Reordered copies that need the padding count once per rank in the weight.

**Test.** The `full_batches` tests in tests/torch/test_member_shards.py.

**Still open.** `create_update` also reads short batches. Padding them would count samples twice in the class statistics, and dropping them could omit a class.
A refusal in `start_round` would also reject loaders that work, because the batch sizes depend on the options of `finish_round`.
