# Reading a `DataLoader` subclass by index broke several subclasses

**Found by.** An independent test of [that change](oversampling-in-loader-subclass.md).

**Symptom.** With a sampler such as `SubsetRandomSampler`, a subclass that stops its workers in `__del__` yielded no more
samples. One that draws a fixed number of batches made `start_round` raise `RuntimeError`. One that ends each pass early
gave an update without the statistics of its last classes, and no error.

**Cause.** A shallow copy shares the loader's resources, and ran the finalizer. The probe caught only `AttributeError`, did
not check that its sampler was read, and is too short to reach a step limit.

**Fix.** A loader with a finalizer is not copied. The probe fails on any exception, and if `__iter__` ignores its sampler.
A pass that ends early is followed by one over the remaining batches.

**Cost.** A loader that fails these checks needs `class_counts` if it oversamples. If `__iter__` skips whole batches, as
many of the last ones are read again.

**Test.** The tests with `loader_subclass` in their names, in tests/torch/test_member_streams.py.
