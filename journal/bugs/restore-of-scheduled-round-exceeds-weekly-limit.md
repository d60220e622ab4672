# A restore let one round too many accept uploads

**Found by.** An independent test of the coordinator's fixes.

**Symptom.** A backup was taken while a round was scheduled. That round accepted an upload 8 days after it opened. After
the restore, the next round accepted uploads at once, although the limit was one round per week.

**Cause.** The recovery counts the round that it cancels from the present time, but only if that round had opened.

**Fix.** The recovery first adopts the opening from the revocation record.

**Cost.** A round that had opened counts even if it had accepted no upload, which the recovery cannot know.

**Test.** `test_weekly_limit_counts_a_lost_round_that_was_scheduled_in_the_backup` in
`tests/node/test_coordinator_faults.py`. The scenario checker now also bounds the times of the receipts.
