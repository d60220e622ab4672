# Outputs replaced credentials and inputs

**Found by** an independent test of the commands.

**Symptom.** `federation create` replaced another cluster's credentials of equal names, `--output` replaced a
credentials file, and `merge` its base model.

**Cause.** Credentials were compared only by their names, and each command had its own check of an output, or none.

**Fix.** `formats/output_paths.py` checks every output of the commands and the SDK, `cluster backup` included. A
member's file is replaced only if it has the cluster's CA. After a change of CA, it must have the federation's id, or,
if an earlier release wrote it, one of the cluster's endpoints.

**Cost.** A merge can no longer update its base in place. A write first reads up to 64 KiB of the file that it replaces.

**Test.** `tests/cli/test_local_files.py`.
