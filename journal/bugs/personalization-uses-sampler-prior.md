# A personalised model had the class prior of a balanced sampler

**Found by.** An independent test.

**Symptom.** With a `WeightedRandomSampler`, personalisation gave 64.7%, and the version plus the member's prior 70.5%.

**Cause.** Every stage used the prior of the training batches, although only the fine-tuning's loss reads those batches.

**Fix.** That loss keeps [the batches' prior](fine-tuning-batch-prior.md). The held-out evaluation and the classifier's bias get the data set's, like the scores.

**Cost.** None.

**Test.** `tests/torch/test_deployed_model.py::test_personalized_model_has_the_class_prior_of_the_data_set_and_not_of_the_sampler`.
