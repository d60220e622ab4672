# A restore accepted a clock that preceded its backup

**Found by** an independent test of backup and recovery.

**Symptom.** Without a commit log, a restore on a machine whose clock was a day behind succeeded, although only
that clock bounds the used version numbers.

**Cause.** Nothing compared the clock with the backup.

**Fix.** Such a restore fails with `clock_behind`, and can be repeated. A number can still recur if an earlier restore
ran with a clock that was ahead, and neither the backup nor a log shows it: nothing then survives from which to learn
that number.

**Cost.** If the clocks that wrote the backup were ahead, the restore waits for that time.

**Test.** `tests/recovery/test_missing_logs.py`, whose `xfail` test shows the remaining case.
