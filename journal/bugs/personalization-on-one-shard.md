# Personalisation fitted only the shard of rank 0

**Found by.** An independent test of the PyTorch client.

**Symptom.** With two shards of a sorted data set, the classes of rank 1 fell from 65% to 45%.

**Cause.** Rank 0 took the fitted and the held-out samples from its own loader, so no check saw the other classes. Without a
`validation_loader`, `load_version` also compared a refitted classifier on that shard alone.

**Fix.** While rank 0 selects and fits a version, the other ranks send it batches on request
(`torch/member/shared_loaders.py`). It reads one batch of each distinct shard in turn. If all ranks draw from one data set,
personalisation still reads rank 0's loader directly.

**Cost.** The interleaved shards have no indices, so each uniform sample reads them twice, like a stream. Their batches
must be picklable.

**Tests.** `test_personalization_fits_the_classes_of_every_rank`, `test_refit_is_compared_on_the_batches_of_every_rank` and
`test_shared_loaders_have_independent_passes_and_raise_on_every_rank` in tests/torch/test_member_ranks.py.
