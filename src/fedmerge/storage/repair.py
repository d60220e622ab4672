"""Repair of one object: locate its chunks, copy those with too few replicas, record the result.

The same steps serve a lost node, an empty or old disk, a corrupt replica, a drain and the third replica.
A chunk that no node has comes from the archive.
Repair never deletes bytes, and its transaction fails if the record changed, so concurrent repairs and a
concurrent deletion are safe.
"""

import logging
from collections.abc import Mapping

from fedmerge.concurrency import run_for_each
from fedmerge.errors import UnavailableError
from fedmerge.membership.records import NodeRecord, NodeState, require_active_node
from fedmerge.membership.topology import Coverage, Redundancy
from fedmerge.membership.view import Membership
from fedmerge.metadata.store import Guard, KeyUnchanged, MetadataStore
from fedmerge.storage.archived_chunks import ArchiveSource
from fedmerge.storage.health import get_valid_holders, is_holder_retired
from fedmerge.storage.object_index import OBJECT_PREFIX, ObjectEntry, build_object_writes
from fedmerge.storage.placement import find_position
from fedmerge.storage.records import ChunkHeader, StoredObject
from fedmerge.storage.replica_file import Replica
from fedmerge.storage.replication import Locations, Replicator
from fedmerge.storage.targets import Priority, TargetSelector
from fedmerge.storage.writer import ChunkWriter, WriteGoal

logger = logging.getLogger(__name__)

_COPY_CONCURRENCY = 2


def build_repaired_record(
    recorded: StoredObject, locations: Locations, nodes: Mapping[str, NodeRecord], redundancy: Redundancy
) -> StoredObject:
    """Record what the nodes confirmed, without forgetting a location that may still be needed.

    A node that did not answer stays recorded. A draining node stays until the active ones meet
    ``redundancy``. A chunk that was found nowhere keeps all its recorded nodes, except those declared lost.
    """
    valid = get_valid_holders(recorded, nodes)
    deficient_indices = set(locations.list_deficient_indices(redundancy))
    confirmed = locations.create_record()
    disk_ids, generations = (
        recorded.disk_ids | confirmed.disk_ids,
        recorded.generations | confirmed.generations,
    )
    replicas = []
    for index, recorded_names in enumerate(recorded.replicas):
        confirmed_names = {node.name for node in locations.holders[index]}
        names = set(confirmed.replicas[index])
        for name in recorded_names:
            if not confirmed_names:
                is_kept = not is_holder_retired(recorded, name, nodes)
            elif name not in valid or (name in locations.answered_names and name not in confirmed_names):
                is_kept = False
            else:
                is_kept = valid[name].state is NodeState.ACTIVE or index in deficient_indices
            if is_kept:
                names.add(name)
        replicas.append(tuple(sorted(names)))
    kept_names = sorted({name for names in replicas for name in names})
    repaired = StoredObject(
        object_id=recorded.object_id,
        chunks=recorded.chunks,
        replicas=tuple(replicas),
        replacement_id=recorded.replacement_id,
        is_declared_lost=recorded.is_declared_lost and bool(locations.list_missing_indices()),
        archive_id=recorded.archive_id,
        unarchived_indices=recorded.unarchived_indices,
        has_descriptor_chunk=recorded.has_descriptor_chunk,
        disk_ids={name: disk_ids[name] for name in kept_names},
        generations={name: generations[name] for name in kept_names if name in generations},
        missing_indices=tuple(
            index
            for index in locations.list_missing_indices()
            if valid.keys() & replicas[index] <= locations.answered_names
            # A holder may be down. The archiver would then wait for a chunk that is not there.
            or ((recorded.is_declared_lost or recorded.archive_id) and index in recorded.missing_indices)
        ),
        # ``disk_ids`` does not keep this fact, because another chunk can be copied to the new disk.
        replaced_disk_indices=tuple(
            index
            for index in locations.list_missing_indices()
            if index in recorded.replaced_disk_indices or not valid.keys() >= set(replicas[index])
        ),
        displaced_chunks=tuple(
            (index, name) for index, name in recorded.displaced_chunks if name not in replicas[index]
        ),
    )
    # The archive has failed to provide a missing chunk, so its file can be damaged.
    return repaired.add_unarchived_indices(i for i in recorded.missing_indices if locations.holders[i])


class Repairer:
    def __init__(
        self,
        store: MetadataStore,
        membership: Membership,
        targets: TargetSelector,
        replicator: Replicator,
        writer: ChunkWriter,
        archive: ArchiveSource,
    ) -> None:
        self._writer = writer
        self._archive = archive
        self._store = store
        self._membership = membership
        self._targets = targets
        self._replicator = replicator
        self.copied_chunk_count = 0

    def plan_copy(self, held: Coverage, redundancy: Redundancy, priority: Priority) -> WriteGoal | None:
        """Return how to bring a chunk closer to ``redundancy``, or None if no node can take a replica.

        A chunk that one failure would destroy is urgent, whatever ``priority`` is.
        """
        if redundancy.is_met_by(held):
            return None
        if not redundancy.minimum.is_met_by(held):
            # Without a second zone, a second host is still worth a copy.
            for required in (redundancy.minimum, redundancy.minimum._replace(zone_count=0)):
                if self._targets.has_target(held, required, "urgent"):
                    return WriteGoal(required)
        elif self._targets.has_target(held, redundancy, priority):
            return WriteGoal(redundancy._replace(host_count=len(held.hosts) + 1), priority=priority)
        return None

    async def repair_object(
        self, entry: ObjectEntry, min_host_count: int = 0, priority: Priority = "repair"
    ) -> bool:
        """Return whether every chunk now has the object's redundancy, and ``min_host_count`` hosts."""
        recorded = entry.stored_object
        await self._membership.refresh()  # An older view would take a node's new disk id for a stale one.
        nodes = self._membership.get_nodes_by_name()
        # A drain gives up a replica, so the remaining ones must be intact and not merely present.
        verify = any(node.state is NodeState.DRAINING for node in get_valid_holders(recorded, nodes).values())
        locations = await self._replicator.locate_chunks(
            recorded.object_id, recorded.chunks, verification="digest" if verify else "header"
        )
        ring = self._targets.get_ring()
        redundancy = self._targets.get_object_redundancy(recorded).raise_host_count(min_host_count)
        unstored_indices: set[int] = set()

        async def copy_chunk(index: int) -> None:
            # The nodes after a holder have the neighbouring layers, so the merge still reads locally.
            position = find_position(ring, recorded.replicas[index]) or index / len(recorded.chunks)
            holders, is_copied = locations.holders[index], False
            if not holders and recorded.archive_id:
                if (restored := await self._restore_archived_chunk(recorded, index, position)) == []:
                    unstored_indices.add(index)
                holders += restored or []
                is_copied = bool(holders)
            for _ in range(redundancy.host_count):
                goal = self.plan_copy(locations.get_coverage(index), redundancy, priority)
                if goal is None or not holders:
                    break
                try:
                    await self._replicator.add_replicas(locations, index, position, goal)
                    is_copied = True
                except UnavailableError as error:
                    level = logging.DEBUG if goal.priority == "idle" else logging.WARNING
                    logger.log(level, "Repair of object %s is incomplete: %s", recorded.object_id, error)
                    break
            self.copied_chunk_count += is_copied

        await run_for_each(copy_chunk, locations.list_deficient_indices(redundancy), _COPY_CONCURRENCY)
        if unstored_indices:  # The record would call them missing, although the archive serves them.
            return False
        is_recorded = await self._write_record(entry, locations, nodes)
        return is_recorded and not locations.list_deficient_indices(redundancy)

    async def _restore_archived_chunk(
        self, recorded: StoredObject, index: int, position: float
    ) -> list[NodeRecord] | None:
        """Return the nodes that hold the chunk now, or None if the archive does not provide it."""
        replica = None
        header = ChunkHeader(object_id=recorded.object_id, index=index, chunk=recorded.chunks[index])
        try:
            replica = Replica(header, await self._archive.fetch_chunk(recorded, index))
            goal = WriteGoal(self._targets.get_required_redundancy())
            return await self._writer.write_chunk(replica, position, goal)
        except UnavailableError as error:
            logger.warning("Repair from the archive failed: %s", error.__cause__ or error)
            return None if replica is None else []

    async def record_replicas(self, entry: ObjectEntry) -> bool:
        """Record the replicas that the nodes have now. Return false if the record or a node has changed."""
        await self._membership.refresh()
        nodes, recorded = self._membership.get_nodes_by_name(), entry.stored_object
        locations = await self._replicator.locate_chunks(recorded.object_id, recorded.chunks)
        return await self._write_record(entry, locations, nodes)

    async def _write_record(
        self, entry: ObjectEntry, locations: Locations, nodes: Mapping[str, NodeRecord]
    ) -> bool:
        recorded = entry.stored_object
        repaired = build_repaired_record(
            recorded, locations, nodes, self._targets.get_configured_redundancy()
        )
        if repaired == recorded:
            return True
        guards: list[Guard] = [KeyUnchanged(OBJECT_PREFIX + recorded.object_id, entry.revision)]
        guards += [require_active_node(*item) for item in locations.create_record().disk_ids.items()]
        return await self._store.commit(guards, build_object_writes(repaired)) is not None
