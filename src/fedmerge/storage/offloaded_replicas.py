"""Deletes a node's replicas of offloaded objects, each only after a recent read of its archived file."""

import asyncio
import logging
import math
import time
from collections.abc import Collection, Mapping
from contextlib import suppress
from typing import NamedTuple

from fedmerge.archive.records import ARCHIVE_KEY
from fedmerge.concurrency import run_for_each
from fedmerge.errors import NotFoundError, UnavailableError
from fedmerge.metadata.store import KeyUnchanged, MetadataStore
from fedmerge.storage.archived_chunks import ArchiveSource
from fedmerge.storage.chunk_store import ChunkStore
from fedmerge.storage.holds import find_oldest_hold
from fedmerge.storage.object_index import (
    OBJECT_PREFIX,
    ObjectIndex,
    OffloadedEntry,
    change_object,
    read_entry,
)

logger = logging.getLogger(__name__)

_MAX_VERIFICATION_AGE_SECONDS = 60.0
_MAX_RETRY_DELAY_SECONDS = 600.0
_READ_CONCURRENCY = 4


class _ReadFailure(NamedTuple):
    """Monotonic times of the first and the last failed read of one chunk."""

    first_time: float
    last_time: float

    def is_retry_due(self, now: float) -> bool:
        return now - self.last_time >= min(self.last_time - self.first_time, _MAX_RETRY_DELAY_SECONDS)


class OffloadedReplicaReleaser:
    """The coordinator reads an object's files just before it offloads the object.

    That read counts only in the pass that sees the record change. After a restore, a restart, a hold or an
    outage it can have any age, so this node reads the files of its own replicas again.
    """

    def __init__(
        self,
        store: MetadataStore,
        object_index: ObjectIndex,
        chunk_store: ChunkStore,
        archive_source: ArchiveSource,
    ) -> None:
        self._store = store
        self._object_index = object_index
        self._chunk_store = chunk_store
        self._archive_source = archive_source
        self._pass_time = -math.inf
        self._resident_ids: set[str] = set()  # The objects that were not offloaded at ``_pass_time``.
        self._failures: dict[tuple[str, int], _ReadFailure] = {}

    async def release_replicas(self) -> None:
        """Unlike a deletion, this allows the writes that follow a recall, which changes the record."""
        if not self._object_index.offloaded and await self._archive_source.find_archive_id() is None:
            return
        previous_time, previous_ids, start_time = self._pass_time, self._resident_ids, time.monotonic()
        await self._object_index.refresh()
        offloaded, resident_ids = self._object_index.offloaded.copy(), set(self._object_index.entries)
        hold_revision = await find_oldest_hold(self._store)
        self._pass_time, self._resident_ids = start_time, resident_ids if math.isinf(hold_revision) else set()
        stored_indices = await self._select_replicas(offloaded, hold_revision) if offloaded else {}
        chunk_counts = {object_id: offloaded[object_id].chunk_count for object_id in stored_indices}
        present_ids = await self._archive_source.select_present_objects(chunk_counts)
        is_recent = time.monotonic() - previous_time <= _MAX_VERIFICATION_AGE_SECONDS
        verified_ids = present_ids & previous_ids if is_recent else set()
        for object_id in verified_ids:
            await self._delete_replicas(object_id, stored_indices[object_id], offloaded[object_id])

        async def verify_and_delete(chunk_key: tuple[str, int]) -> None:
            object_id, index = chunk_key
            if await self._verify_chunk(object_id, index):
                await self._delete_replicas(object_id, [index], offloaded[object_id])

        self._failures = {key: item for key, item in self._failures.items() if key[0] in stored_indices}
        chunk_keys = [(key, index) for key in present_ids - verified_ids for index in stored_indices[key]]
        await run_for_each(verify_and_delete, chunk_keys, _READ_CONCURRENCY)

    async def _select_replicas(
        self, offloaded: Mapping[str, OffloadedEntry], hold_revision: float
    ) -> dict[str, Collection[int]]:
        """Return the indices of the replicas that no hold covers, by object id.

        Only the configured archive replaces replicas, so the objects of an abandoned one are recalled.
        """
        archive_entry = await self._store.get(ARCHIVE_KEY.path)
        archive = ARCHIVE_KEY.decode_record(archive_entry.value) if archive_entry else None
        if archive and archive.is_paused:
            return {}  # A recovery can have lost a recall, after which the nodes have the only copies.
        stored_indices = await asyncio.to_thread(self._chunk_store.list_chunk_indices)
        selected: dict[str, Collection[int]] = {}
        for object_id in stored_indices.keys() & offloaded.keys():
            if archive is None or archive.archive_id != offloaded[object_id].archive_id:
                guard = KeyUnchanged(ARCHIVE_KEY.path, archive_entry.revision if archive_entry else 0)
                with suppress(NotFoundError):  # The operator has given up the chunks that repair cannot find.
                    await change_object(
                        self._store, object_id, [guard], is_offloaded=False, is_declared_lost=True
                    )
            elif offloaded[object_id].revision < hold_revision:
                selected[object_id] = stored_indices[object_id]
        return selected

    async def _verify_chunk(self, object_id: str, index: int) -> bool:
        """Return whether a file of the chunk is intact. The delay between failed reads doubles."""
        failure = self._failures.get((object_id, index))
        if failure and not failure.is_retry_due(time.monotonic()):
            return False
        try:
            stored_object = (await read_entry(self._store, object_id)).stored_object
            await self._archive_source.fetch_chunk(stored_object, index)
        except NotFoundError:  # The object was deleted.
            return False
        except UnavailableError as error:
            if failure is None:
                logger.warning(
                    "Keeping the replica %s.%d, because its archived file was not readable. Run `fedmerge "
                    "cluster archive verify`. Cause: %s",
                    object_id,
                    index,
                    error.__cause__ or error,
                )
            now = time.monotonic()
            self._failures[object_id, index] = _ReadFailure(failure.first_time if failure else now, now)
            return False
        return True

    async def _delete_replicas(self, object_id: str, indices: Collection[int], entry: OffloadedEntry) -> None:
        self._chunk_store.start_release(object_id, indices)
        try:
            current = await self._store.get_confirmed(OBJECT_PREFIX + object_id)
            if current and current.revision == entry.revision:
                await asyncio.to_thread(self._chunk_store.finish_release, object_id, indices)
        finally:
            self._chunk_store.cancel_release(object_id, indices)
