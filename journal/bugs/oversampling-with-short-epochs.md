# Short epochs hid a balancing sampler

**Found by.** An independent test of the fixes to the PyTorch connector.

**Symptom.** With 16 draws per epoch from 6,001 images, a class of one image was uploaded with the count 79 and no
noise.

**Cause.** [Oversampling](oversampled-class-without-noise.md) was detected by repetitions within one pass of the
sampler.

**Fix.** Up to 32 passes count, unless the sampler is distributed. They load no sample.

**Test.** `test_augmented_copies_from_a_balancing_sampler_count_as_one_image` in tests/torch/test_member_streams.py.
