# An erasure was `complete` while a node's replicas were on an unmounted volume

**Found by.** An independent test of the core under disk faults.

**Symptom.** `data/chunks` was a separate volume, and was unmounted. `member erase` reported `complete`, although the volume
still had the member's replicas. Repair also wrote replicas into the empty mount point, where the next mount hides them.

**Cause.** The chunk store treated the empty mount point like directories that were removed, and created them again.

**Fix.** On a mount point, the store writes one marker inside the volume and one beside it. If the directory is no mount point
and only the outer marker exists, writes and deletions fail, and no replica counts as certainly absent. A new volume and a
copy of the directory are accepted.

**Cost.** A few `stat` calls per write. To continue without the volume, the operator deletes `data/chunks.mounted`. For bind
mounts and `data/`, see [erasure-completes-without-the-data-volume.md](erasure-completes-without-the-data-volume.md).

**Tests.** `test_unmounted_volume_confirms_no_deletion_and_no_write` and `test_volume_can_be_replaced_copied_or_abandoned` in
tests/storage/test_chunk_store.py.
