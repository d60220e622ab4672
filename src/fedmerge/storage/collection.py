"""Deletes replicas from a node's disk, and reports the revision through which it has done so."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from fedmerge.membership.view import Membership
from fedmerge.metadata.store import Delete, KeyUnchanged, MetadataStore
from fedmerge.storage.chunk_store import ChunkStore
from fedmerge.storage.holds import HoldExpirer, find_oldest_hold
from fedmerge.storage.object_index import (
    OBJECT_PREFIX,
    ORPHAN_DELETION_KEY,
    RECOVERY_HOLD_KEY,
    UNCOMMITTED_PREFIX,
    ObjectIndex,
    build_deletion,
)
from fedmerge.storage.volume_registry import VolumeRegistrar

ListUploadIds = Callable[[], Awaitable[set[str]]]
"""Returns at least the pending uploads. Each has a record from before its first chunk is written."""


async def delete_uncommitted_object(store: MetadataStore, marker_key: str) -> None:
    """Write the object's tombstone, unless it was committed meanwhile, and delete its marker."""
    object_id = marker_key.removeprefix(UNCOMMITTED_PREFIX)
    writes = [*build_deletion(object_id).writes, Delete(marker_key)]
    if await store.commit([KeyUnchanged(OBJECT_PREFIX + object_id, 0)], writes) is None:
        await store.commit([], [Delete(marker_key)])


class GarbageCollector:
    def __init__(
        self,
        store: MetadataStore,
        membership: Membership,
        object_index: ObjectIndex,
        chunk_store: ChunkStore,
        list_upload_ids: ListUploadIds,
        uncommitted_lifetime_seconds: float,
    ) -> None:
        self._store = store
        self._membership = membership
        self._object_index = object_index
        self._chunk_store = chunk_store
        self._list_upload_ids = list_upload_ids
        self._uncommitted_lifetime_seconds = uncommitted_lifetime_seconds
        self._uncommitted_since: dict[str, float] = {}
        self._orphan_deletion_revision = 0
        self._volumes = VolumeRegistrar(store, membership, chunk_store.directories)
        self._hold_expirer = HoldExpirer(store)

    async def collect_garbage(self) -> None:
        await self._hold_expirer.remove_expired_holds()
        await self._object_index.refresh()
        # Copied first, so each hold and each orphan deletion that precedes this revision is seen.
        index_revision = self._object_index.revision
        try:
            await self._volumes.register_volume()
        finally:  # Also without a volume, the tombstones must apply to later writes.
            hold_revision = await self._apply_tombstones()
        request = await self._store.get(ORPHAN_DELETION_KEY)
        request_revision = 0 if request is None else request.revision
        if request_revision > self._orphan_deletion_revision and await self._delete_orphans():
            self._orphan_deletion_revision = request_revision
        if request_revision <= self._orphan_deletion_revision:
            self._membership.collected_revision = int(min(index_revision, hold_revision - 1))
        await self._delete_expired_objects()

    async def _delete_orphans(self) -> bool:
        """Return whether the disk has no orphan left.

        Orphans are deleted only through tombstones, so that holds apply: an object whose tombstone has moved
        to a history page is an orphan too, and a running backup can need it.
        """
        orphan_ids = await self._find_orphans()
        if orphan_ids and await self._store.get(RECOVERY_HOLD_KEY):
            return False
        for object_id in orphan_ids:  # The tombstone deletes a replica that a restore brings back.
            await delete_uncommitted_object(self._store, UNCOMMITTED_PREFIX + object_id)
        await self._object_index.refresh()
        deleted_ids = orphan_ids | self._object_index.tombstone_revisions.keys()
        await self._apply_tombstones()
        return deleted_ids.isdisjoint(await asyncio.to_thread(self._chunk_store.list_object_ids))

    async def _apply_tombstones(self) -> float:
        """Delete the objects whose tombstones precede the oldest hold, and return that hold's revision."""
        tombstone_revisions = self._object_index.tombstone_revisions.copy()
        hold_revision = await find_oldest_hold(self._store)
        deleted_ids = {key for key, revision in tombstone_revisions.items() if revision < hold_revision}
        await asyncio.to_thread(self._chunk_store.delete_objects, deleted_ids)
        return hold_revision

    async def _find_orphans(self) -> set[str]:
        """Return the objects on the disk that no record names.

        An upload record or a marker precedes an object's first replica, and ends only together with a write
        of its object record. The reads have the same order, so they find each object that is in use.
        """
        object_ids = await asyncio.to_thread(self._chunk_store.list_object_ids)
        await self._store.get_confirmed(ORPHAN_DELETION_KEY)  # Makes the following reads current.
        object_ids -= await self._list_upload_ids()
        markers = (await self._store.list_prefix(UNCOMMITTED_PREFIX)).entries
        object_ids -= {marker.key.removeprefix(UNCOMMITTED_PREFIX) for marker in markers}
        await self._object_index.refresh()
        return self._object_index.select_unrecorded_ids(object_ids)

    async def _delete_expired_objects(self) -> None:
        """Age is measured on this node's monotonic clock, because clocks of different nodes may disagree."""
        now = time.monotonic()
        markers = (await self._store.list_prefix(UNCOMMITTED_PREFIX)).entries
        if markers and (hold := await self._store.get(RECOVERY_HOLD_KEY)):
            markers = tuple(entry for entry in markers if entry.revision > hold.revision)
        self._uncommitted_since = {
            entry.key: self._uncommitted_since.get(entry.key, now) for entry in markers
        }
        for key, since in self._uncommitted_since.items():
            if now - since >= self._uncommitted_lifetime_seconds:
                await delete_uncommitted_object(self._store, key)
