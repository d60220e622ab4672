# An approval with an unconfirmed clock disabled the limit on withdrawals

**Found by.** A review of the fix for [round times](unconfirmed-clock-sets-round-times.md).

**Symptom.** A node started alone with its clock 8 days ahead, and the members' reports approved a version there. With correct
clocks again, reports then withdrew four versions in a row. Without the wrong clock, they withdrew two.

**Cause.** The limit counts the withdrawals whose `Review.time` is at or after the reference's approval. An approval changes no round
time, so `put_federation` did not refuse it.

**Fix.** A review by reports and an operator's approval require a confirmed clock. An operator's withdrawal does not, like a
revocation: it starts no count, and members must stop deploying the version. Its `status_time` is then [the lease's](unconfirmed-clock-sets-withdrawal-time.md).

**Cost.** Such a node answers `clock_unconfirmed` (503) to an approval, and to a report once the version has enough of them. The
report is stored, and its retry on another node or the next coordinator reviews the version.

**Test.** `test_node_that_starts_alone_stores_no_approval_time` in `tests/node/test_coordinator_faults.py`.
