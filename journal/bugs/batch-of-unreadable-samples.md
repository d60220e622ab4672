# A batch of only unreadable samples ended `finish_round`

**Found by** an independent test of the clients with common training loops.

**Symptom.** A data set returned None for an unreadable sample, and its `collate_fn` dropped those. Training worked, and `finish_round` raised `IndexError`.

**Cause.** The SDK forms its own batches, from sorted indices and without `drop_last`. A short last batch, or a run of unreadable samples, left `collate_fn` no sample.

**Fix.** `rebuild_loader` skips a batch whose samples are all None.

**Cost.** One check per batch.

**Test.** The tests with `none` in their names in tests/torch/test_short_batches.py.

**Still open.** The rule does not cover another marker, such as `(None, label)`, or a `DataLoader` subclass with its own `__iter__`.
Those, like a `collate_fn` that [requires full batches](short-batch-in-rank-comparison.md), must accept any batch.
