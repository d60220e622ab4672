"""A node's background loops: deletion, the decision which objects to repair, displaced chunks, and the scrub.

No node leads. Each object's repair falls to one live node by rendezvous hashing, and after a timeout
to the next in rank. A node that misses one of its own recorded replicas repairs that object itself.
"""

import asyncio
import hashlib
import logging
import random
import time
from collections.abc import Awaitable, Callable, Mapping

from fedmerge.concurrency import cancel_tasks, run_for_each
from fedmerge.errors import UnavailableError
from fedmerge.membership.records import NodeRecord, NodeState
from fedmerge.membership.topology import FULL_REPLICA_COUNT
from fedmerge.membership.view import Membership
from fedmerge.storage.chunk_store import ChunkStore
from fedmerge.storage.collection import GarbageCollector
from fedmerge.storage.disk_check import DiskChecker
from fedmerge.storage.health import compute_name_coverage, get_valid_holders
from fedmerge.storage.object_index import (
    ObjectEntry,
    ObjectIndex,
)
from fedmerge.storage.offloaded_replicas import OffloadedReplicaReleaser
from fedmerge.storage.reader import ChunkReader
from fedmerge.storage.records import ChunkHeader, StoredObject
from fedmerge.storage.repair import Repairer
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.replica_file import Replica
from fedmerge.storage.scrub import Scrubber
from fedmerge.storage.settings import StorageSettings
from fedmerge.storage.surplus import SurplusReleaser
from fedmerge.storage.targets import TargetSelector

logger = logging.getLogger(__name__)

_REPAIR_CONCURRENCY = 2
_RETRY_INTERVAL_COUNT = 5  # A failed repair waits this many maintenance intervals.
_MAX_SCAN_TIME_FRACTION = 0.05


class Maintenance:
    def __init__(
        self,
        collector: GarbageCollector,
        offloaded_releaser: OffloadedReplicaReleaser,
        membership: Membership,
        object_index: ObjectIndex,
        chunk_store: ChunkStore,
        access: ReplicaAccess,
        reader: ChunkReader,
        targets: TargetSelector,
        repairer: Repairer,
        disk_checker: DiskChecker,
        scrubber: Scrubber,
        releaser: SurplusReleaser,
        settings: StorageSettings,
    ) -> None:
        self._collector = collector
        self._offloaded_releaser = offloaded_releaser
        self._membership = membership
        self._object_index = object_index
        self._chunk_store = chunk_store
        self._access = access
        self._reader = reader
        self._targets = targets
        self._repairer = repairer
        self._disk_checker = disk_checker
        self._scrubber = scrubber
        self._releaser = releaser
        self._settings = settings
        self._last_live_times: dict[str, float] = {}
        self._retry_times: dict[tuple[str, int], float] = {}
        self._damage_times: dict[tuple[str, int], float] = {}
        self._tasks: list[asyncio.Task[None]] = []

    def start(self) -> None:
        settings = self._settings
        loops = (
            (self._collector.collect_garbage, settings.maintenance_interval_seconds),
            (self._offloaded_releaser.release_replicas, settings.maintenance_interval_seconds),
            (self._repair_objects, settings.maintenance_interval_seconds),
            (self._fetch_displaced_chunks, settings.maintenance_interval_seconds),
            (self._add_third_replicas, settings.third_replica_idle_seconds / 2),
            (self._releaser.release_replicas, settings.maintenance_interval_seconds / 4),
            (self._restore_replicas, settings.maintenance_interval_seconds),
            (self._report_disk_failure, settings.maintenance_interval_seconds),
            (self._scrubber.scrub_replicas, settings.min_scrub_interval_seconds),
        )
        self._tasks = [asyncio.create_task(_run_periodically(*loop)) for loop in loops]

    async def close(self) -> None:
        await cancel_tasks(self._tasks)

    async def _report_disk_failure(self) -> None:
        read_count = self._access.completed_read_count
        try:
            is_writable = await self._access.run_disk_read(self._chunk_store.check_writability)
        finally:  # On a disk that is only overloaded, other reads complete before the timeout.
            self._membership.is_disk_stalled = self._access.completed_read_count == read_count
        self._membership.is_disk_failing = not is_writable

    async def _repair_objects(self) -> None:
        try:
            missing_replicas = await self._disk_checker.check_local_disk()
        except UnavailableError as error:  # The other nodes' chunks need no read of this disk.
            logger.info("The local disk check failed: %s", error)
            missing_replicas = {}
        now = time.monotonic()
        entries = list(self._object_index.entries.values())
        nodes = self._membership.get_nodes_by_name()
        readable_names = {node.name for node in self._membership.list_readable_nodes()}
        for name in nodes:
            if name in readable_names or name not in self._last_live_times:
                self._last_live_times[name] = now
        damaged, overdue, damage_times = [], [], {}
        for entry in entries:
            record = entry.stored_object
            if record.object_id in missing_replicas:
                damaged.append(entry)
            elif self._needs_repair(record, nodes, now) and (rank := self._get_rank(record)) is not None:
                key = (record.object_id, entry.revision)
                damage_times[key] = self._damage_times.get(key, now)
                if rank == 0:
                    damaged.append(entry)
                elif now - damage_times[key] >= rank * self._settings.repair_takeover_seconds:
                    overdue.append(entry)
            await asyncio.sleep(0)
        self._damage_times = damage_times
        scan_seconds = time.monotonic() - now
        self._retry_times = {
            key: retry_time for key, retry_time in self._retry_times.items() if retry_time > now
        }
        await run_for_each(self._repair_entry, damaged, _REPAIR_CONCURRENCY)
        random.shuffle(overdue)  # Nodes that help a busy one then rarely copy the same object.
        await run_for_each(self._take_over_repair, overdue, _REPAIR_CONCURRENCY)
        if scan_seconds > self._settings.maintenance_interval_seconds * _MAX_SCAN_TIME_FRACTION:
            await asyncio.sleep(
                min(scan_seconds / _MAX_SCAN_TIME_FRACTION, self._settings.repair_delay_seconds)
            )

    def _needs_repair(self, record: StoredObject, nodes: Mapping[str, NodeRecord], now: float) -> bool:
        active = {
            name: node
            for name, node in get_valid_holders(record, nodes).items()
            if node.state is NodeState.ACTIVE
        }
        if record.missing_indices or len(active) < len(record.disk_ids):
            return True
        recently_live = {
            name: node
            for name, node in active.items()
            if now - self._last_live_times[name] <= self._settings.repair_delay_seconds
        }
        redundancy = self._targets.get_object_redundancy(record)
        coverages = (compute_name_coverage(names, recently_live) for names in set(record.replicas))
        # Below the minimum, the search for an unrecorded replica is useful even without a target.
        return any(
            not redundancy.minimum.is_met_by(held) or self._repairer.plan_copy(held, redundancy, "repair")
            for held in coverages
        )

    def _get_rank(self, record: StoredObject) -> int | None:
        """Return this node's index in the object's order of repairers, or None if it is not readable."""

        def compute_rank(node: NodeRecord) -> bytes:
            return hashlib.sha256(f"{record.object_id}/{node.name}".encode()).digest()

        nodes = sorted(self._membership.list_readable_nodes(), key=compute_rank)
        return next((index for index, node in enumerate(nodes) if self._access.is_local(node)), None)

    async def _take_over_repair(self, entry: ObjectEntry) -> None:
        """Repair ``entry`` unless its record has changed. The next attempt needs another full timeout."""
        current = self._object_index.entries.get(entry.stored_object.object_id)
        if current is not None and current.revision == entry.revision:
            await self._repair_entry(entry)
            del self._damage_times[entry.stored_object.object_id, entry.revision]

    async def _repair_entry(self, entry: ObjectEntry) -> None:
        key = (entry.stored_object.object_id, entry.revision)
        if key not in self._retry_times and not await self._repairer.repair_object(entry):
            delay = _RETRY_INTERVAL_COUNT * self._settings.maintenance_interval_seconds
            self._retry_times[key] = time.monotonic() + delay

    async def _fetch_displaced_chunks(self) -> None:
        """Store the chunks that went elsewhere while this node, their primary node, was down or slow."""
        entries = [
            entry for entry in self._object_index.entries.values() if entry.stored_object.displaced_chunks
        ]
        await run_for_each(self._fetch_own_chunks, entries, _REPAIR_CONCURRENCY)

    async def _fetch_own_chunks(self, entry: ObjectEntry) -> None:
        record, node = entry.stored_object, self._membership.local_node
        indices = [index for index, name in record.displaced_chunks if name == node.name]
        if not indices or node not in self._targets.list_available_nodes():
            return
        try:
            headers = await self._access.list_headers(node, record.object_id, len(record.chunks), "header")
            for index in set(indices) - {header.index for header in headers}:
                header = ChunkHeader(object_id=record.object_id, index=index, chunk=record.chunks[index])
                payload = await self._reader.fetch_remote_chunk(record, index)
                await self._access.write_replica(node, Replica(header, payload), is_low_priority=True)
        except UnavailableError as error:
            logger.debug("Displaced chunks of %s are not fetched yet: %s", record.object_id, error)
        else:
            await self._repair_entry(entry)  # It finds the new replicas and records them.

    async def _add_third_replicas(self) -> None:
        for object_id in list(self._object_index.entries):
            await asyncio.sleep(0)
            if not self._access.is_idle:
                return
            if (entry := self._object_index.entries.get(object_id)) is None:
                continue
            record = entry.stored_object
            holders = get_valid_holders(record, self._membership.get_nodes_by_name())
            redundancy = self._targets.get_object_redundancy(record).raise_host_count(FULL_REPLICA_COUNT)
            coverages = (compute_name_coverage(names, holders) for names in set(record.replicas))
            goals = (self._repairer.plan_copy(held, redundancy, "idle") for held in coverages)
            if any(goals) and self._get_rank(record) == 0:
                await self._repairer.repair_object(entry, FULL_REPLICA_COUNT, "idle")

    async def _restore_replicas(self) -> None:
        """Hash the quarantined files again, because a read error or a wrong read can be transient."""
        failed_seconds = 0.0
        for object_id, index in await self._access.run_disk_read(self._chunk_store.list_quarantined_replicas):
            entry, start_time = self._object_index.entries.get(object_id), time.monotonic()
            if entry is None or index >= len(entry.stored_object.chunks):
                continue
            header = ChunkHeader(object_id=object_id, index=index, chunk=entry.stored_object.chunks[index])
            try:
                if await self._access.run_disk_read(self._chunk_store.restore_replica, header):
                    self._retry_times.pop((object_id, entry.revision), None)
                    continue
            except UnavailableError as error:
                logger.warning("Restoring chunk %d of %s failed: %s", index, object_id, error)
            failed_seconds += time.monotonic() - start_time
        await self._scrubber.throttle_reads(failed_seconds)


async def _run_periodically(function: Callable[[], Awaitable[None]], interval_seconds: float) -> None:
    while True:
        await asyncio.sleep(interval_seconds)
        try:
            await function()
        except UnavailableError as error:
            logger.info("Storage maintenance is postponed: %s", error)
        except Exception:
            logger.exception("Storage maintenance failed")
