# A validation set of only retired classes raised `TypeError`

**Found by.** A review of the scoring code.

**Symptom.** `start_round` and `load_version` failed with an error from NumPy.

**Cause.** The mapping removed every sample, so the counts stayed a scalar.

**Fix.** Both raise `invalid_loader`, as for a training loader of only retired classes.

**Test.** `test_validation_loader_of_only_retired_classes_is_refused` in tests/torch/test_member_stacks.py.
