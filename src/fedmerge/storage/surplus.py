"""Frees a filling disk of the replicas without which a chunk still has its redundancy.

A node stops confirming a replica before it asks the others for theirs. So of two nodes that release one chunk
at once, at least one does not count the other, and no repair records a replica that is about to be deleted.
"""

import asyncio
import math
import random
import time

from fedmerge.membership.records import require_active_node
from fedmerge.membership.view import Membership
from fedmerge.metadata.store import Guard, KeyUnchanged, MetadataStore, PrefixUnchanged
from fedmerge.storage.chunk_store import ChunkStore
from fedmerge.storage.health import compute_name_coverage
from fedmerge.storage.holds import HOLD_PREFIX, find_oldest_hold
from fedmerge.storage.object_index import OBJECT_PREFIX, ObjectEntry, ObjectIndex, build_object_writes
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.replication import Replicator
from fedmerge.storage.settings import StorageSettings
from fedmerge.storage.targets import TargetSelector

# Of the disk, per call. Otherwise the first of several full nodes would release all surplus replicas.
_MAX_RELEASED_FRACTION = 0.05
_MAX_FAILED_SCAN_TIME_FRACTION = 0.05


class SurplusReleaser:
    def __init__(
        self,
        store: MetadataStore,
        membership: Membership,
        object_index: ObjectIndex,
        chunk_store: ChunkStore,
        access: ReplicaAccess,
        targets: TargetSelector,
        replicator: Replicator,
        settings: StorageSettings,
    ) -> None:
        self._store = store
        self._membership = membership
        self._object_index = object_index
        self._chunk_store = chunk_store
        self._access = access
        self._targets = targets
        self._replicator = replicator
        self._settings = settings

    async def release_replicas(self) -> None:
        name = self._membership.local_node.name
        excess = self._targets.get_used_disk_fraction(name) - self._settings.surplus_release_disk_fraction
        heartbeat = self._membership.get_heartbeat(name)
        # A backup copies one disk after another, and could miss a chunk that moves.
        if heartbeat is None or excess <= 0 or await find_oldest_hold(self._store) < math.inf:
            return
        max_bytes, released_bytes = min(excess, _MAX_RELEASED_FRACTION) * heartbeat.total_bytes, 0
        others = {node.name: node for node in self._membership.list_writable_nodes() if node.name != name}
        start_time, entries = time.monotonic(), list(self._object_index.entries.values())
        random.shuffle(entries)  # Nodes then rarely release one object at once, which fails.
        for entry in entries:
            await asyncio.sleep(0)
            indices, planned_bytes = set(), released_bytes
            redundancy = self._targets.get_object_redundancy(entry.stored_object)
            for index, names in enumerate(entry.stored_object.replicas):
                if (
                    name in names
                    and planned_bytes < max_bytes
                    and redundancy.is_met_by(compute_name_coverage(names, others))
                ):
                    indices.add(index)
                    planned_bytes += entry.stored_object.chunks[index].size
            if indices:
                released_bytes += await self._release_chunks(entry, indices)
        await self._object_index.refresh()
        if not released_bytes:
            delay = (time.monotonic() - start_time) / _MAX_FAILED_SCAN_TIME_FRACTION
            await asyncio.sleep(min(delay, self._settings.min_scrub_interval_seconds) * random.random())

    async def _release_chunks(self, entry: ObjectEntry, indices: set[int]) -> int:
        """Return the number of bytes released."""
        record, local_name = entry.stored_object, self._membership.local_node.name
        redundancy = self._targets.get_object_redundancy(record)
        self._chunk_store.start_release(record.object_id, indices)
        try:
            locations = await self._replicator.locate_chunks(
                record.object_id,
                record.chunks,
                likely_names=record.disk_ids,
                verification="digest",
                redundancy=redundancy,
            )
            confirmed, nodes = locations.create_record(), self._membership.get_nodes_by_name()
            replicas, released = list(record.replicas), []
            for index in indices:
                names = tuple(name for name in record.replicas[index] if name != local_name)
                confirmed_names = set(names) & set(confirmed.replicas[index])
                if redundancy.is_met_by(compute_name_coverage(confirmed_names, nodes)):
                    replicas[index] = names
                    released.append(index)
            guards: list[Guard] = [KeyUnchanged(OBJECT_PREFIX + record.object_id, entry.revision)]
            guards += [require_active_node(*item) for item in confirmed.disk_ids.items()]
            guards.append(PrefixUnchanged(HOLD_PREFIX, 0))  # No backup has started since the scan began.
            writes = build_object_writes(record.model_copy(update={"replicas": tuple(replicas)}))
            if not released or await self._store.commit(guards, writes) is None:
                return 0
            indices = indices.difference(released)  # These stay unconfirmed, also if their deletion stalls.
            await self._access.run_disk_read(self._chunk_store.finish_release, record.object_id, released)
            return sum(record.chunks[index].size for index in released)
        finally:
            self._chunk_store.cancel_release(record.object_id, indices)
