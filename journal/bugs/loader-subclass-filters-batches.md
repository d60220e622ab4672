# A `DataLoader` subclass that skips batches lost classes

**Found by.** An independent test of [reading such subclasses by index](oversampling-in-loader-subclass.md).

**Symptom.** With a sampler and a sorted data set, an `__iter__` that skips incomplete batches gave an update without the
statistics of the last class. One that skips batches of a single class made `finish_round` raise `invalid_loader`.

**Cause.** The probe used a batch of the loader's own sampler, which passes such filters. Rebuilt batches are sorted by index.

**Fix.** The probe also uses a batch of one sample. A loader that skips it is read through its own sampler.

**Cost.** Such a loader needs `class_counts` if it oversamples.

**Test.** `test_loader_subclass_that_filters_batches_gives_statistics_of_every_class` in tests/torch/test_member_streams.py.
