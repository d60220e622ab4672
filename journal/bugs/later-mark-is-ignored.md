# A restore was complete although another node's mark proved a later state

**Found by.** An independent test of the fix that added the marks.

**Symptom.** Two of three machines returned from images, and the third had lost its log. The restore reported `is_complete`, a rotated token worked again, and a version number recurred.

**Cause.** A mark was compared only with its own node's log.

**Fix.** Every node reports its mark. One that is ahead of the selected state, and over 2 s later, makes the recovery incomplete. The 2 s allow for a commit that only the lost log had, which was not confirmed.

A new test then showed a false alarm: a node that logged the last commit late had a later position with the same content, because lease renewals raise the revision. That
restore cancelled the open round. A mark now has the revision of the last written record itself (`test_mark_of_a_node_that_logged_the_last_commit_late_refutes_nothing`).

**Cost.** An unconfirmed commit after an idle time made the recovery incomplete, so a [confirmed revision](unconfirmed-commit-refutes-complete-logs.md) has replaced the 2 s.

**Test.** `tests/recovery/test_diverged_sources.py::test_mark_of_a_node_without_a_log_shows_that_the_other_logs_are_outdated`.
