# An interrupted export mixed two versions

**Found by.** A reading of the code.

**Symptom.** The new description and class names lay beside the old weights, and `from_pretrained` does not verify.

**Cause.** The files were flushed and renamed one after another.

**Fix.** All files are flushed first. Each name then becomes a symbolic link through one link in a hidden directory, a rename switches that
link from the old files to the new ones, and each new file replaces its link (`client/file_switch.py`). The result has only regular files.
Exchanging the directory was rejected, because it leaves a container's bind mount on the deleted one. Permanent links were rejected, because
copying tools treat them differently.

An independent test then found that `open` failed during 6 of 100 repeated exports, and that `cp -rL` of a killed export failed. A file with
unchanged content now gets no link, and the staged links resolve. A link's target stays until the hidden directory is deleted. A reader that
is preempted inside `open` until then can still fail on a changed file.
A copy without the hidden directory still has dangling links, and so can a name that only one export has. The links stay, because without
them the directory itself has no weights after such a kill.

**Cost.** Five more syncs of directories. After a kill, the files stay links until the next export. Without symbolic and hard links, the old
weights are deleted first and the new ones renamed last, so a kill can leave no weights, but no mixed model.

**Tests.** tests/client/test_file_switch.py, and `test_interrupted_export_leaves_a_complete_export` and
`test_interrupted_export_leaves_no_weights_beside_another_description` in tests/torch/test_deployed_model.py.
