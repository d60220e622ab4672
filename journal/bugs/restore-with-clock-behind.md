# A restore accepted a clock that preceded its backup

**Found by** an independent test of backup and recovery.

**Symptom.** Without a commit log, a restore on a machine whose clock was a day behind succeeded, although only
that clock bounds the used version numbers.

**Cause.** Nothing compared the clock with the backup.

**Fix.** Such a restore fails with `clock_behind`, and can be repeated. A number could still recur after an earlier restore
whose clock was ahead. Only the source of a restore is certain to survive, so each restore now records its numbers there: beside the
backup, or in the archive. The nodes' disks were rejected for that, because a restore replaces them, and so was a random skip, which
lets versions go backward. With a copy of the backup that lacks the record, nothing survives from which to learn the number.

**Cost.** If the clocks that wrote the backup were ahead, the restore waits for that time.

**Test.** `tests/recovery/test_missing_logs.py` and `tests/archive/test_restore.py`.
