"""The storage service of one node: the only entry point for the API, the coordinator and the executor."""

import asyncio
import hashlib
import logging
import random
import uuid
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Mapping, Sequence, Set
from contextvars import ContextVar
from functools import partial
from pathlib import Path

import numpy as np
from aiohttp import web

from fedmerge.concurrency import BoundedThreadPool, run_for_each
from fedmerge.errors import ConflictError, FedmergeError, NotFoundError, UnavailableError
from fedmerge.formats.byte_ranges import join_parts, read_range
from fedmerge.formats.dtypes import Array
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.metadata.store import KeyUnchanged, MetadataStore, Put
from fedmerge.storage.admission import MemoryBudget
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
from fedmerge.storage.disk_check import DiskChecker
from fedmerge.storage.health import StorageHealth, compute_health, get_valid_holders, has_lost_chunk
from fedmerge.storage.maintenance import Maintenance
from fedmerge.storage.object_index import UNCOMMITTED_PREFIX, CatalogMirror, read_entry
from fedmerge.storage.placement import find_primary_node
from fedmerge.storage.reader import ChunkReader
from fedmerge.storage.records import MIN_REPLICA_COUNT, ChunkDescriptor, ChunkHeader, FileLayout, StoredObject
from fedmerge.storage.repair import Repairer
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.replication import Locations, Replicator
from fedmerge.storage.settings import StorageSettings
from fedmerge.storage.streams import ByteStream, StreamScheduler
from fedmerge.storage.surplus import SurplusReleaser
from fedmerge.storage.upload_plan import UploadPlan
from fedmerge.storage.writer import ChunkWriter

logger = logging.getLogger(__name__)

_CHUNK_CONCURRENCY = 8
_SPILL_THREAD_COUNT = 8
_DELEGATED_CHUNK_CONCURRENCY = 32
_MAX_CONFIRMATION_ATTEMPT_COUNT = 4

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
        self._chunk_store = ChunkStore(directory, settings.reserved_disk_bytes, settings.read_stall_seconds)
        self._access = ReplicaAccess(self._chunk_store, membership, peers, settings)
        self._reader = ChunkReader(self._access, membership, settings)
        self._writer = ChunkWriter(self._access, membership, settings)
        self._replicator = Replicator(self._access, self._writer, membership, peers, self._budget)
        self._repairer = Repairer(metadata, membership, self._writer, self._replicator)
        self._mirror = CatalogMirror(metadata)
        self._disk_checker = DiskChecker(
            self._chunk_store,
            self._access,
            self._mirror,
            membership,
            peers,
            settings.disk_check_timeout_seconds,
        )
        self.spill_pool = BoundedThreadPool(_SPILL_THREAD_COUNT, "storage-spill")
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
            self._disk_checker,
            SurplusReleaser(
                metadata,
                membership,
                self._mirror,
                self._chunk_store,
                self._access,
                self._writer,
                self._replicator,
                settings,
            ),
            settings,
        )

    def add_routes(self, internal_app: web.Application) -> None:
        self._access.add_routes(internal_app)
        self._replicator.add_routes(internal_app)
        self._disk_checker.add_routes(internal_app)

    async def start(self) -> None:
        while not self._access.tombstones_loaded.is_set():
            try:
                await self._collector.collect_garbage()
                self._access.tombstones_loaded.set()
            except UnavailableError as error:
                logger.warning("Waiting for the metadata store: %s", error)
                await asyncio.sleep(error.retry_after_seconds)
            except OSError as error:  # The tombstones are applied to writes, and the collector tries again.
                logger.error("Deleting a replica failed: %s", error)
                self._access.tombstones_loaded.set()
        self._maintenance.start()

    async def close(self) -> None:
        await self._maintenance.close()
        await self._disk_checker.close()
        await self._reader.close()
        await self._access.close()
        self.spill_pool.close()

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
            indices = await self._access.run_disk_read(self._chunk_store.list_chunk_indices)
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
        likely_names = self._get_likely_names(plan)
        locations = await self._replicator.locate_chunks(
            plan.object_id, plan.chunks, likely_names=likely_names
        )
        return set(locations.headers)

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

        process_ids = self._get_process_ids()
        await run_for_each(store_chunk, range(len(plan.chunks)), _CHUNK_CONCURRENCY)
        locations = Locations(plan.object_id, plan.chunks, holders)
        return self._add_displaced_chunks(plan, await self._confirm_writes(locations, positions, process_ids))

    async def confirm_replicas(self, plan: UploadPlan) -> StoredObject:
        """Confirm two intact, durable replicas of every chunk on active nodes, copying where one is left."""
        record = await self._confirm_object(
            plan.object_id, plan.chunks, plan.positions, self._get_likely_names(plan)
        )
        return self._add_displaced_chunks(plan, record)

    async def _confirm_object(
        self,
        object_id: str,
        chunks: Sequence[ChunkDescriptor],
        positions: Sequence[float],
        likely_names: Set[str],
    ) -> StoredObject:
        """Return the answers of one search that needed no copy, and during which no holder stopped."""

        async def copy_chunk(index: int) -> None:
            position = copy_positions[index] or positions[index]
            await self._replicator.add_replicas(locations, index, position, MIN_REPLICA_COUNT)

        for _ in range(_MAX_CONFIRMATION_ATTEMPT_COUNT):
            process_ids = self._get_process_ids()
            locations = await self._replicator.locate_chunks(
                object_id, chunks, likely_names=likely_names, verification="checksums"
            )
            if deficient := locations.list_deficient_indices():
                copy_positions = {i: self._find_copy_position(locations, i, positions[i]) for i in deficient}
                if uncopyable := [i for i in deficient if not (locations.holders[i] and copy_positions[i])]:
                    await self._check_unverified_replicas(locations, uncopyable)
                await run_for_each(copy_chunk, deficient, _CHUNK_CONCURRENCY)
            elif not self._has_stopped_holder(locations, process_ids):
                return locations.create_record()
            likely_names = {node.name for nodes in locations.holders for node in nodes}
        raise UnavailableError("insufficient_replicas", f"The replicas of {object_id} fail after each copy.")

    def _find_copy_position(self, locations: Locations, index: int, position: float) -> float | None:
        """Return the positive ring position of a node that answered, and whose host lacks the chunk.

        Another node may still verify its replica, and would have to start again after a copy.
        """
        ring, held_hosts = self._writer.build_ring(), locations.get_active_hosts(index)
        for node in self._writer.list_candidates(position):
            if node.name in locations.answered_names and node.host not in held_hosts:
                return (ring.index(node.name) + 0.5) / len(ring)
        return None

    async def _check_unverified_replicas(self, verified: Locations, indices: Sequence[int]) -> None:
        """Raise if a chunk of ``indices`` has no replica, or one whose verification has not ended."""
        present = await self._replicator.locate_chunks(verified.object_id, verified.chunks, likely_names=())
        unverified = {
            index
            for index in indices
            if any(node.name not in verified.answered_names for node in present.holders[index])
        }
        if missing := sorted(set(verified.list_missing_indices()) - unverified):
            raise ConflictError(
                "chunks_missing",
                f"{len(missing)} of {len(verified.chunks)} chunks are not stored, the first is {missing[0]}.",
            )
        if unverified:
            raise UnavailableError(
                "node_overloaded", f"The verification of the replicas of {verified.object_id} has not ended."
            )

    def _get_process_ids(self) -> dict[str, str]:
        names = self._membership.get_nodes_by_name()
        return {
            name: heartbeat.process_id
            for name in names
            if (heartbeat := self._membership.get_heartbeat(name))
        }

    def _has_stopped_holder(self, locations: Locations, earlier_process_ids: Mapping[str, str]) -> bool:
        """Such a node may have started with an older copy of its disk, which has the same disk id."""
        running_names = {name for name, _ in self._get_process_ids().items() & earlier_process_ids.items()}
        return any(node.name not in running_names for nodes in locations.holders for node in nodes)

    def _add_displaced_chunks(self, plan: UploadPlan, record: StoredObject) -> StoredObject:
        ring = self._writer.build_ring()
        displaced_chunks = tuple(
            (index, name)
            for index, span in enumerate(plan.spans)
            if (name := find_primary_node(ring, span)) and name not in record.replicas[index]
        )
        return record.model_copy(update={"displaced_chunks": displaced_chunks})

    async def store_file(self, path: Path) -> StoredObject:
        """Like ``store_bytes``, for a file that is not empty. A retry continues the same object."""
        return await self.store_parts([np.memmap(path, np.uint8, "r").data], retry_key="file")

    async def store_bytes(self, data: bytes | memoryview) -> StoredObject:
        """Store ``data`` as a new object, spread over the nodes. It is deleted unless it is committed."""
        return await self.store_parts([memoryview(data)])

    async def store_parts(
        self, parts: Sequence[memoryview], delegate: ChunkDelegate | None = None, retry_key: str | None = None
    ) -> StoredObject:
        """Like ``store_bytes``, for a concatenation. This node writes the chunks that ``delegate`` omits.

        An uncommitted object with the same ``retry_key``, owner and bytes is completed, so that retries
        need no more disk space. The objects of one transaction need different keys.
        """
        offsets = range(0, sum(map(len, parts)), MAX_CHUNK_BYTES)

        def read_payload(index: int) -> memoryview:
            return read_range(parts, offsets[index], offsets[index] + MAX_CHUNK_BYTES)

        def describe_payload(index: int) -> ChunkDescriptor:
            payload = read_payload(index)
            return describe_chunk(payload, (len(payload),))

        descriptions = (self._access.run_in_thread(describe_payload, index) for index in range(len(offsets)))
        chunks = tuple(await asyncio.gather(*descriptions))
        process_ids = self._get_process_ids()
        locations = await self._open_object(chunks, retry_key or uuid.uuid4().hex)
        object_id, generator = locations.object_id, random.Random(locations.object_id)
        # Even positions balance the nodes. Shuffled, they let a reader in file order use all nodes at once.
        rotation = generator.random()
        positions = [(rotation + index / len(offsets)) % 1 for index in range(len(offsets))]
        generator.shuffle(positions)
        delegated_indices: list[int] = []
        local_slots = asyncio.Semaphore(_CHUNK_CONCURRENCY)

        async def store_chunk(index: int) -> None:
            self._access.record_activity()
            header, written = ChunkHeader(object_id=object_id, index=index, chunk=chunks[index]), []
            try:
                written = await delegate(header, positions[index]) if delegate else []
            except FedmergeError as error:
                logger.info("Another node did not store chunk %d of %s: %s", index, object_id, error)
            if written:
                delegated_indices.append(index)
                locations.holders[index] = written
            else:
                async with local_slots:
                    replica = Replica(header, await self._access.run_in_thread(read_payload, index))
                    held_hosts = locations.get_active_hosts(index)
                    locations.holders[index] += await self._writer.write_chunk(
                        replica, positions[index], held_hosts
                    )

        await run_for_each(store_chunk, locations.list_deficient_indices(), _DELEGATED_CHUNK_CONCURRENCY)
        logger.info(
            "Stored %s in %d chunks, %d of them by delegation",
            object_id,
            len(offsets),
            len(delegated_indices),
        )
        return await self._confirm_writes(locations, positions, process_ids)

    async def _confirm_writes(
        self, locations: Locations, positions: Sequence[float], process_ids: Mapping[str, str]
    ) -> StoredObject:
        """Return the record of chunks that were written since the nodes had ``process_ids``."""
        record = locations.create_record()
        if not self._has_stopped_holder(locations, process_ids):
            return record
        try:
            return await self._confirm_object(
                record.object_id, record.chunks, positions, set(record.disk_ids)
            )
        except ConflictError as error:
            raise UnavailableError(error.code, error.message) from error

    async def _open_object(self, chunks: tuple[ChunkDescriptor, ...], retry_key: str) -> Locations:
        """Return the replicas of an earlier attempt, or else write the marker of a new object."""
        deletion_key = owner_deletion_key.get()
        identity = repr((deletion_key, retry_key, [chunk.digest for chunk in chunks]))
        id_prefix = hashlib.sha256(identity.encode()).hexdigest()[:20]
        for entry in (await self._metadata.list_prefix(UNCOMMITTED_PREFIX + id_prefix)).entries[:1]:
            object_id = entry.key.removeprefix(UNCOMMITTED_PREFIX)
            return await self._replicator.locate_chunks(
                object_id, chunks, likely_names=(), verification="checksums"
            )
        object_id = id_prefix + uuid.uuid4().hex[:12]
        guards = [KeyUnchanged(deletion_key, 0)] if deletion_key else []
        marker = Put(UNCOMMITTED_PREFIX + object_id, (deletion_key or "1").encode())
        if await self._metadata.commit(guards, [marker]) is None:
            raise NotFoundError("object_deleted", f"The owner of object {object_id} was deleted.")
        return Locations(object_id, chunks, [[] for _ in chunks])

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

    async def confirm_loss(self, stored_object: StoredObject) -> bool:
        """Return whether a chunk is lost after all nodes have answered a search for unrecorded replicas."""
        nodes = self._membership.get_nodes_by_name()
        locations = await self._replicator.locate_chunks(stored_object.object_id, stored_object.chunks)
        if any(n.may_have_replicas and n.name not in locations.answered_names for n in nodes.values()):
            return False
        replicas = tuple(stored_object.replicas[index] for index in locations.list_missing_indices())
        return has_lost_chunk(stored_object.model_copy(update={"replicas": replicas}), nodes)

    async def confirm_absence(self, stored_object: StoredObject, index: int) -> bool:
        """Return whether no disk has an intact replica. Any member node can have an unrecorded one."""
        if index in stored_object.replaced_disk_indices:
            return False
        header = ChunkHeader(
            object_id=stored_object.object_id, index=index, chunk=stored_object.chunks[index]
        )
        nodes = self._membership.get_nodes_by_name()
        if not get_valid_holders(stored_object, nodes).keys() >= set(stored_object.replicas[index]):
            return False
        try:
            for node in nodes.values():
                if node.may_have_replicas:
                    await self._access.require_absence(node, header)
        except (FedmergeError, OSError):
            return False
        return True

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

    async def get_health(
        self, max_check_age_seconds: float = 0.0, verification_id: str | None = None
    ) -> StorageHealth:
        """Compare the current records with the disks. A drain is complete when its node has no replica."""
        missing_replicas = await self._disk_checker.check_live_disks(max_check_age_seconds, verification_id)
        await self._mirror.refresh()  # Later, because no node reports a replica that a repair has unrecorded.
        stored_objects = [entry.stored_object for entry in self._mirror.entries.values()]
        live_names = {node.name for node in self._membership.list_live_nodes()}
        # Monitoring polls this. Unchanged records are the same objects, so the comparison is cheap.
        inputs = (stored_objects, self._membership.get_nodes_by_name(), live_names, missing_replicas)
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

    def _get_likely_names(self, plan: UploadPlan) -> set[str]:
        return {name for names in self._list_likely_holders(plan) for name in names}
