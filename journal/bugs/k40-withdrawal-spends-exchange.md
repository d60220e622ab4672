# A withdrawal spent an exchange on an empty round

**Found by.** Earlier trials and the project's records.

**Symptom.** After a withdrawal, the week had one exchange fewer.

**Cause.** The round that the withdrawal cancelled counted because it had opened.

**Fix.** A round without an accepted upload does not count, and a withdrawal keeps it open.

**Cost.** A rollback's manifest can have the same `round` as the version before it.

**Test.** `test_rounds_without_an_upload_do_not_count_toward_the_weekly_limit` in `tests/api/test_version_status.py`.
