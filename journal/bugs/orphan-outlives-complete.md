# An erasure after a restore was complete one pass too early

**Found by** an intermittent failure of `test_deletion_after_a_restore_includes_the_objects_whose_records_were_lost`.

**Symptom.** `member erase` reported `complete` while one of two nodes still had the objects whose records were lost.

**Cause.** A node applied the tombstones, and then searched for orphans. If a peer wrote an orphan's tombstone between the two
steps, neither deleted it, and the node confirmed the deletion.

**Fix.** The node applies the tombstones again after the search. By the code, a backup that starts before the peer's
tombstone still holds the object until `finish-backup`; that was not reproduced.

**Test.** `test_orphan_whose_tombstone_a_peer_writes_meanwhile_is_deleted_in_the_same_pass`.
