# A recovery published a version number twice

**Found by** an independent test of backup and recovery.

**Symptom.** A survivor whose `force-quorum` was interrupted served without skipping numbers. A second restore of one backup,
after 150 quick rollbacks, continued below a number that a member had seen.

**Cause.** Nothing recorded that the command was unfinished. The skip assumed at most one version per second since the
federation's creation, which no limit enforces for rollbacks, and which also fails if an earlier recovery's clock was ahead.

**Fix.** `force-quorum` writes a marker before it changes the log, and the node exits with `force_quorum_unfinished` until the
command has completed. Both recoveries also skip past the latest version of every revocation record, plus one per second of the
record's age, even with `--undo-revocations`.

**Cost.** None. If no record survives, the clock is still the only bound. A finer clock would exceed the 31 bits that an
update's `base_version` has.

**Tests.** `test_survivor_does_not_start_before_force_quorum_has_finished`,
`test_restore_skips_version_numbers_that_are_ahead_of_the_clock`, and the expected failure
`test_restore_without_a_record_skips_version_numbers_that_are_ahead_of_the_clock`.
