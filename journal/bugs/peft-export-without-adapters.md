# An export of a `peft` model lacked its adapters or all weights

**Found by.** An independent test.

**Symptom.** After `merge_adapter()`, the export and the next `load_version` scored 26% instead of 97%. The export of `peft` around a
`PyTorchModelHubMixin` loaded as random weights. `fedmerge verify` passed both.

**Cause.** `load_model` replaced the merged weights, but the layers still skipped their adapters. The mixin's `from_pretrained` ignores unknown
tensors, and the published file has peft's names.

**Fix.** `load_model` unmerges each layer whose unmerged weight the file has. An update and `save_model` refuse merged, trainable adapters, which a reader would apply twice. The export
has the mixin's own file with the adapters folded in, beside the published one.

**Failed attempt.** Unmerging every layer applied a frozen backbone's adapter twice if all members had merged it: 71% instead of 92%.

**Cost.** Such an export has two model files, and a load copies each merged layer once. No file records whether its adapters are merged, so a
layer with other base weights than the file's is unmerged only if its adapter is trainable, because the SDK publishes no such adapter merged.
A frozen one stays merged, which is an open bug.

**Tests.** tests/torch/test_peft_exports.py.
