# An unreadable segment hid a later archive

**Found by.** An independent test.

**Symptom.** All machines returned from images, and the archive's last segment gave a read error. The restore was complete, a revoked token worked, and a version number recurred.
`restore --from-archive` failed at the same segment.

**Cause.** `has_later_archive` took the read error for an outage, although it had listed a later segment.

**Fix.** A listed segment that the state does not continue refutes that state, unless a successful read shows the same content. Segments and revocation files now follow the
[same rule for damage](throttling-reported-as-damage.md) as chunks, so a bad sector ends the restored state, and `archive_problem` names the file.

**Cost.** If reads fail and the logs lack only the lease renewals before the last segment, the restore is incomplete although nothing is lost. A failed listing still refutes nothing.

**Tests.** `tests/archive/test_archive_reads.py::test_later_segments_refute_a_state_also_if_they_are_unreadable`, `test_later_segments_refute_a_state_also_if_all_reads_fail`
and `test_unreadable_segment_ends_the_metadata_unless_the_archive_is_unreadable`.
