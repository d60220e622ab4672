# A balancing sampler disabled the noise of rare classes

**Found by.** An independent test of the clients and connectors.

**Symptom.** A class of one image was uploaded with the count 169, and with that image's features as its mean.

**Cause.** Recorded samples are told apart by their content, so the augmented copies of an oversampled image counted as
distinct images.

**Fix.** If a sampler draws some indices more often than others, the update's samples are read by index, as in
`create_update`. Ranks with different data sets still record them, and count the labels of their distinct indices.
`class_counts` did not help with a stream that ends within the first read, or in `create_update`: only recorded samples were
limited by it. Now it bounds the count behind each class's noise.

**Cost.** Without `targets` or `sample_labels`, `finish_round` may read such a data set once in full.

**Test.** `test_augmented_copies_from_a_balancing_sampler_count_as_one_image` in tests/torch/test_member_streams.py.
