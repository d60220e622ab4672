# `load_version` required training samples

**Found by.** An independent test of the fixes to the PyTorch connector.

**Symptom.** With `loader=[]`, a `validation_loader` and either `class_counts` or `loss_function`, it raised
`invalid_loader`.

**Cause.** The [check of the validation inputs](load-version-input-check.md) read the training loader unconditionally.

**Fix.** Unless labels must be counted, the loader is read only if it is not empty and `check_inputs` is true.

**Test.** `test_load_version_reports_without_training_samples_if_the_counts_are_given` in
tests/torch/test_member_streams.py.
