# Five rounds accepted uploads in one week

**Found by.** An independent test of rounds under faults.

**Symptom.** If a round had been open for over 7 days, it and four more accepted uploads within a minute.

**Cause.** The limit counted a round at its opening.

**Fix.** An ended round counts from its last accepted upload, or from the recovery that cancelled it. A restore does not
count both times of one round.

**Cost.** With a limit of 4, a round opens 7 days and 2 hours after the last upload of the fourth round before it, not
after that round's opening. Rounds that ended before the upgrade still count from their opening.

**Test.** `test_weekly_limit_counts_a_round_from_its_last_upload` in `tests/node/test_coordinator_faults.py`. Also
`test_weekly_limit_counts_the_round_of_the_backup_once` in `tests/cluster/test_revocations.py`.
