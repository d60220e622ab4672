"""Finding out where an object's chunks really are, and copying those that have too few replicas."""

import asyncio
import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

from aiohttp import web
from pydantic import TypeAdapter

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.formats.schema import Schema
from fedmerge.membership.features import is_upgraded
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord, NodeState
from fedmerge.membership.topology import Coverage, Redundancy, compute_coverage
from fedmerge.membership.view import Membership
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.hedging import HedgeDelay
from fedmerge.storage.records import ChunkDescriptor, ChunkHeader, ObjectId, StoredObject
from fedmerge.storage.replica_access import VERIFY_TIMEOUT_SECONDS, ReplicaAccess
from fedmerge.storage.targets import Priority, TargetSelector
from fedmerge.storage.verified_files import Verification
from fedmerge.storage.writer import ChunkWriter, WriteGoal

_COPY_PATH = "/internal/storage/copy"
_MIN_WIDEN_SEARCH_SECONDS = 0.5
# For a node whose disk hangs while it still answers heartbeats.
_LIST_TIMEOUT_SECONDS = 15.0
_COPY_TIMEOUT_SECONDS = 120.0
# A node of feature version 0 refuses these. It ignores zones, and adds a third replica only while it is idle.
_FEATURE_1_FIELDS = {"held_zones", "zone_count", "priority"}
_NODE_LIST = TypeAdapter(list[NodeRecord])


class _CopyRequest(Schema):
    object_id: ObjectId
    index: int
    position: float
    held_hosts: frozenset[str]
    replica_count: int
    held_zones: frozenset[str] = frozenset()
    zone_count: int = 0
    priority: Priority = "urgent"


@dataclass
class Locations:
    """``holders[i]`` are the nodes that confirmed a durable replica of ``chunks[i]``."""

    object_id: str
    chunks: tuple[ChunkDescriptor, ...]
    holders: list[list[NodeRecord]]
    headers: dict[int, ChunkHeader] = field(default_factory=dict)
    answered_names: set[str] = field(default_factory=set)

    def list_active_holders(self, index: int) -> list[NodeRecord]:
        return [node for node in self.holders[index] if node.state is NodeState.ACTIVE]

    def get_coverage(self, index: int) -> Coverage:
        return compute_coverage(self.list_active_holders(index))

    def list_deficient_indices(self, redundancy: Redundancy) -> list[int]:
        return [i for i in range(len(self.chunks)) if not redundancy.is_met_by(self.get_coverage(i))]

    def list_missing_indices(self) -> list[int]:
        return [index for index, nodes in enumerate(self.holders) if not nodes]

    def create_record(self) -> StoredObject:
        holders = [self.list_active_holders(index) for index in range(len(self.chunks))]
        disk_ids = {node.name: node.disk_id for nodes in holders for node in nodes}
        if any(disk_ids[node.name] != node.disk_id for nodes in holders for node in nodes):
            raise UnavailableError(
                "disk_replaced", f"A disk was replaced while {self.object_id} was written."
            )
        return StoredObject(
            object_id=self.object_id,
            chunks=self.chunks,
            replicas=tuple(tuple(sorted(node.name for node in nodes)) for nodes in holders),
            disk_ids=disk_ids,
            generations={
                node.name: node.generation for nodes in holders for node in nodes if node.generation
            },
        )


class Replicator:
    def __init__(
        self,
        access: ReplicaAccess,
        writer: ChunkWriter,
        targets: TargetSelector,
        membership: Membership,
        peers: PeerClient,
        budget: MemoryBudget,
    ) -> None:
        self._budget = budget
        self._access = access
        self._writer = writer
        self._targets = targets
        self._membership = membership
        self._peers = peers
        self._widen_delay = HedgeDelay(_MIN_WIDEN_SEARCH_SECONDS)

    def add_routes(self, internal_app: web.Application) -> None:
        internal_app.router.add_post(_COPY_PATH, self._handle_copy)

    async def locate_chunks(
        self,
        object_id: str,
        chunks: Sequence[ChunkDescriptor],
        *,
        likely_names: Collection[str] | None = None,
        verification: Verification = "header",
        redundancy: Redundancy | None = None,
    ) -> Locations:
        """Ask the live nodes for their durable replicas. A node that fails to answer counts as having none.

        With ``likely_names``, those nodes are asked first, and the search ends as soon as every chunk has
        ``redundancy``, by default that of a confirmation. So a commit usually asks few nodes and never waits
        for a paused one that it does not need.
        """
        locations = Locations(object_id, tuple(chunks), [[] for _ in chunks])
        redundancy = redundancy or self._targets.get_required_redundancy()
        timeout_seconds = VERIFY_TIMEOUT_SECONDS if verification == "digest" else _LIST_TIMEOUT_SECONDS

        async def ask_node(node: NodeRecord) -> None:
            start_time = time.monotonic()
            try:
                async with asyncio.timeout(timeout_seconds):
                    headers = await self._access.list_headers(node, object_id, len(chunks), verification)
            except (FedmergeError, OSError):
                return
            if verification != "digest":
                self._widen_delay.record_duration(time.monotonic() - start_time)
            locations.answered_names.add(node.name)
            for header in headers:
                if header.chunk.digest == chunks[header.index].digest:
                    locations.holders[header.index].append(node)
                    locations.headers[header.index] = header

        def is_complete() -> bool:
            return likely_names is not None and not locations.list_deficient_indices(redundancy)

        nodes = self._membership.list_readable_nodes()
        tasks = {asyncio.create_task(ask_node(node)) for node in nodes if node.name in (likely_names or ())}
        try:
            if tasks:
                await asyncio.wait(tasks, timeout=self._widen_delay.seconds)
            if not is_complete():
                others = [node for node in nodes if node.name not in (likely_names or ())]
                tasks |= {asyncio.create_task(ask_node(node)) for node in others}
                for next_answer in asyncio.as_completed(tasks):
                    await next_answer
                    if is_complete():
                        break
        finally:
            await cancel_tasks(tasks)
        return locations

    async def add_replicas(self, locations: Locations, index: int, position: float, goal: WriteGoal) -> None:
        """Have a holder copy chunk ``index`` until ``locations``, which is updated, meets ``goal``."""
        errors = []
        for source in tuple(locations.holders[index]):
            held = locations.get_coverage(index)
            request = _CopyRequest(
                object_id=locations.object_id,
                index=index,
                position=position,
                held_hosts=held.hosts,
                held_zones=held.zones,
                replica_count=goal.required.host_count,
                zone_count=goal.required.zone_count,
                priority=goal.priority,
            )
            try:
                written = await self._request_copy(source, request)
            except FedmergeError as error:
                errors.append(str(error))
                if error.code == "replica_not_found":  # Opening it for the copy showed that it is corrupt.
                    locations.holders[index].remove(source)
            else:
                locations.holders[index] += written
                return
        raise UnavailableError("insufficient_replicas", f"Copying chunk {index} failed. {' '.join(errors)}")

    async def _request_copy(self, source: NodeRecord, request: _CopyRequest) -> list[NodeRecord]:
        if self._access.is_local(source):
            return await self._copy_chunk(request)
        return _NODE_LIST.validate_json(
            await self._peers.request_bytes(
                source,
                "POST",
                _COPY_PATH,
                data=request.model_dump_json(exclude=None if is_upgraded([source]) else _FEATURE_1_FIELDS),
                timeout_seconds=_COPY_TIMEOUT_SECONDS,
            )
        )

    async def _copy_chunk(self, request: _CopyRequest) -> list[NodeRecord]:
        goal = WriteGoal(
            Redundancy(request.replica_count, request.zone_count),
            Coverage(request.held_hosts, request.held_zones),
            priority=request.priority,
        )
        if goal.priority == "idle":
            self._access.require_idle()
        async with self._budget.reserve_bytes(request.object_id, MAX_CHUNK_BYTES):
            replica = await self._access.open_local_replica(request.object_id, request.index)
            return await self._writer.write_chunk(replica, request.position, goal)

    async def _handle_copy(self, request: web.Request) -> web.Response:
        written = await self._copy_chunk(_CopyRequest.model_validate_json(await request.read()))
        return web.json_response(body=_NODE_LIST.dump_json(written))
