# An archive whose storage was reverted was reported complete

**Found by** an independent test.

**Symptom.** An earlier copy replaced the archive's directory. `archive status` had a current `complete_until` and no error, but a restore lacked the files of two versions.
A move to an older copy also wrote its snapshot before the missing chunks.

**Cause.** The log shipper answered a missing segment with a snapshot, for which the objects' records said what the archive had. Those were compared with a listing only every 10 minutes,
and an archiver's first listing followed its first snapshot.

**Fix.** If a file of the chain is missing and no later snapshot supersedes it, the archiver deletes its progress record and restarts, as after a move. That cancels the running copies,
resets `complete_until` and `erased_revision`, and lists every chunk. Each archiver lists the objects before it reads its first snapshot, which then waits for the absent ones.
If that listing fails, the snapshot is written without it, and `complete_until` does not advance.

**Cost.** One more listing of `log/` per snapshot. An archiver's first snapshot, and the revocations in it, wait for the listing of the objects. A lost segment causes a listing of all chunks,
and `archive_lagging` can fire until it has ended. Storage that loses chunks but no segment is still noticed only by the periodic listing or by `verify`.

**Tests.** `tests/archive/test_outdated_storage.py::test_objects_are_copied_again_after_the_storage_is_reverted` and
`tests/archive/test_outdated_storage.py::test_move_to_an_outdated_copy_writes_the_missing_chunks_before_the_snapshot`.
