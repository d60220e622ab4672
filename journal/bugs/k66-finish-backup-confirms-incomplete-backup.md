# `finish-backup` confirmed a backup that lacked chunks

**Found by.** An independent test of backup and restore.

**Symptom.** A prune lay between two overlapping backups with one path, or inside a backup of nodes that ran 0.1.0.
`finish-backup` succeeded, and the restored version did not replay.

**Cause.** The second backup replaced the first one's hold. Release 0.1.0 ignores holds, and `finish-backup` checked
only that the key existed.

**Fix.** Each backup has its own hold, and a start record that outlives the hold. `finish-backup` cannot tell which
backup of a path it ends, so it fails if a tombstone after the oldest start was not covered by an enforced hold.
Refusing a second backup instead would still have confirmed a first one whose hold had expired.

**Cost.** An abandoned backup needs its own `finish-backup`. Until then, once its hold has expired, later backups to
that path are reported as failed if data was deleted in between, and must be repeated.

**Test.** `tests/cluster/test_overlapping_backups.py`. The original reproduction now restores with
`--undo-revocations`, because a restore otherwise repeats the prune. With that option it still fails without the fix.
