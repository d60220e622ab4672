# A partial S3 outage counted as damage

**Found by** an independent test of [the fix for bit rot](s3-bit-rot-stops-verify.md), which caused it.

**Symptom.** A SeaweedFS gateway could not reach one volume server. `restore --from-archive` ended before an intact segment, without four of five versions, and `verify` reported 16 intact files as damaged.

**Cause.** The gateway sends status 200 and no byte, exactly as it does after a failed checksum.

**Fix.** No S3 error of a metadata file counts as damage, so the restore fails with `archive_unavailable` and can be repeated.

**Cost.** A segment with real bit rot on S3 stops a restore until the operator deletes it. Another independent test showed that `verify` now replaces such a file without
reporting it (`test_verification_reports_bit_rot_of_the_metadata_on_s3`, expected to fail). The fix stays, because the old bug lost versions.

**Open.** `verify` still reports such chunks as damaged until the outage ends. Ignoring the truncation would let one rotten file stop every verification.

**Test.** `tests/archive/test_archive_reads.py::test_partial_outage_of_an_s3_server_is_no_damage`. Its case for a chunk is expected to fail.
