# The fine-tuning of a personalisation had another prior than its batches

**Found by.** An independent test.

**Symptom.** With a balanced sampler on two disjoint ranks, the personalised model's mean recall was 23.7% instead of 44.8%. With one rank and
`class_counts`, its accuracy was 79.0% instead of 82.8%.

**Cause.** The fine-tuning used the prior of the training loop. With several shards, `select_shard` replaces the sampler by a permutation, so the
backbone learned the class mix that the bias then got too. `class_counts` describes the data set, and not a sampler's batches.

**Fix.** `TrainingData.get_shard_counts` returns the data set's counts if the sampler is replaced, and otherwise those of an oversampling sampler.

**Cost.** None.

**Open.** Nothing shows that a stream oversamples, and its start can be unrepresentative, so a stream's batches keep the prior of `class_counts`.

**Tests.** `tests/torch/test_member_ranks.py::test_personalization_has_the_prior_of_its_batches_with_balanced_samplers`,
`tests/torch/test_deployed_model.py::test_fine_tuning_has_the_prior_of_balanced_batches_despite_class_counts`.
