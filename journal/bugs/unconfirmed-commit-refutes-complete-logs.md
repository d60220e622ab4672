# The mark of an unconfirmed commit refuted complete logs

**Found by.** An independent test of [the fix that compares the marks](later-mark-is-ignored.md).

**Symptom.** After an idle time, one node logged a commit that it could not confirm, and then lost its log. The restore from the two other logs was incomplete, so it suspended
all tokens and cancelled the open round.

**Cause.** A mark's age stood in for a confirmation, and the age counted from the previous commit.

**Fix.** No clock is involved any more. A mark has a `confirmed_revision`, and only that or a later epoch refutes a state. After it has written its position, a node asks as many
logs as a confirmation needs, unless a request has already done so. The rule no longer needs a federation either.

**Cost.** In each second with a commit, a node sends up to one more request to a healthy peer, and writes its mark twice. The time was not measured.
A commit that only deletes keys still does not advance the mark, because the store reports no revision for a deleted key.

**Tests.** `tests/recovery/test_diverged_sources.py::test_mark_of_an_unconfirmed_commit_refutes_nothing` and
`test_mark_is_confirmed_without_a_request_or_a_federation_and_survives_a_restart`.
