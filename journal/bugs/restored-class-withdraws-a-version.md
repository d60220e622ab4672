# Restoring a retired class withdrew a good version

**Found by.** An independent test of the PyTorch client.

**Symptom.** After `catalog retire`, one round and `catalog add` of the same classes, the reports withdrew that round's
version, although it was as accurate as the reference on its active classes. The next round's uploads got `round_cancelled`.

**Cause.** `Member` ignored only the classes that the current catalog retires. The version scored 0 on the restored
classes, and the reference from before the retirement did not.

**Fix.** All scores of a report also ignore the retired classes of the reviewed version's spec. If that excludes further
classes, the `metric` gets a suffix: otherwise the cluster would treat this report and a later one on all classes as
comparable, because both arrive under the same catalog.

**Cost.** One more request for a spec if the catalog changed after the version. A member whose validation set has only
such classes sends no report on that version.

**Tests.** `test_report_ignores_a_restored_class_that_the_version_retired` and
`test_version_that_retired_all_active_classes_gets_no_report` in tests/torch/test_member_stacks.py.
