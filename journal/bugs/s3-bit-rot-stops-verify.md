# Bit rot on an S3 server stopped every `verify`

**Found by** an independent test of [the fix for throttling](throttling-reported-as-damage.md), which caused it.

**Symptom.** After 32 bytes of an offloaded input changed in SeaweedFS's volume file, each `verify` failed with `archive_unavailable`. Damaged models stayed unrepaired, and no alert fired.

**Cause.** The server sends status 200, and closes the connection when its checksum fails. No S3 error counted as damage.

**Fix.** The S3 backend raises `EIO` for a truncated body. Two file errors count as damage only if they are equal, including the offset, and the identity is readable after each.
Error statuses, resets and timeouts still do not count.

**Cost.** A truncated response causes one more read of the file, and up to two of the identity. A proxy that always truncates a file at the same offset looks like damage.

**Test.** `tests/archive/test_archive_reads.py::test_s3_body_that_is_truncated_at_a_constant_offset_is_damage`.

**Open.** A permanent error status of a file without another copy still stops `verify`, because it looks like throttling. To continue, a page needs a field for unread files,
and earlier clients would ignore that field and report success.
