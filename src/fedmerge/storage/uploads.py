"""Receives the chunks of a member's update, and places them by layer."""

from collections.abc import Mapping
from functools import partial

from fedmerge.concurrency import run_for_each
from fedmerge.formats.byte_ranges import join_parts
from fedmerge.formats.dtypes import Array
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.protocol.messages import MAX_SMALL_UPDATE_BYTES
from fedmerge.relay.bodies import ByteStream
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.chunk_parts import PartCollector, list_part_sizes
from fedmerge.storage.confirmation import ReplicaConfirmer
from fedmerge.storage.placement import LayerSpan, find_position, find_primary_node
from fedmerge.storage.records import StoredObject
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.replica_file import Replica
from fedmerge.storage.replication import Locations, Replicator
from fedmerge.storage.streams import StreamScheduler
from fedmerge.storage.targets import TargetSelector
from fedmerge.storage.upload_plan import UploadPlan
from fedmerge.storage.writer import ChunkWriter, WriteGoal

_CHUNK_CONCURRENCY = 8


class UploadReceiver:
    def __init__(
        self,
        membership: Membership,
        access: ReplicaAccess,
        targets: TargetSelector,
        writer: ChunkWriter,
        replicator: Replicator,
        confirmer: ReplicaConfirmer,
        budget: MemoryBudget,
        streams: StreamScheduler,
        parts: PartCollector,
    ) -> None:
        self._membership = membership
        self._access = access
        self._targets = targets
        self._writer = writer
        self._replicator = replicator
        self._confirmer = confirmer
        self._budget = budget
        self._streams = streams
        self._parts = parts

    def predict_object(self, plan: UploadPlan) -> StoredObject:
        """Return the record of a pending upload, assuming that each chunk reaches its preferred nodes."""
        return StoredObject(
            object_id=plan.object_id,
            chunks=plan.chunks,
            replicas=tuple(map(tuple, self.list_likely_holders(plan))),
            disk_ids={node.name: node.disk_id for node in self._membership.list_writable_nodes()},
        )

    async def find_stored_chunks(self, plan: UploadPlan) -> set[int]:
        """Return the indices of the chunks that the member need not send again."""
        likely_names = self._get_likely_names(plan)
        locations = await self._replicator.locate_chunks(
            plan.object_id, plan.chunks, likely_names=likely_names
        )
        return set(locations.headers)

    async def receive_chunk(self, plan: UploadPlan, index: int, stream: ByteStream, *, owner: str) -> None:
        """Read chunk ``index`` from ``stream``, validate it, and return once enough replicas are durable.

        Buffers are shared fairly between values of ``owner``. Raises ``InvalidInputError`` for bad bytes,
        of which nothing is stored, and ``UnavailableError`` if the member should retry.
        """
        self._access.record_activity()
        size = plan.chunks[index].size
        async with self._budget.reserve_bytes(owner, size):
            payload = await self._streams.read_payload(stream, size, f"Chunk {index}")
            self._access.transferred_bytes["received"] += size
            await self._store_payload(plan, index, payload)

    async def receive_part(
        self, plan: UploadPlan, index: int, part_index: int, stream: ByteStream, *, owner: str
    ) -> None:
        """Like ``receive_chunk`` if this node has all other parts of the chunk. Otherwise keep the part."""
        self._access.record_activity()
        size, part_sizes = plan.chunks[index].size, list_part_sizes(plan.chunks[index].size)
        async with self._parts.open_chunk((plan.object_id, index), size, owner) as parts:
            label = f"Part {part_index} of chunk {index}"
            parts[part_index] = await self._streams.read_payload(stream, part_sizes[part_index], label)
            self._access.transferred_bytes["received"] += part_sizes[part_index]
            if len(parts) == len(part_sizes):
                pieces = [parts.pop(key) for key in sorted(parts)]
                payload = await self._access.run_computation(partial(join_parts, pieces), size)
                pieces.clear()  # The budget covers one copy.
                await self._store_payload(plan, index, payload.toreadonly())

    async def store_update(self, plan: UploadPlan, arrays: Mapping[str, Array]) -> StoredObject:
        """Like ``receive_chunk`` for every chunk and ``confirm_replicas``, for an update on this node."""
        positions = plan.positions
        if len(plan.chunks) == 1 and plan.chunks[0].size < MAX_SMALL_UPDATE_BYTES:
            # Such updates have no layer to keep together, and a local replica saves a request.
            positions = (
                find_position(self._targets.get_ring(), [self._membership.local_node.name]) or positions[0],
            )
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
                holders[index] = await self._write_chunk(replica, positions[index], plan.spans[index])

        process_ids = self._confirmer.get_process_ids()
        await run_for_each(store_chunk, range(len(plan.chunks)), _CHUNK_CONCURRENCY)
        locations = Locations(plan.object_id, plan.chunks, holders)
        return self._add_displaced_chunks(
            plan, await self._confirmer.confirm_writes(locations, positions, process_ids)
        )

    async def confirm_replicas(self, plan: UploadPlan) -> StoredObject:
        """Confirm enough intact, durable replicas of every chunk on active nodes, copying if needed."""
        record = await self._confirmer.confirm_object(
            plan.object_id, plan.chunks, plan.positions, self._get_likely_names(plan)
        )
        return self._add_displaced_chunks(plan, record)

    async def _store_payload(self, plan: UploadPlan, index: int, payload: memoryview) -> None:
        validate = partial(plan.validate_chunk, index, payload)
        replica = await self._access.run_computation(validate, len(payload))
        await self._write_chunk(replica, plan.positions[index], plan.spans[index])

    async def _write_chunk(self, replica: Replica, position: float, span: LayerSpan) -> list[NodeRecord]:
        goal = WriteGoal(self._targets.get_required_redundancy())
        return await self._writer.write_chunk(replica, position, goal, span)

    def _add_displaced_chunks(self, plan: UploadPlan, record: StoredObject) -> StoredObject:
        ring = self._targets.get_ring()
        displaced_chunks = tuple(
            (index, name)
            for index, span in enumerate(plan.spans)
            if (name := find_primary_node(ring, span)) and name not in record.replicas[index]
        )
        return record.model_copy(update={"displaced_chunks": displaced_chunks})

    def list_likely_holders(self, plan: UploadPlan) -> list[list[str]]:
        """Return the nodes that should store each chunk. The first is the preferred one to receive it."""
        placements = list(zip(plan.positions, plan.spans, strict=True))
        names = {
            placement: [node.name for node in self._targets.list_likely_holders(*placement)]
            for placement in set(placements)
        }
        return [names[placement] for placement in placements]

    def _get_likely_names(self, plan: UploadPlan) -> set[str]:
        return {name for names in self.list_likely_holders(plan) for name in names}
