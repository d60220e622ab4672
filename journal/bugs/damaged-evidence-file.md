# One damaged file defeated every `evidence export`

**Found by.** An independent test of the client.

**Symptom.** A truncated manifest file failed the export. After a flipped bit the export succeeded, but did not verify.

**Cause.** A fetched statement was discarded if its file existed, and the export did not verify the files.

**Fix.** A fetched statement replaces a file that does not verify. The export omits any other such file, and names it in a warning.

**Cost.** The export verifies each stored manifest twice, and each receipt once.

**Test.** `test_export_replaces_a_damaged_manifest_and_omits_a_damaged_receipt` in tests/end_to_end/test_evidence.py.
