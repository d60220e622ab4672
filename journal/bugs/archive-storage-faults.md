# Ordinary faults of the archive's storage stopped it, or went unnoticed

**Found by** independent tests; the segment and the snapshot by a reading of the code.

| Symptom | Cause | Fix | Cost |
| --- | --- | --- | --- |
| A `complete` deletion stayed readable in a bucket that has or had versioning | A deletion only added a marker | An erasure deletes the old versions | It lists all versions of such a bucket, and needs two more permissions |
| One undeletable entry stopped all copying, and foreign entries were deleted | Deletions preceded the copies in one step, and took any name | Their errors are raised after the copies; only object ids are listed | A failed deletion is repeated after 5 s |
| A million chunks could not be restored | One timeout covered the listing | It applies to each page. Timestamps are no longer parsed: a page takes 35 to 40 ms of CPU instead of 115 to 148 | None |
| With listings that lag, an idle cluster wrote a snapshot every second | The listing had to equal the chain | An unlisted segment is read, and a superseded one is deleted again | A read for each unlisted segment |
| A missing middle segment ended a restore without a message | Only the chain was read | `archive_problem` and `verify` name it, and `configure` keeps the later segments | None |
| One damaged snapshot made the archive useless | It had one file | It has two | Each snapshot is written twice |

**Tests.** `tests/archive/test_succession.py`, `test_log_shipping.py` and `test_segments.py`.
