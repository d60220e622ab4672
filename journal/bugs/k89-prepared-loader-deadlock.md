# K89: a loader from `accelerator.prepare` deadlocked the ranks

**Found by.** An independent test of the PyTorch connector of e9feae8.

**Symptom.** Two ranks never finished a round. The original case had stopped failing, but one with a prepared stream, a
shuffled validation loader and personalisation still hung.

**Cause.** Such a loader broadcasts its random state at the start of a pass, or each batch of a stream. Rank 0 iterates
loaders alone to score, to personalise and to create the update.

**Fix.** `Member` uses the loader inside the prepared one, which has no collective call. For a `loss_function`, its
batches are still moved to the accelerator's device; that was tested on the CPU only.

**Test.** `test_loaders_that_accelerate_prepared_block_no_rank` in tests/torch/test_member_ranks.py.
