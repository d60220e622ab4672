# Personalisation fitted held-out samples that had another padding

**Found by.** An independent test of [the fix for augmentations](augmented-held-out-samples.md).

**Symptom.** Without a `validation_loader`, personalisation lowered the accuracy from 70% to between 55% and 58% if the loader
padded each batch to its longest sample, or if its workers augmented with a generator of the data set.

**Cause.** The two reads that detect varying inputs had the same order, and thus the same padding and random numbers.

**Fix.** A loader with indices is read once in its sampler's order, and once shuffled.

**Cost.** One more read of at most 2,048 samples.

**Test.** `test_held_out_samples_with_another_padding_are_not_fitted` in tests/torch/test_personalization.py.
