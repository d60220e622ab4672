# A validation set of only retired classes raised `TypeError`

**Found by.** A review of the scoring code.

**Symptom.** `start_round` and `load_version` failed with an error from NumPy.

**Cause.** The mapping removed every sample, so the counts stayed a scalar.

**Fix.** Both skip the report with a warning. The first fix raised `invalid_loader`, and an independent test of the PyTorch
client showed that a retirement then stopped a member that trains other classes.

**Test.** `test_validation_loader_of_only_retired_classes_skips_the_report` in tests/torch/test_member_stacks.py.
