# `load_version` failed on a machine without training samples

**Found by.** An independent test of the PyTorch client.

**Symptom.** With an empty loader it raised `invalid_loader` when it compared a refitted classifier, or when it had a
`validation_loader` but no `class_counts`.

**Cause.** The comparison and the prior of the adjusted score both read the training loader.

**Fix.** Without samples there is no comparison, and the version loads as the cluster selects it. Without counts, the report has no prior.

**Test.** `test_load_version_needs_neither_training_samples_nor_counts` in tests/torch/test_member_stacks.py.
