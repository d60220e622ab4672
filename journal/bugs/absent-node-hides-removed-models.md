# With an absent node, a restore onto older disks deleted their only models

**Found by.** A reading of the code, and then a test.

**Symptom.** Two nodes got a backup's data directories, whose models retention had removed since. The third was absent, but not in `--assume-lost`. The nodes deleted those models,
so the loss of the third left none.

**Cause.** The absent node counted as a holder of the latest model, so the restore did not [revert the removals](restore-deletes-removed-models.md).

**Fix.** It reverts them unless a node that has answered, or the archive, has the latest model. It still does not roll back past an absent node's models, so retention would
remove the restored ones again. The latest model on the disks is exempt, until it is withdrawn or two later versions are approved.

**Cost.** One more stored model after such a restore.

**Test.** `tests/recovery/test_lost_files.py::test_restore_keeps_a_removed_model_if_only_an_absent_node_can_have_later_ones`.
