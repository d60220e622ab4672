# A tombstone in a history page evaded a backup's hold

**Found by.** A reading of the code.

**Symptom.** During a backup, retention removed a model, and its tombstone moved to a page. The deletion of another federation, in a cluster that had once been restored, then deleted a replica of it. `finish-backup` also missed such a deletion after an earlier hold had expired.

**Cause.** An object without a record or a tombstone is an orphan, and orphans were deleted without a check of the holds. The check of an expired hold read only the store's tombstones.

**Fix.** A node writes an orphan's tombstone and applies it like any other, so one function deletes replicas. After an expired hold, `finish-backup` takes a move of tombstones for a deletion.

**Cost.** An orphan stays until a running backup ends. After an abandoned backup to the same path, a move of older tombstones also fails the next one.

**Test.** `tests/end_to_end/test_history_pages.py::test_orphan_deletion_keeps_held_objects_whose_tombstones_are_in_a_page`, and `tests/storage/test_collection.py::test_backup_whose_hold_expired_fails_after_the_tombstone_has_moved_to_a_page`.
