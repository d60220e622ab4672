"""The last check before an object is committed: enough running nodes have intact, durable replicas."""

from collections.abc import Mapping, Sequence, Set

from fedmerge.concurrency import run_for_each
from fedmerge.errors import ConflictError, UnavailableError
from fedmerge.membership.topology import Redundancy
from fedmerge.membership.view import Membership
from fedmerge.storage.placement import find_position
from fedmerge.storage.records import ChunkDescriptor, StoredObject
from fedmerge.storage.replication import Locations, Replicator
from fedmerge.storage.targets import TargetSelector
from fedmerge.storage.writer import WriteGoal

_CHUNK_CONCURRENCY = 8
_MAX_CONFIRMATION_ATTEMPT_COUNT = 4


class ReplicaConfirmer:
    def __init__(self, membership: Membership, targets: TargetSelector, replicator: Replicator) -> None:
        self._membership = membership
        self._targets = targets
        self._replicator = replicator

    async def confirm_object(
        self,
        object_id: str,
        chunks: Sequence[ChunkDescriptor],
        positions: Sequence[float],
        likely_names: Set[str],
    ) -> StoredObject:
        """Return the answers of one search that needed no copy, and during which no holder stopped."""

        async def copy_chunk(index: int) -> None:
            position = copy_positions[index] or positions[index]
            await self._replicator.add_replicas(locations, index, position, WriteGoal(required))

        for _ in range(_MAX_CONFIRMATION_ATTEMPT_COUNT):
            process_ids = self.get_process_ids()
            locations = await self._replicator.locate_chunks(
                object_id, chunks, likely_names=likely_names, verification="checksums"
            )
            required = self._targets.get_required_redundancy()
            if deficient := locations.list_deficient_indices(required):
                copy_positions = {
                    i: self._find_copy_position(locations, i, positions[i], required) for i in deficient
                }
                if uncopyable := [i for i in deficient if not (locations.holders[i] and copy_positions[i])]:
                    await self._check_unverified_replicas(locations, uncopyable)
                await run_for_each(copy_chunk, deficient, _CHUNK_CONCURRENCY)
            elif not self._has_stopped_holder(locations, process_ids):
                return locations.create_record()
            likely_names = {node.name for nodes in locations.holders for node in nodes}
        raise UnavailableError("insufficient_replicas", f"The replicas of {object_id} fail after each copy.")

    async def confirm_writes(
        self, locations: Locations, positions: Sequence[float], process_ids: Mapping[str, str]
    ) -> StoredObject:
        """Return the record of chunks that were written since the nodes had ``process_ids``."""
        record = locations.create_record()
        is_deficient = locations.list_deficient_indices(self._targets.get_required_redundancy())
        if not (is_deficient or self._has_stopped_holder(locations, process_ids)):
            return record
        try:
            return await self.confirm_object(record.object_id, record.chunks, positions, set(record.disk_ids))
        except ConflictError as error:
            raise UnavailableError(error.code, error.message) from error

    def get_process_ids(self) -> dict[str, str]:
        names = self._membership.get_nodes_by_name()
        return {
            name: heartbeat.process_id
            for name in names
            if (heartbeat := self._membership.get_heartbeat(name))
        }

    def _find_copy_position(
        self, locations: Locations, index: int, position: float, required: Redundancy
    ) -> float | None:
        """Return the positive ring position of a node that answered, and whose host or zone the chunk needs.

        Another node may still verify its replica, and would have to start again after a copy.
        """
        held = locations.get_coverage(index)
        for node in self._targets.list_candidates(position):
            if node.name in locations.answered_names and required.is_advanced_by(held, node):
                return find_position(self._targets.get_ring(), [node.name])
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

    def _has_stopped_holder(self, locations: Locations, earlier_process_ids: Mapping[str, str]) -> bool:
        """Such a node may have started with an older copy of its disk, which has the same disk id."""
        running_names = {name for name, _ in self.get_process_ids().items() & earlier_process_ids.items()}
        return any(node.name not in running_names for nodes in locations.holders for node in nodes)
