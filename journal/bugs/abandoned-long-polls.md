# Abandoned long polls blocked their member

**Found by.** An independent test of monitoring and the API of e9feae8.

**Symptom.** After a member had closed 64 long polls, its requests got `too_many_requests` until their `wait` had
passed.

**Cause.** aiohttp does not cancel the handler of a closed connection.

**Fix.** A long poll also ends when its connection has closed. Cancelling all handlers would interrupt commits.

**Cost.** None.

**Test.** `test_abandoned_long_polls_do_not_count_as_in_progress` in `tests/api/test_rate_limits.py`.
