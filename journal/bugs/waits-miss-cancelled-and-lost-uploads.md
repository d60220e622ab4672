# Waits missed cancelled and lost uploads

**Found by** an independent test of the fixes to the SDK and the commands.

**Symptom.** On a machine without the receipt, `download --wait` exited 0 after the upload's round was cancelled.
`wait_for_version` raised `NotFoundError` for an upload that a restore lost. One damaged receipt failed every `download
--wait`.

**Cause.** No status or manifest named the uploads of a cancelled round, so the wait depended on reading all local
receipts. Only that wait recognised a restore, and only if a version existed.

**Fix.** A member's status has `previous_rejection`. Both waits report a lost upload as `round_cancelled`. An unreadable
receipt is skipped with a warning. A rejection is still repeated, because otherwise a retry would exit 0 with the old
model; the message now says how to get that model.

**Cost.** A member's status reads one record per round that was cancelled since the last merge. An upload that a restore
lost is unknown to the cluster, so only a holder of its receipt learns of it.

**Test.** `tests/client/test_waits.py`.
