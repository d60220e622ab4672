"""The storage service of one node: the only entry point for the API, the coordinator and the executor."""

import asyncio
import logging
import random
import uuid
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Mapping, Sequence, Set
from contextvars import ContextVar
from functools import partial
from pathlib import Path

import numpy as np
from aiohttp import web

from fedmerge.concurrency import run_for_each
from fedmerge.errors import ConflictError, FedmergeError, NotFoundError, UnavailableError
from fedmerge.formats.byte_ranges import join_parts, read_range
from fedmerge.formats.dtypes import Array
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.metadata.store import KeyUnchanged, MetadataStore, Put
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.catalog import UNCOMMITTED_PREFIX, CatalogMirror, read_entry
from fedmerge.storage.chunk_store import (
    MIN_MAPPED_BYTES,
    ChunkFile,
    ChunkStore,
    Replica,
    describe_chunk,
    verify_payload,
)
from fedmerge.storage.collection import GarbageCollector, ListUploadIds
from fedmerge.storage.composition import compose_object, list_source_chunks
from fedmerge.storage.health import StorageHealth, compute_health
from fedmerge.storage.maintenance import Maintenance
from fedmerge.storage.placement import find_primary_node
from fedmerge.storage.reader import ChunkReader
from fedmerge.storage.records import MIN_REPLICA_COUNT, ChunkDescriptor, ChunkHeader, FileLayout, StoredObject
from fedmerge.storage.repair import Repairer
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.replication import Locations, Replicator
from fedmerge.storage.settings import StorageSettings
from fedmerge.storage.streams import ByteStream, StreamScheduler
from fedmerge.storage.upload_plan import UploadPlan
from fedmerge.storage.writer import ChunkWriter

logger = logging.getLogger(__name__)

_CHUNK_CONCURRENCY = 8
_DELEGATED_CHUNK_CONCURRENCY = 32

ChunkDelegate = Callable[[ChunkHeader, float], Awaitable[list[NodeRecord]]]
"""Runs ``store_chunk`` for a header and a position on another node. Returns no holders to decline."""

owner_deletion_key: ContextVar[str | None] = ContextVar("owner_deletion_key", default=None)
"""The key whose creation deletes the owner of the objects that the current task and its subtasks store.

Their markers hold it, so that the deletion finds them before they are committed.
"""


class StorageService:
    def __init__(
        self,
        node_name: str,
        directory: Path,
        metadata: MetadataStore,
        membership: Membership,
        peers: PeerClient,
        list_upload_ids: ListUploadIds,
        settings: StorageSettings = StorageSettings(),  # noqa: B008 (the class is frozen)
    ) -> None:
        self._node_name = node_name
        self._metadata = metadata
        self._membership = membership
        self._streams = StreamScheduler(settings.stall_timeout_seconds)
        self._budget = MemoryBudget(settings.upload_buffer_bytes, settings.queue_timeout_seconds)
        self._chunk_store = ChunkStore(directory, settings.reserved_disk_bytes)
        self._access = ReplicaAccess(self._chunk_store, membership, peers, settings)
        self._reader = ChunkReader(self._access, membership, settings)
        self._writer = ChunkWriter(self._access, membership, settings)
        self._replicator = Replicator(self._access, self._writer, membership, peers)
        self._repairer = Repairer(metadata, membership, self._writer, self._replicator)
        self._mirror = CatalogMirror(metadata)
        self._cached_health: tuple[object, StorageHealth] | None = None
        self._collector = GarbageCollector(
            metadata,
            membership,
            self._mirror,
            self._chunk_store,
            list_upload_ids,
            settings.uncommitted_lifetime_seconds,
        )
        self._maintenance = Maintenance(
            self._collector,
            membership,
            self._mirror,
            self._chunk_store,
            self._access,
            self._reader,
            self._writer,
            self._repairer,
            settings,
        )

    def add_routes(self, internal_app: web.Application) -> None:
        self._access.add_routes(internal_app)
        self._replicator.add_routes(internal_app)

    async def start(self) -> None:
        while not self._access.tombstones_loaded.is_set():
            try:
                await self._collector.collect_garbage()
                self._access.tombstones_loaded.set()
            except UnavailableError as error:
                logger.warning("Waiting for the metadata store: %s", error)
                await asyncio.sleep(error.retry_after_seconds)
        self._maintenance.start()

    async def close(self) -> None:
        await self._maintenance.close()
        await self._reader.close()
        await self._access.close()

    def get_target_nodes(self, plan: UploadPlan) -> list[str]:
        """Return the node to which the member should send each chunk. Any other node forwards it."""
        return [(names or [self._node_name])[0] for names in self._list_likely_holders(plan)]

    def predict_object(self, plan: UploadPlan) -> StoredObject:
        """Return the record of a pending upload, assuming that each chunk reaches its preferred nodes."""
        return StoredObject(
            object_id=plan.object_id,
            chunks=plan.chunks,
            replicas=tuple(map(tuple, self._list_likely_holders(plan))),
            disk_ids={node.name: node.disk_id for node in self._membership.list_writable_nodes()},
        )

    async def watch_local_chunks(self, object_ids: Set[str]) -> AsyncGenerator[list[tuple[str, int]], None]:
        """Yield (object id, index) pairs of this node's replicas: the present ones, and then the new ones."""
        loop, headers = asyncio.get_running_loop(), asyncio.Queue[ChunkHeader]()

        def observe_write(header: ChunkHeader) -> None:
            if header.object_id in object_ids:
                loop.call_soon_threadsafe(headers.put_nowait, header)

        self._chunk_store.write_observers.add(observe_write)
        try:
            indices = await self._access.run_in_thread(self._chunk_store.list_chunk_indices)
            yield [(object_id, index) for object_id in object_ids for index in indices.get(object_id, ())]
            while True:
                header = await headers.get()
                yield [(header.object_id, header.index)]
        finally:
            self._chunk_store.write_observers.remove(observe_write)

    def is_deleted_locally(self, object_id: str) -> bool:
        """Return whether this node has applied the object's tombstone."""
        return self._chunk_store.is_deleted(object_id)

    async def find_stored_chunks(self, plan: UploadPlan) -> set[int]:
        """Return the indices of the chunks that the member need not send again."""
        return set((await self._locate_upload(plan)).headers)

    async def receive_chunk(self, plan: UploadPlan, index: int, stream: ByteStream, *, owner: str) -> None:
        """Read chunk ``index`` from ``stream``, validate it, and return once two hosts have it durably.

        Buffers are shared fairly between values of ``owner``. Raises ``InvalidInputError`` for bad bytes,
        of which nothing is stored, and ``UnavailableError`` if the member should retry.
        """
        self._access.record_activity()
        size = plan.chunks[index].size
        async with self._budget.reserve_bytes(owner, size):
            payload = await self._streams.read_payload(stream, size, f"Chunk {index}")
            self._access.transferred_bytes["received"] += size
            replica = await self._access.run_computation(partial(plan.validate_chunk, index, payload), size)
            await self._writer.write_chunk(replica, plan.positions[index], span=plan.spans[index])

    async def store_update(self, plan: UploadPlan, arrays: Mapping[str, Array]) -> StoredObject:
        """Like ``receive_chunk`` for every chunk and ``confirm_replicas``, for an update on this node."""
        positions, ring = plan.positions, self._writer.build_ring()
        if len(plan.chunks) == 1 and plan.chunks[0].size < MIN_MAPPED_BYTES and self._node_name in ring:
            # Such updates have no layer to keep together, and a local replica saves a request.
            positions = ((ring.index(self._node_name) + 0.5) / len(ring),)
        holders: list[list[NodeRecord]] = [[] for _ in plan.chunks]

        def build_replica(index: int) -> Replica:
            payload = b"".join(block.get_bytes(arrays) for block in plan.layouts[index].blocks)
            return plan.validate_chunk(index, memoryview(payload))

        async def store_chunk(index: int) -> None:
            self._access.record_activity()
            self._access.transferred_bytes["received"] += plan.chunks[index].size
            async with self._budget.reserve_bytes(plan.object_id, plan.chunks[index].size):
                replica = await self._access.run_computation(
                    partial(build_replica, index), plan.chunks[index].size
                )
                holders[index] = await self._writer.write_chunk(
                    replica, positions[index], span=plan.spans[index]
                )

        await run_for_each(store_chunk, range(len(plan.chunks)), _CHUNK_CONCURRENCY)
        return self._add_displaced_chunks(
            plan, _create_written_record(Locations(plan.object_id, plan.chunks, holders))
        )

    async def confirm_replicas(self, plan: UploadPlan) -> StoredObject:
        """Confirm two durable replicas of every chunk on active nodes, copying where only one is left."""
        locations = await self._locate_upload(plan)
        if missing := locations.list_missing_indices():
            raise ConflictError(
                "chunks_missing",
                f"{len(missing)} of {len(plan.chunks)} chunks are not stored, the first is {missing[0]}.",
            )

        async def copy_chunk(index: int) -> None:
            await self._replicator.add_replicas(locations, index, plan.positions[index], MIN_REPLICA_COUNT)

        if deficient := locations.list_deficient_indices():
            await run_for_each(copy_chunk, deficient, _CHUNK_CONCURRENCY)
        return self._add_displaced_chunks(plan, locations.create_record())

    def _add_displaced_chunks(self, plan: UploadPlan, record: StoredObject) -> StoredObject:
        ring = self._writer.build_ring()
        displaced_chunks = tuple(
            (index, name)
            for index, span in enumerate(plan.spans)
            if (name := find_primary_node(ring, span)) and name not in record.replicas[index]
        )
        return record.model_copy(update={"displaced_chunks": displaced_chunks})

    async def store_file(self, path: Path) -> StoredObject:
        """Like ``store_bytes``, for a file that is not empty."""
        return await self.store_bytes(np.memmap(path, np.uint8, "r").data)

    async def store_bytes(self, data: bytes | memoryview) -> StoredObject:
        """Store ``data`` as a new object, spread over the nodes. It is deleted unless it is committed."""
        return await self.store_parts([memoryview(data)])

    async def store_parts(
        self, parts: Sequence[memoryview], delegate: ChunkDelegate | None = None
    ) -> StoredObject:
        """Like ``store_bytes``, for a concatenation. This node writes the chunks that ``delegate`` omits."""
        object_id = uuid.uuid4().hex
        deletion_key = owner_deletion_key.get()
        guards = [KeyUnchanged(deletion_key, 0)] if deletion_key else []
        marker = Put(UNCOMMITTED_PREFIX + object_id, (deletion_key or "1").encode())
        if await self._metadata.commit(guards, [marker]) is None:
            raise NotFoundError("object_deleted", f"The owner of object {object_id} was deleted.")
        offsets = range(0, sum(map(len, parts)), MAX_CHUNK_BYTES)
        # Even positions balance the nodes. Shuffled, they let a reader in file order use all nodes at once.
        rotation = random.random()
        positions = [(rotation + index / len(offsets)) % 1 for index in range(len(offsets))]
        random.shuffle(positions)
        chunks: dict[int, ChunkDescriptor] = {}
        holders: list[list[NodeRecord]] = [[] for _ in offsets]
        delegated_indices: list[int] = []
        local_slots = asyncio.Semaphore(_CHUNK_CONCURRENCY)

        def read_payload(index: int) -> memoryview:
            return read_range(parts, offsets[index], offsets[index] + MAX_CHUNK_BYTES)

        def describe_payload(index: int) -> ChunkDescriptor:
            payload = read_payload(index)
            return describe_chunk(payload, (len(payload),))

        async def store_chunk(index: int) -> None:
            self._access.record_activity()
            chunks[index] = await self._access.run_in_thread(describe_payload, index)
            header = ChunkHeader(object_id=object_id, index=index, chunk=chunks[index])
            try:
                holders[index] = await delegate(header, positions[index]) if delegate else []
            except FedmergeError as error:
                logger.info("Another node did not store chunk %d of %s: %s", index, object_id, error)
            if holders[index]:
                delegated_indices.append(index)
            else:
                async with local_slots:
                    replica = Replica(header, await self._access.run_in_thread(read_payload, index))
                    holders[index] = await self._writer.write_chunk(replica, positions[index])

        await run_for_each(store_chunk, range(len(offsets)), _DELEGATED_CHUNK_CONCURRENCY)
        logger.info(
            "Stored %s in %d chunks, %d of them by delegation",
            object_id,
            len(offsets),
            len(delegated_indices),
        )
        locations = Locations(object_id, tuple(chunks[index] for index in range(len(offsets))), holders)
        return _create_written_record(locations)

    async def store_chunk(
        self, header: ChunkHeader, parts: Sequence[memoryview], position: float
    ) -> list[NodeRecord]:
        """Write a chunk for another node's ``store_parts``, if the joined ``parts`` match ``header``."""
        self._access.record_activity()
        payload = await self._access.run_in_thread(join_parts, parts)
        label = f"Chunk {header.index} of {header.object_id}"
        await self._access.run_in_thread(verify_payload, payload, header.chunk, label)
        return await self._writer.write_chunk(Replica(header, payload), position)

    async def get_object(self, object_id: str) -> StoredObject:
        return (await read_entry(self._metadata, object_id)).stored_object

    async def get_composed_object(self, layout: FileLayout) -> StoredObject:
        """Return an object through which the read methods give the file of ``layout``."""
        return compose_object(layout, await asyncio.gather(*map(self.get_object, layout.source_ids)))

    async def open_chunk(self, stored_object: StoredObject, index: int) -> memoryview:
        """Return the verified, read-only bytes of a chunk, or raise ``UnavailableError``."""
        return await self._reader.open_chunk(stored_object, index)

    async def open_uncached_chunk(
        self, stored_object: StoredObject, index: int, must_verify: bool
    ) -> ChunkFile | memoryview:
        """Return a large local replica as ``ChunkStore.open_chunk_file`` does, or else verified bytes."""
        return await self._reader.open_uncached_chunk(stored_object, index, must_verify)

    def iterate_range(self, stored_object: StoredObject, start: int, stop: int) -> AsyncIterator[memoryview]:
        """Yield the verified bytes in [start, stop) of the concatenated chunks."""
        return self._reader.iterate_range(stored_object, start, stop)

    def get_chunk_nodes(self, stored_object: StoredObject, index: int) -> list[str]:
        """Return the live nodes that are recorded as holding the chunk, or most of a composed one."""
        if stored_object.sources:
            holders = [self.get_chunk_nodes(*chunk) for chunk in list_source_chunks(stored_object, index)]
            return holders[0] if all(holders) else []
        return [
            name
            for name in stored_object.replicas[index]
            if (heartbeat := self._membership.get_heartbeat(name))
            and heartbeat.disk_id == stored_object.disk_ids[name]
        ]

    async def get_health(self) -> StorageHealth:
        """Summarise the current records. A drain is complete when its node has no replica."""
        await self._mirror.refresh()
        stored_objects = [entry.stored_object for entry in self._mirror.entries.values()]
        live_names = {node.name for node in self._membership.list_live_nodes()}
        # Monitoring polls this. Unchanged records are the same objects, so the comparison is cheap.
        inputs = (stored_objects, self._membership.get_nodes_by_name(), live_names)
        if self._cached_health is None or self._cached_health[0] != inputs:
            self._cached_health = inputs, await self._access.run_in_thread(compute_health, *inputs)
        return self._cached_health[1]

    def get_counters(self) -> dict[str, int]:
        """Return this node's totals since it started."""
        return {
            **{
                f"{kind}_bytes": self._access.transferred_bytes[kind]
                for kind in ("received", "replicated", "fetched")
            },
            "corrupt_replicas": self._chunk_store.corrupt_replica_count,
            "repaired_chunks": self._repairer.copied_chunk_count,
        }

    def _list_likely_holders(self, plan: UploadPlan) -> list[list[str]]:
        placements = list(zip(plan.positions, plan.spans, strict=True))
        names = {
            placement: [node.name for node in self._writer.list_candidates(*placement)[:MIN_REPLICA_COUNT]]
            for placement in set(placements)
        }
        return [names[placement] for placement in placements]

    async def _locate_upload(self, plan: UploadPlan) -> Locations:
        likely_names = {name for names in self._list_likely_holders(plan) for name in names}
        return await self._replicator.locate_chunks(plan.object_id, plan.chunks, likely_names=likely_names)


def _create_written_record(locations: Locations) -> StoredObject:
    """Return the record of chunks that were written one after another."""
    record = locations.create_record()
    if any(record.disk_ids[node.name] != node.disk_id for nodes in locations.holders for node in nodes):
        raise UnavailableError("disk_replaced", f"A disk was replaced while {record.object_id} was written.")
    return record
