"""The storage service of one node: the only entry point for the API, the coordinator and the executor."""

import asyncio
import logging
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Mapping, Set
from pathlib import Path

from aiohttp import web

from fedmerge.concurrency import BoundedThreadPool
from fedmerge.errors import UnavailableError
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.metadata.store import MetadataStore
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.archived_chunks import ArchiveSource, list_live_holders
from fedmerge.storage.chunk_parts import PartCollector
from fedmerge.storage.chunk_store import ChunkStore
from fedmerge.storage.collection import GarbageCollector, ListUploadIds
from fedmerge.storage.composition import compose_object, list_source_chunks
from fedmerge.storage.confirmation import ReplicaConfirmer
from fedmerge.storage.disk_check import DiskChecker, DiskChecks
from fedmerge.storage.health import StorageHealth, compute_health
from fedmerge.storage.loss import LossDetector
from fedmerge.storage.maintenance import Maintenance
from fedmerge.storage.object_index import ObjectIndex, read_entry
from fedmerge.storage.offloaded_replicas import OffloadedReplicaReleaser
from fedmerge.storage.range_reads import RangeReader
from fedmerge.storage.reader import ChunkReader
from fedmerge.storage.records import ChunkHeader, FileLayout, StoredObject
from fedmerge.storage.reimport import Reimporter
from fedmerge.storage.repair import Repairer
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.replica_file import ChunkFile
from fedmerge.storage.replication import Replicator
from fedmerge.storage.scrub import Scrubber
from fedmerge.storage.settings import StorageSettings
from fedmerge.storage.streams import StreamScheduler
from fedmerge.storage.surplus import SurplusReleaser
from fedmerge.storage.targets import TargetSelector
from fedmerge.storage.uploads import UploadReceiver
from fedmerge.storage.version_files import ChunkDelegate, VersionFileWriter, owner_deletion_key
from fedmerge.storage.writer import ChunkWriter

__all__ = ["ChunkDelegate", "StorageService", "owner_deletion_key"]

logger = logging.getLogger(__name__)

_SPILL_THREAD_COUNT = 8

FindUnusedChunks = Callable[[Mapping[str, Set[int]]], Awaitable[set[tuple[str, int]]]]
"""Takes chunk indices by object id, and returns the (object id, index) pairs that no file needs."""


async def _find_no_chunks(_: Mapping[str, Set[int]]) -> set[tuple[str, int]]:
    return set()


class StorageService:
    def __init__(
        self,
        directory: Path,
        metadata: MetadataStore,
        membership: Membership,
        peers: PeerClient,
        list_upload_ids: ListUploadIds,
        settings: StorageSettings = StorageSettings(),  # noqa: B008 (the class is frozen)
    ) -> None:
        self._metadata = metadata
        self._membership = membership
        self._reserved_disk_bytes = settings.reserved_disk_bytes
        targets = TargetSelector(membership, settings)
        budget = MemoryBudget(settings.upload_buffer_bytes, settings.queue_timeout_seconds)
        self._chunk_store = ChunkStore(directory, settings.reserved_disk_bytes, settings.read_stall_seconds)
        self._access = ReplicaAccess(self._chunk_store, membership, peers, settings)
        membership.get_backlog_bytes = lambda: budget.used_bytes + self._access.buffered_bytes
        self.archive_source = ArchiveSource(metadata)
        self._reader = ChunkReader(metadata, self._access, membership, self.archive_source, settings)
        self.open_background_chunk = self._reader.open_background_chunk
        self.get_idle_seconds = self._access.get_idle_seconds
        self._range_reader = RangeReader(self._chunk_store, self._access, membership, peers, settings)
        self.read_unverified_ranges = self._range_reader.read_unverified_ranges
        self.has_live_holders = self._range_reader.has_live_holders
        writer = ChunkWriter(self._access, membership, targets, settings)
        self._replicator = Replicator(self._access, writer, targets, membership, peers, budget)
        self._repairer = Repairer(
            metadata, membership, targets, self._replicator, writer, self.archive_source
        )
        self._object_index = ObjectIndex(metadata)
        self._scrubber = Scrubber(directory, self._chunk_store, self._access, settings)
        self._disk_checker = DiskChecker(
            self._chunk_store,
            self._access,
            self._scrubber,
            self._object_index,
            membership,
            peers,
            settings.disk_check_timeout_seconds,
        )
        self.spill_pool = BoundedThreadPool(_SPILL_THREAD_COUNT, "storage-spill")
        self._cached_healths = deque[tuple[object, StorageHealth]](maxlen=3)  # One per pass.
        self.find_unused_chunks: FindUnusedChunks = _find_no_chunks
        self._collector = GarbageCollector(
            metadata,
            membership,
            self._object_index,
            self._chunk_store,
            list_upload_ids,
            settings.uncommitted_lifetime_seconds,
        )
        self._maintenance = Maintenance(
            self._collector,
            OffloadedReplicaReleaser(metadata, self._object_index, self._chunk_store, self.archive_source),
            membership,
            self._object_index,
            self._chunk_store,
            self._access,
            self._reader,
            targets,
            self._repairer,
            self._disk_checker,
            self._scrubber,
            SurplusReleaser(
                metadata,
                membership,
                self._object_index,
                self._chunk_store,
                self._access,
                targets,
                self._replicator,
                settings,
            ),
            settings,
        )
        confirmer = ReplicaConfirmer(membership, targets, self._replicator)
        streams = StreamScheduler(settings.upload_stall_timeout_seconds)
        self._parts = PartCollector(budget, settings.upload_stall_timeout_seconds)
        uploads = UploadReceiver(
            membership,
            self._access,
            targets,
            writer,
            self._replicator,
            confirmer,
            budget,
            streams,
            self._parts,
        )
        self.list_likely_holders = uploads.list_likely_holders
        self.predict_object = uploads.predict_object
        self.find_stored_chunks = uploads.find_stored_chunks
        self.receive_chunk = uploads.receive_chunk
        self.receive_part = uploads.receive_part
        self.store_update = uploads.store_update
        self.confirm_replicas = uploads.confirm_replicas
        files = VersionFileWriter(metadata, self._access, targets, writer, self._replicator, confirmer)
        self.store_file = files.store_file
        self.store_bytes = files.store_bytes
        self.store_parts = files.store_parts
        self.store_chunks = files.store_chunks
        self.store_chunk = files.store_chunk
        self.list_file_targets = files.list_file_targets
        self.confirm_file = files.confirm_file
        self.reimporter = Reimporter(
            metadata, self._access, targets, writer, self._replicator, self._repairer
        )
        losses = LossDetector(membership, self._access, self._replicator)
        self.confirm_loss = losses.confirm_loss
        self.confirm_absence = losses.confirm_absence

    def add_routes(self, internal_app: web.Application) -> None:
        self._access.add_routes(internal_app)
        self._range_reader.add_routes(internal_app)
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
        await self._parts.close()
        await self._reader.close()
        await self._access.close()
        self.spill_pool.close()
        self.archive_source.close()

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

    async def get_object(self, object_id: str) -> StoredObject:
        return (await read_entry(self._metadata, object_id)).stored_object

    async def refresh_object_index(self) -> ObjectIndex:
        await self._object_index.refresh()
        return self._object_index

    async def list_unrecorded_ids(self) -> set[str]:
        """Return the objects on this node's disk that have neither a record nor a tombstone."""
        object_ids = await self._access.run_disk_read(self._chunk_store.list_object_ids)
        return (await self.refresh_object_index()).select_unrecorded_ids(object_ids)

    async def get_composed_object(self, layout: FileLayout) -> StoredObject:
        """Return an object through which the read methods give the file of ``layout``."""
        own = await self.get_object(layout.source_ids[0])
        if own.replacement_id:
            return await self.get_object(own.replacement_id)
        return compose_object(
            layout, [own, *await asyncio.gather(*map(self.get_object, layout.source_ids[1:]))]
        )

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

    async def read_object(self, stored_object: StoredObject) -> bytes:
        return b"".join([piece async for piece in self.iterate_range(stored_object, 0, stored_object.size)])

    def get_chunk_nodes(self, stored_object: StoredObject, index: int) -> list[str]:
        """Return the live nodes that are recorded as holding the chunk, or most of a composed one.

        For a chunk that only the archive has, return the node that should read it.
        """
        if stored_object.sources:
            holders = [self.get_chunk_nodes(*chunk) for chunk in list_source_chunks(stored_object, index)]
            return holders[0] if all(holders) else []
        names = list_live_holders(self._membership, stored_object, index)
        if names or not stored_object.archive_id:
            return names
        # By position, so that one node reads the same layers of all inputs.
        live_names = sorted(node.name for node in self._membership.list_live_nodes())
        return live_names[index * len(live_names) // len(stored_object.chunks) :][:1]

    async def get_health(
        self, max_check_age_seconds: float = 0.0, verification_id: str | None = None
    ) -> StorageHealth:
        """Compare the current records with the disks. A drain is complete when its node has no replica."""
        checks = await self._disk_checker.check_live_disks(max_check_age_seconds, verification_id)
        return await self._compute_health(checks)

    async def get_recorded_health(self) -> StorageHealth:
        """Like ``get_health``, without a request to another node. Repair unrecords a missing replica."""
        readable_names = {node.name for node in self._membership.list_readable_nodes()}
        other_names = self._membership.get_nodes_by_name().keys() - readable_names
        return await self._compute_health(DiskChecks({}, other_names))

    async def _compute_health(self, checks: DiskChecks) -> StorageHealth:
        # After the checks, because no node reports a replica that a repair has unrecorded.
        archive_id, _ = await asyncio.gather(
            self.archive_source.find_archive_id(), self._object_index.refresh()
        )
        stored_objects = [entry.stored_object for entry in self._object_index.entries.values()]
        live_names = {node.name for node in self._membership.list_live_nodes()}
        state = (stored_objects, self._membership.get_nodes_by_name(), live_names, *checks)

        async def compute_with(archive_id: str | None, unused_chunks: Set[tuple[str, int]]) -> StorageHealth:
            # Monitoring polls this. Unchanged records are the same objects, so the comparison is cheap.
            inputs = (*state, archive_id, unused_chunks)
            for cached_inputs, cached in self._cached_healths:
                if cached_inputs == inputs:
                    return cached
            computed = await self._access.run_in_thread(compute_health, *inputs)
            self._cached_healths.append((inputs, computed))
            return computed

        health = await compute_with(archive_id, set())
        if health.archived_chunk_count and not await self.archive_source.is_reachable():
            health = await compute_with(archive_id := None, set())
        if health.unavailable_chunk_count and (
            unused := await self.find_unused_chunks(health.unavailable_chunks)
        ):
            health = await compute_with(archive_id, unused)
        return health

    async def add_offloaded_chunks(self, health: StorageHealth) -> StorageHealth:
        """Add the offloaded chunks that are unreadable. No node is to blame, so ``get_health`` omits them.

        Those of an archive that the operator has abandoned are not counted, like a recovery's losses.
        """
        if not (offloaded := self._object_index.offloaded.copy()):
            return health
        archive_id = await self.archive_source.find_archive_id()
        is_reachable = await self.archive_source.is_reachable()
        entries = {k: e for k, e in offloaded.items() if not is_reachable or e.archive_id != archive_id}
        chunks = {key: set(range(entry.chunk_count)) for key, entry in entries.items()}
        count = sum(entry.chunk_count for entry in entries.values() if entry.archive_id == archive_id)
        return health.model_copy(
            update={
                "unavailable_chunks": health.unavailable_chunks | chunks,
                "unavailable_chunk_count": health.unavailable_chunk_count + count,
            }
        )

    def list_accepting_nodes(self) -> list[NodeRecord]:
        """Return the writable nodes whose disks work and have room for a chunk."""
        return [
            node
            for node in self._membership.list_writable_nodes()
            if (heartbeat := self._membership.get_heartbeat(node.name))
            and heartbeat.free_bytes >= self._reserved_disk_bytes + MAX_CHUNK_BYTES
            and not heartbeat.is_disk_failing
        ]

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
