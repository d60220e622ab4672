"""Reading verified chunks: from the local disk, else from another node, with hedging and a cache."""

import asyncio
import random
import time
from collections.abc import AsyncIterator, Coroutine
from contextlib import suppress
from functools import partial
from typing import TypeVar

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError, InvalidInputError, UnavailableError
from fedmerge.formats.byte_ranges import join_parts
from fedmerge.membership.view import Membership
from fedmerge.metadata.store import MetadataStore
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.archived_chunks import ArchiveSource, list_live_holders
from fedmerge.storage.batch_fetcher import BatchFetcher
from fedmerge.storage.cache import SizeBoundedCache
from fedmerge.storage.composition import list_chunk_parts
from fedmerge.storage.hedging import HedgeDelay
from fedmerge.storage.object_index import read_entry
from fedmerge.storage.records import ChunkHeader, StoredObject
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.replica_file import MIN_MAPPED_BYTES, ChunkFile, verify_payload
from fedmerge.storage.settings import StorageSettings
from fedmerge.storage.streams import PIECE_BYTES, StreamScheduler

_CACHE_LIFETIME_SECONDS = 120.0
# A merge starts many fetches at once on full links, before any duration is known. Hedges would double them.
_MIN_MERGE_BYTES_PER_SECOND = 4e6
_ASSEMBLY_CONCURRENCY = 4  # Each holds a few chunks in memory.

_Source = TypeVar("_Source", ChunkFile, memoryview)


class ChunkReader:
    def __init__(
        self,
        store: MetadataStore,
        access: ReplicaAccess,
        membership: Membership,
        archive: ArchiveSource,
        settings: StorageSettings,
    ) -> None:
        self._store = store
        self._archive = archive
        self._access = access
        self._membership = membership
        self._cache = SizeBoundedCache[tuple[str, int], memoryview](
            settings.cache_bytes, _CACHE_LIFETIME_SECONDS, len
        )
        self._budget = MemoryBudget(settings.fetch_buffer_bytes, None, shared_fraction=1.0)
        self._streams = StreamScheduler(settings.stall_timeout_seconds)
        self._batches = BatchFetcher(access)
        self._hedge_delay = HedgeDelay(settings.min_read_hedge_seconds)
        self._local_hedge_seconds = settings.local_read_hedge_seconds
        self._assembly_slots = asyncio.Semaphore(_ASSEMBLY_CONCURRENCY)

    async def close(self) -> None:
        await self._cache.close()
        await self._batches.close()

    async def open_chunk(self, stored_object: StoredObject, index: int) -> memoryview:
        self._access.record_activity()
        load = partial(self._load_chunk, stored_object, index)
        return await self._cache.get_or_load((stored_object.object_id, index), load)

    async def open_background_chunk(self, stored_object: StoredObject, index: int) -> memoryview:
        """Like ``open_chunk``, but it fills no cache, and does not count as the node's activity."""
        return (await self._load_chunk(stored_object, index))[0]

    async def open_uncached_chunk(
        self, stored_object: StoredObject, index: int, must_verify: bool
    ) -> ChunkFile | memoryview:
        self._access.record_activity()
        if stored_object.sources:
            return await self._assemble_chunk(stored_object, index)
        chunk = stored_object.chunks[index]
        if chunk.size < MIN_MAPPED_BYTES:
            return await self._read_small_chunk(stored_object, index)
        local_read = self._access.open_local_file(stored_object.object_id, index, chunk.digest, must_verify)
        min_hedge_seconds = chunk.size / _MIN_MERGE_BYTES_PER_SECOND
        return (await self._hedge_local_read(local_read, stored_object, index, min_hedge_seconds))[0]

    async def iterate_range(
        self, stored_object: StoredObject, start: int, stop: int
    ) -> AsyncIterator[memoryview]:
        offset = 0
        for index, chunk in enumerate(stored_object.chunks):
            position, end = max(start - offset, 0), min(stop - offset, chunk.size)
            is_local = not stored_object.sources
            while position < end:
                part, payload = slice(position, min(position + MIN_MAPPED_BYTES, end)), None
                self._access.record_activity()
                if is_local and (stored_object.object_id, index) not in self._cache:
                    with suppress(FedmergeError, TimeoutError):
                        async with asyncio.timeout(self._local_hedge_seconds):
                            payload = await self._read_local_part(stored_object, index, part)
                    is_local = payload is not None
                payload = payload or await self._copy_cached_part(stored_object, index, part)
                position += len(payload)
                if len(payload) >= PIECE_BYTES:
                    await self._streams.wait_for_turn()
                yield payload
            offset += chunk.size

    async def _copy_cached_part(self, stored_object: StoredObject, index: int, part: slice) -> memoryview:
        """A copy, or each slow downloader would keep an evicted chunk in memory."""

        async def load_chunk() -> tuple[memoryview, bool]:
            return (await self._load_chunk(stored_object, index))[0], True

        payload = await self._cache.get_or_load((stored_object.object_id, index), load_chunk)
        return memoryview(payload[part][:PIECE_BYTES].tobytes())

    async def _read_local_part(
        self, stored_object: StoredObject, index: int, part: slice
    ) -> memoryview | None:
        replica = await self._access.open_local_replica(stored_object.object_id, index, part)
        return replica.payload if replica.header.chunk.digest == stored_object.chunks[index].digest else None

    async def _read_small_chunk(self, stored_object: StoredObject, index: int) -> memoryview:
        names = filter(self._membership.is_live, stored_object.replicas[index])
        nodes = filter(None, map(self._membership.get_node, names))
        holders = [
            node
            for node in nodes
            if self._access.is_local(node) or not self._membership.is_link_slow(node.name)
        ]
        if holders and not any(map(self._access.is_local, holders)):
            header = ChunkHeader(
                object_id=stored_object.object_id, index=index, chunk=stored_object.chunks[index]
            )
            if payload := await self._batches.fetch_chunk(random.choice(holders), header):
                return payload
        return (await self._load_chunk(stored_object, index))[0]

    async def _load_chunk(self, stored_object: StoredObject, index: int) -> tuple[memoryview, bool]:
        """Return the chunk and whether to cache it. The page cache already holds a local one."""
        if stored_object.sources:
            return await self._assemble_chunk(stored_object, index), True
        local_read = self._read_local_part(stored_object, index, slice(None))
        return await self._hedge_local_read(local_read, stored_object, index)

    async def _hedge_local_read(
        self,
        local_read: Coroutine[None, None, _Source | None],
        stored_object: StoredObject,
        index: int,
        min_hedge_seconds: float = 0.0,
    ) -> tuple[_Source | memoryview, bool]:
        """Return the chunk and whether it was fetched, which starts once ``local_read`` fails or is slow."""
        local = asyncio.create_task(local_read)
        tasks: list[asyncio.Task[object]] = [local]

        async def get_local_result() -> _Source | None:
            with suppress(FedmergeError):
                return await local
            return None

        try:
            await asyncio.wait(tasks, timeout=max(min_hedge_seconds, self._local_hedge_seconds))
            if local.done() and (source := await get_local_result()) is not None:
                return source, False
            fetch = asyncio.create_task(self.fetch_remote_chunk(stored_object, index, min_hedge_seconds))
            tasks.append(fetch)
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            if (not fetch.done() or fetch.exception()) and (source := await get_local_result()) is not None:
                return source, False
            return await fetch, True
        finally:
            await cancel_tasks(tasks)

    async def _assemble_chunk(self, composed: StoredObject, index: int) -> memoryview:
        parts = list_chunk_parts(composed, index)
        keys = list({(source_index, chunk_index) for source_index, chunk_index, _ in parts})

        def join_payloads(payloads: dict[tuple[int, int], memoryview]) -> memoryview:
            pieces = [payloads[source_index, chunk_index][part] for source_index, chunk_index, part in parts]
            payload = join_parts(pieces).toreadonly()
            try:
                verify_payload(payload, composed.chunks[index], f"Chunk {index} of {composed.object_id}")
            except InvalidInputError as error:
                raise UnavailableError("chunk_unavailable", error.message) from None
            return payload

        async with self._assembly_slots:
            sources = await asyncio.gather(*(self.open_chunk(composed.sources[s], i) for s, i in keys))
            return await self._access.run_in_thread(join_payloads, dict(zip(keys, sources, strict=True)))

    async def fetch_remote_chunk(
        self, stored_object: StoredObject, index: int, min_hedge_seconds: float = 0.0
    ) -> memoryview:
        try:
            if not stored_object.is_offloaded:
                size = stored_object.chunks[index].size
                async with self._budget.reserve_bytes(stored_object.object_id, size):
                    return await self._fetch_chunk(stored_object, index, min_hedge_seconds)
        except UnavailableError:
            if not stored_object.archive_id or list_live_holders(self._membership, stored_object, index):
                with suppress(FedmergeError):  # The object can have been offloaded since the caller's read.
                    stored_object = (await read_entry(self._store, stored_object.object_id)).stored_object
            if not stored_object.archive_id or list_live_holders(self._membership, stored_object, index):
                raise
        # Outside the budget, which an archive that hangs would exhaust. The source has its own.
        return await self._archive.fetch_chunk(stored_object, index)

    async def _fetch_chunk(
        self, stored_object: StoredObject, index: int, min_hedge_seconds: float
    ) -> memoryview:
        """Try the recorded holders, then all other nodes: the caller's record may predate a repair."""
        holders = stored_object.replicas[index]
        nodes = [node for node in self._membership.list_nodes() if node.is_member]
        sources = sorted(
            (
                node
                for node in nodes
                if not self._access.is_local(node)
                and (node.name in holders or self._membership.is_live(node.name))
            ),
            key=lambda node: (
                not self._membership.is_live(node.name),
                node.name not in holders,
                self._membership.is_link_slow(node.name),
                node.zone != self._membership.local_node.zone,
                random.random(),
            ),
        )
        attempts: dict[asyncio.Task[memoryview], float] = {}
        try:
            while sources or attempts:
                if sources:
                    fetch = self._access.fetch_chunk(
                        sources.pop(0), stored_object.object_id, index, stored_object.chunks[index]
                    )
                    attempts[asyncio.create_task(fetch)] = time.monotonic()
                done, _ = await asyncio.wait(
                    attempts,
                    timeout=max(min_hedge_seconds, self._hedge_delay.seconds),
                    return_when=asyncio.FIRST_COMPLETED,
                )
                for task in done:
                    start_time = attempts.pop(task)
                    with suppress(FedmergeError):
                        payload = task.result()
                        self._hedge_delay.record_duration(time.monotonic() - start_time)
                        return payload
        finally:
            await cancel_tasks(attempts)
        raise UnavailableError(
            "chunk_unavailable",
            f"No reachable node has an intact replica of chunk {index} of {stored_object.object_id}; "
            f"it is recorded on {', '.join(holders) or 'no node'}.",
        )
