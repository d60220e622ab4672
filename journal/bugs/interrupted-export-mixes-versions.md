# An interrupted export mixed two versions

**Found by.** A reading of the code.

**Symptom.** The new description and class names lay beside the old weights, and `from_pretrained` does not verify.

**Cause.** The files were flushed and renamed one after another.

**Fix.** All files are flushed first. The old weights are then deleted, and the new ones are renamed last. The replacement is still not
atomic: a kill between the renames leaves no weights. Two atomic designs were rejected without being built. Exchanging the directory leaves
a container's bind mount on the deleted one, and cannot carry the member's other files. Symbolic links through one switched link make the
files of an export depend on a hidden directory, which copying tools treat differently.

**Cost.** A store that opens the directory between the renames gets an error, where it could get a mixed model.

**Tests.** `test_interrupted_export_leaves_no_weights_beside_another_description`, and as `xfail`
`test_interrupted_export_leaves_a_complete_export`, in tests/torch/test_deployed_model.py.
