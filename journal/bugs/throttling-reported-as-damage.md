# Throttling was reported as damage

**Found by.** An independent test of [the fix for read errors](archive-read-error-hides-second-copy.md).

**Symptom.** An S3 server answered reads below `objects/` with 503. `verify` reported `archive_corrupt`, and recalled every offloaded object.

**Cause.** Any repeated error counted as damage while the identity was readable.

**Fix.** Only a file system's error about one file, such as EIO, counts as damage. The remedies no longer depend on that diagnosis: a read tries the second copy after any error
but a timeout, and `verify` rewrites an unreadable file that has another source. Otherwise it fails with `archive_unavailable`, names the file, and recalls nothing.

**Cost.** A file without another copy that an S3 server never returns stops each `verify`, until the operator deletes it. A [truncated body](s3-bit-rot-stops-verify.md) has since become an exception.

**Tests.** `tests/archive/test_archive_reads.py::test_throttled_read_is_no_damage`, and `test_s3_errors_are_no_damage_and_hide_no_second_copy` with SeaweedFS behind a failing proxy.
