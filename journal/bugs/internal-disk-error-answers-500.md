# A voter with an unreadable revocation list answered 500

**Found by.** An independent test of the operator's tools.

**Symptom.** Every request to the voter's admission port got status 500.

**Cause.** Only the public API converted disk errors.

**Fix.** Both internal servers use the same conversion, and answer 503 `disk_error`. So does the admission port after any failed read
of the list. It still serves no request then, because it cannot check the caller's certificate.

**Test.** tests/node/test_disk_errors.py.

**Cost.** None.
