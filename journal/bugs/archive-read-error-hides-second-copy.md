# A read error of one archived file hid its second copy

**Found by.** An independent test.

**Symptom.** If the first file of an offloaded model gave an `OSError`, as a bad sector does, the download never read the second copy. `cluster archive verify` stopped at that file each time.

**Cause.** Every `OSError` but ENOENT counted as an outage of the whole archive.

**Fix.** A chunk's file, or the first file of a snapshot, counts as damaged if two reads fail and the identity is readable after each. A timeout remains an outage. `verify` also reports an unreadable segment, and the archiver then writes a new snapshot. In a restore, such a segment remains an error, so a transient fault truncates no metadata. A [narrower rule](throttling-reported-as-damage.md) has since replaced this one.

**Cost.** During an outage, a failed read of a chunk is followed by one read of the identity.

**Tests.** `tests/archive/test_unreadable_archive.py::test_read_errors_hide_no_second_copy_and_verify_rewrites_the_files` and `test_verify_replaces_unreadable_metadata`. They inject ELOOP, not EIO.
