# `download --wait` hid a rejection

**Found by** an independent test of the commands.

**Symptom.** The command exited 0 with the old model if the upload was rejected before it started.

**Cause.** `wait_for_pending_version` looked for a rejection only after it had seen the upload as accepted.

**Fix.** It also checks the round's rejections, the latest manifest's, and the last kept receipt. The status has
`had_receipt`, so that a refused update, such as one with an old base, does not block the download of a new base.

**Cost.** The call repeats the rejection until the member uploads again or a later round has a version.

**Test.** `tests/client/test_waits.py`.
