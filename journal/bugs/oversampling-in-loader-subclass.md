# A `DataLoader` with its own `__iter__` hid a balancing sampler

**Found by.** An independent test of the fixes to the PyTorch connector.

**Symptom.** The augmented copies of one image counted as distinct images, so their class got no noise.

**Cause.** Such a loader was never read by index, because a plain `DataLoader` would skip its transformations.

**Fix.** If its sampler may repeat indices, a shallow copy of the loader gets another `batch_sampler`, and keeps its
`__iter__`. A probe with one and with two batches checks that `__iter__` yields one item per batch
of that sampler. An endless `__iter__` is read for one pass.

**Cost.** Each probe loads three batches.

**Limit.** An `__iter__` that fails the probe, such as an endless one that prefetches, may change the labels, so reading the data set
without it could count other classes. `start_round` refuses it without `class_counts`.

**Test.** `test_augmented_copies_from_a_balancing_sampler_count_as_one_image` in tests/torch/test_member_streams.py.
