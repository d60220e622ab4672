# A restore from a disabled archive crashed

**Found by.** An independent test.

**Symptom.** In about a third of the attempts, the archiver shipped the commit of `cluster archive disable`. `restore --from-archive` then raised `AssertionError`.
After `configure` with another URL, the old archive could likewise get the new one's key.

**Cause.** The archiver ended only at its next poll, and did not look at the changes that it shipped.

**Fix.** It ships no segment or snapshot in which the archive's record is absent, or has another identity or other settings. A restore from an archive that already ends without
the record builds it from the file `identity`.

**Cost.** One comparison per snapshot and per change of the record.

**Tests.** `tests/archive/test_log_shipping.py::test_commit_that_ends_the_archive_is_not_shipped` and
`tests/archive/test_archive_reads.py::test_archive_whose_last_segment_deletes_its_record_is_restored`.
