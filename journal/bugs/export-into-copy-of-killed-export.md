# Exports into a copy of a killed export failed

**Found by.** An independent test.

**Symptom.** Each export into a `shutil.copytree` of a killed export's directory raised `IsADirectoryError`.

**Cause.** The cleanup unlinked `current` and `next` in the staging directory, but a copy that follows links has directories there.

**Fix.** It unlinks them only if they are links. Directories are deleted with the staging directory.

**Cost.** None.

**Test.** `tests/client/test_file_switch.py::test_export_replaces_a_copy_of_a_killed_export`.
