# The record of an abandoned restore revoked valid tokens

**Found by** an independent test of the [fix that introduced it](recovery-misses-an-added-node.md).

**Symptom.** Three voters were restored from a backup, and a quorum was then forced on a fourth with newer data. When the three returned, members lost their tokens.

**Cause.** The three records had a later epoch than the recovery knew, so they counted as newer, although they came from another branch of the history.

**Still open.** Ignoring the records of other epochs fixed it, but an independent test showed that a revoked token then stayed valid after a
second forced quorum. That is worse, so the change was reverted. The guide's procedure deletes the abandoned records.

**Test.** `test_record_of_an_abandoned_restore_revokes_no_token` (xfail) in tests/cluster/test_unknown_revocation_records.py.
