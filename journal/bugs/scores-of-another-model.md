# Scores and error rates did not describe the deployed model

**Found by.** Independent tests. The lost threshold came from a reading of the code.

**Symptom.** `compare_versions` had no row for the refitted model in production. With a balanced sampler it gave 0.41 instead of 0.78. A
baseline without a row for a new product stopped `start_round`. Bare tensors of `unknown_loader` skipped `unpack_batch`. A store's export
replaced the threshold of the same model by null.

**Cause.** Each measurement chose its own model, prior or preparation of the inputs.

**Fix.** The comparison asks the selection of `load_version`. Scores use the class mix of the data set's distinct samples. A baseline's rows
name only as many labels as it has logits. Bare tensors pass `unpack_batch` as pairs, and their scale is checked against
`validation_loader`. An export without a measurement keeps a threshold of the same model file.

**Cost.** While no version is approved, `compare_versions` makes two more passes. An oversampled data set that does not expose its labels is
sampled twice. Personalisation was [fixed later](personalization-uses-sampler-prior.md).

**Tests.** `test_comparison_has_the_deployed_model_and_no_removed_version`,
`test_scores_have_the_class_prior_of_the_data_set_and_not_of_the_sampler` and
`test_threshold_is_measured_on_prepared_inputs_and_stays_with_its_model` in tests/torch/test_deployed_model.py.
`test_labels_that_are_newer_than_the_baseline_count_as_its_errors` in tests/torch/test_member_baseline.py.
