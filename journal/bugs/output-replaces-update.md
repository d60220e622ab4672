# A download replaced an update file

**Found by.** An independent test of the clients and connectors.

**Symptom.** `fedmerge download --output` with the path of an update replaced it, and the training result was lost.

**Cause.** The output check recognised only secrets and the command's own inputs.

**Fix.** It refuses a safetensors file with the metadata `sample_count`. `Update.save` still replaces one.

**Cost.** A program that uses one path for its update and its downloads must delete the update first.

**Test.** `test_only_an_update_replaces_an_update` in tests/cli/test_local_files.py.
