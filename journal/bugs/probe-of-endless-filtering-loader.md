# `start_round` hung on an endless loader that skips short batches

**Found by** an independent test of recent fixes, with a `DataLoader` subclass and a `WeightedRandomSampler`.

**Cause.** The probe of `__iter__` supplies a batch of one sample. The loader skipped it and restarted the sampler indefinitely.

**Fix.** The probe fails after 16 batches, so the loader is not read by index. It later [stopped raising](endless-indexed-loader.md) for that.

**Cost.** If such a loader oversamples, it needs `class_counts`, like any other that fails the probe.

**Test.** `test_probe_of_an_endless_loader_that_skips_single_samples_terminates` in tests/torch/test_member_streams.py.
