# A new training configuration stopped members for good

**Found by.** An independent test.

**Symptom.** A restarted program built its loader for the new revision, but continued a round of the old one. After a new
normalisation, every member got `input_scale_mismatch`.

**Cause.** `get_training_config` ignored the unfinished round. The expected scale was that of a version which an earlier
revision had trained.

**Fix.** The call returns the unfinished round's revision. The scale is compared only if the base's round began after the
revision's first.

**Cost.** For two rounds after a change, only the merge detects a wrong scale.

**Tests.** `test_restarted_program_gets_the_configuration_of_its_unfinished_round` in tests/torch/test_member_lifecycle.py;
`test_published_normalization_replaces_the_expected_scale` in tests/torch/test_input_scale.py.
