"""The storage service of one node: the only entry point for the API, the coordinator and the executor."""

import asyncio
import logging
import random
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from aiohttp import web

from fedmerge.concurrency import run_for_each
from fedmerge.errors import ConflictError, FedmergeError, UnavailableError
from fedmerge.formats.byte_ranges import join_parts, locate_range
from fedmerge.formats.dtypes import Array
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.metadata.store import MetadataStore, Put
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.catalog import UNCOMMITTED_PREFIX, CatalogMirror, read_entry
from fedmerge.storage.chunk_store import ChunkStore, Replica, describe_chunk, verify_payload
from fedmerge.storage.health import StorageHealth, compute_health
from fedmerge.storage.maintenance import Maintenance
from fedmerge.storage.reader import ChunkReader
from fedmerge.storage.records import MIN_REPLICA_COUNT, ChunkDescriptor, ChunkHeader, StoredObject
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


class ConfirmedUpload(NamedTuple):
    stored_object: StoredObject
    sums_of_squares: dict[str, float]


class StorageService:
    def __init__(
        self,
        node_name: str,
        directory: Path,
        metadata: MetadataStore,
        membership: Membership,
        peers: PeerClient,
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
        self._maintenance = Maintenance(
            metadata,
            membership,
            self._mirror,
            self._chunk_store,
            self._access,
            self._writer,
            self._repairer,
            settings,
        )

    def add_routes(self, internal_app: web.Application) -> None:
        self._access.add_routes(internal_app)
        self._replicator.add_routes(internal_app)

    async def start(self) -> None:
        self._maintenance.start()

    async def close(self) -> None:
        await self._maintenance.close()
        await self._reader.close()
        await self._access.close()

    def get_target_nodes(self, plan: UploadPlan) -> list[str]:
        """Return the node to which the member should send each chunk. Any other node forwards it."""
        return [(names or [self._node_name])[0] for names in self._list_likely_holders(plan)]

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
            replica = await self._access.run_in_thread(plan.validate_chunk, index, payload)
            await self._writer.write_chunk(replica, plan.positions[index])

    async def store_update(self, plan: UploadPlan, arrays: Mapping[str, Array]) -> None:
        """Like ``receive_chunk`` for every chunk, for an update that is already on this node."""

        def build_replica(index: int) -> Replica:
            payload = b"".join(block.get_bytes(arrays) for block in plan.layouts[index].blocks)
            return plan.validate_chunk(index, memoryview(payload))

        async def store_chunk(index: int) -> None:
            self._access.record_activity()
            async with self._budget.reserve_bytes(plan.object_id, plan.chunks[index].size):
                replica = await self._access.run_in_thread(build_replica, index)
                await self._writer.write_chunk(replica, plan.positions[index])

        await run_for_each(store_chunk, range(len(plan.chunks)), _CHUNK_CONCURRENCY)

    async def confirm_replicas(self, plan: UploadPlan) -> ConfirmedUpload:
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
        headers = [locations.headers[index] for index in range(len(plan.chunks))]
        return ConfirmedUpload(locations.create_record(), plan.sum_squares_by_key(headers))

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
        sizes = [len(part) for part in parts]
        object_id = uuid.uuid4().hex
        await self._metadata.commit([], [Put(UNCOMMITTED_PREFIX + object_id, b"1")])
        offsets = range(0, sum(sizes), MAX_CHUNK_BYTES)
        # Even positions balance the nodes. Shuffled, they let a reader in file order use all nodes at once.
        rotation = random.random()
        positions = [(rotation + index / len(offsets)) % 1 for index in range(len(offsets))]
        random.shuffle(positions)
        chunks: dict[int, ChunkDescriptor] = {}
        holders: list[list[NodeRecord]] = [[] for _ in offsets]
        delegated_indices: list[int] = []
        local_slots = asyncio.Semaphore(_CHUNK_CONCURRENCY)

        def read_payload(index: int) -> memoryview:
            overlaps = locate_range(sizes, offsets[index], offsets[index] + MAX_CHUNK_BYTES)
            return join_parts([parts[part_index][overlap] for part_index, overlap in overlaps])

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
        stored_object = locations.create_record()
        if any(stored_object.disk_ids[node.name] != node.disk_id for nodes in holders for node in nodes):
            raise UnavailableError("disk_replaced", f"A disk was replaced while {object_id} was written.")
        return stored_object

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

    async def open_chunk(self, stored_object: StoredObject, index: int) -> memoryview:
        """Return the verified, read-only bytes of a chunk, or raise ``UnavailableError``."""
        return await self._reader.open_chunk(stored_object, index)

    def iterate_range(self, stored_object: StoredObject, start: int, stop: int) -> AsyncIterator[memoryview]:
        """Yield the verified bytes in [start, stop) of the concatenated chunks."""
        return self._reader.iterate_range(stored_object, start, stop)

    def get_chunk_nodes(self, stored_object: StoredObject, index: int) -> list[str]:
        """Return the live nodes that are recorded as holding the chunk."""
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
        names_by_position = {
            position: [node.name for node in self._writer.list_candidates(position)[:MIN_REPLICA_COUNT]]
            for position in set(plan.positions)
        }
        return [names_by_position[position] for position in plan.positions]

    async def _locate_upload(self, plan: UploadPlan) -> Locations:
        likely_names = {name for names in self._list_likely_holders(plan) for name in names}
        return await self._replicator.locate_chunks(plan.object_id, plan.chunks, likely_names=likely_names)
