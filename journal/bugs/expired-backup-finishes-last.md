# `finish-backup` confirmed an expired backup that finished last

**Found by.** An independent test of the storage fixes.

**Symptom.** A backup's hold expired, and a prune deleted its chunks. A second backup with the same path finished first
and was refused. The first one was then confirmed.

**Cause.** A failing call removed the oldest start record, as if it belonged to the caller.

**Fix.** Each call removes the newest start record, so all overlapping backups with one path answer for the oldest. A
release of third replicas that is already running now also stops when a backup starts.

**Cost.** The second backup is refused although it is complete, and must be repeated.

**Test.** `test_hold_of_a_later_backup_does_not_confirm_an_expired_one` in `tests/cluster/test_overlapping_backups.py`,
and `test_backup_that_starts_during_a_release_stops_it` in `tests/storage/test_disk_space.py`.
