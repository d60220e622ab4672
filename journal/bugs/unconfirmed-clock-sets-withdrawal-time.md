# A withdrawal with an unconfirmed clock kept `version_withdrawn` firing

**Found by.** An independent test of the fix for [review times](unconfirmed-clock-sets-review-time.md).

**Symptom.** A node started alone with its clock 1 hour ahead, and the operator withdrew a version there. The alert still fired
after two later merges.

**Cause.** The withdrawal stored the node's own time, and the alert fires until a merge has a later `published_at`.

**Fix.** With an unconfirmed clock, a withdrawal stores the lease's time, but at least 1 ms more than the latest version's `published_at`.

**Cost.** Such a `status_time` is early by up to the outage's duration; the audit entry keeps the node's own time. Each change of a
version's status by the operator reads the lease.

**Test.** `test_node_that_starts_alone_stores_no_approval_time` in `tests/node/test_coordinator_faults.py`.
