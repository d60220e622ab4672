# One descriptor made a version impossible to export

**Found by** an independent test of replay.

**Symptom.** A descriptor with `base_version` 1 and `is_base_omitted` was merged, and `export` then failed with
`digest_mismatch`.

**Cause.** The file that the node builds from a descriptor omitted `base_version`, which the digest covers.

**Fix.** Only a `base_version` of 0 is omitted, which repairs stored versions too. `Update` derives the flag and its
digest from its present attributes.

**Cost.** None.

**Test.** `tests/end_to_end/test_unusual_documents.py`.
