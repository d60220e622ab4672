# A restore revived an expired operator

**Found by.** A reading of the code.

**Symptom.** An admin's lifetime was shortened after a backup, and ended. After the restore, the commit logs ended the suspension, and the token was active again.

**Cause.** A log repeated removals and the second-admin rule, but no expiry.

**Fix.** During the suspension, a log that is later than the restored state gives each token the earlier of the two expiry times.

**Cost.** A lifetime that was extended since the backup stays lost, as before.

**Test.** `tests/recovery/test_removed_operators.py::test_late_log_repeats_a_shortened_lifetime`.
