# The record of an abandoned restore revoked valid tokens

**Found by** an independent test of the [fix that introduced it](recovery-misses-an-added-node.md), before a release had the bug.

**Symptom.** Three voters were restored from a backup, and a quorum was then forced on a fourth with newer data. When the three returned, members lost their tokens.

**Cause.** The three records had a later epoch than the recovery knew, so they counted as newer, although they came from another branch of the history.

**Fix.** Only a record of the epoch that the recovery knew revokes tokens.

**Cost.** A revocation on the abandoned branch is not repeated.

**Test.** `test_record_of_an_abandoned_restore_revokes_no_token` in tests/cluster/test_unknown_revocation_records.py.
