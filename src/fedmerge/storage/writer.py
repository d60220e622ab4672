"""Writing one chunk to nodes on different hosts, around nodes that are down, slow or full."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Collection, Sequence

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.membership.records import NodeRecord, NodeState
from fedmerge.membership.view import Membership
from fedmerge.storage.chunk_store import Replica
from fedmerge.storage.hedging import HedgeDelay
from fedmerge.storage.placement import LayerSpan, build_ring, find_primary_node, list_candidates
from fedmerge.storage.records import MIN_REPLICA_COUNT
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.settings import StorageSettings

logger = logging.getLogger(__name__)

_AVOIDANCE_SECONDS = 3.0
_LIVENESS_POLL_SECONDS = 0.25
# The merge would fetch a displaced replica over the same slow link, so a primary node gets more time.
_PRIMARY_HEDGE_MULTIPLE = 4
_BACKLOG_WRITE_COUNT = 3
# More choices would make more pairs of nodes the only holders of some chunk.
_TARGET_CHOICE_COUNT = 3


class ChunkWriter:
    def __init__(self, access: ReplicaAccess, membership: Membership, settings: StorageSettings) -> None:
        self._access = access
        self._membership = membership
        self._settings = settings
        self._hedge_delay = HedgeDelay(settings.min_write_hedge_seconds)
        self._write_counts: Counter[str] = Counter()  # The writes in progress, by target node.
        self._avoided_until: dict[str, float] = {}
        self._slow_until: dict[str, float] = {}  # Such a node is still used as a primary node.

    def build_ring(self) -> list[str]:
        """Unreachable nodes stay on the ring, so that their failure moves no other node's chunks."""
        nodes = self._membership.list_nodes()
        return build_ring({node.name: node.host for node in nodes if node.state is NodeState.ACTIVE})

    def list_candidates(self, position: float, span: LayerSpan | None = None) -> list[NodeRecord]:
        """Return the writable nodes in order of preference, with full, failing and slow ones last."""
        writable, ring = (
            {node.name: node for node in self._membership.list_writable_nodes()},
            self.build_ring(),
        )
        names = [name for name in list_candidates(ring, position, span) if name in writable]
        primary = find_primary_node(ring, span)
        names.sort(key=lambda name: self._is_avoided(name, is_primary=name == primary))
        return [writable[name] for name in names]

    def get_available_hosts(self) -> set[str]:
        return {
            node.host for node in self._membership.list_writable_nodes() if not self._is_avoided(node.name)
        }

    def list_low_priority_targets(self, position: float) -> list[NodeRecord]:
        max_used_fraction = self._settings.third_replica_max_disk_fraction
        nodes = self.list_candidates(position)
        return [node for node in nodes if self.get_used_disk_fraction(node.name) < max_used_fraction]

    def get_used_disk_fraction(self, name: str) -> float:
        """The reserved bytes count as used. Return 1 for a node that is not live."""
        heartbeat = self._membership.get_heartbeat(name)
        if heartbeat is None:
            return 1.0
        return 1 - max(heartbeat.free_bytes - self._settings.reserved_disk_bytes, 0) / heartbeat.total_bytes

    async def write_chunk(
        self,
        replica: Replica,
        position: float,
        held_hosts: Collection[str] = (),
        replica_count: int = MIN_REPLICA_COUNT,
        span: LayerSpan | None = None,
    ) -> list[NodeRecord]:
        """Write until ``replica_count`` hosts, ``held_hosts`` included, have the chunk durably.

        Returns the nodes written to. A replica beyond ``MIN_REPLICA_COUNT`` has low priority.
        """
        is_low_priority = len(held_hosts) >= MIN_REPLICA_COUNT
        candidates = (
            self.list_low_priority_targets(position)
            if is_low_priority
            else self.list_candidates(position, span)
        )
        primary = find_primary_node(self.build_ring(), span)
        hosts = set(held_hosts)
        written: list[NodeRecord] = []
        attempts: dict[asyncio.Task[None], tuple[NodeRecord, float]] = {}
        errors: list[str] = []
        try:
            while len(hosts) < replica_count:
                # An overdue attempt does not occupy its host, which may have a node with a working disk.
                busy_hosts = hosts | {
                    attempt[0].host
                    for attempt in attempts.values()
                    if not self._check_overdue(*attempt, primary)
                }
                node = self._choose_target(
                    [item for item in candidates if item.host not in busy_hosts], primary
                )
                if node is not None and len(busy_hosts) < replica_count:
                    candidates.remove(node)
                    attempts[self._start_write(node, replica, is_low_priority)] = (node, time.monotonic())
                    continue
                if not attempts:
                    raise UnavailableError(
                        "insufficient_replicas",
                        f"Chunk {replica.header.index} is stored on {len(hosts)} hosts, expected "
                        f"{replica_count}. {' '.join(errors[:3]) or 'No other host is reachable.'}",
                    )
                done, _ = await asyncio.wait(
                    attempts, timeout=_LIVENESS_POLL_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    node, start_time = attempts.pop(task)
                    try:
                        task.result()
                    except FedmergeError as error:
                        logger.info("Writing a replica to node %s failed: %s", node.name, error)
                        errors.append(f"{node.name}: {error}")
                        if not is_low_priority:
                            self._avoid_node(node)
                    else:
                        self._hedge_delay.record_duration(time.monotonic() - start_time)
                        hosts.add(node.host)
                        written.append(node)
        finally:
            await cancel_tasks(attempts)
        return written

    def _choose_target(self, candidates: Sequence[NodeRecord], primary: str | None) -> NodeRecord | None:
        """Return the first candidate, unless a following one has a smaller backlog of this node's writes.

        A slow link then carries little but the chunks that its node merges, and no hedge has to waste bytes.
        """
        if candidates and (candidates[0].name == primary or self._access.is_local(candidates[0])):
            return candidates[0]
        return min(
            candidates[:_TARGET_CHOICE_COUNT],
            key=lambda node: (
                self._is_avoided(node.name),
                self._write_counts[node.name] // _BACKLOG_WRITE_COUNT,
            ),
            default=None,
        )

    def _start_write(self, node: NodeRecord, replica: Replica, is_low_priority: bool) -> asyncio.Task[None]:
        self._write_counts[node.name] += 1
        task = asyncio.create_task(self._access.write_replica(node, replica, is_low_priority))
        task.add_done_callback(lambda _: self._write_counts.subtract([node.name]))
        return task

    def _check_overdue(self, node: NodeRecord, start_time: float, primary: str | None) -> bool:
        """Return whether an attempt needs a hedge. If so, later chunks avoid its node too."""
        delay_multiple = (time.monotonic() - start_time) / self._hedge_delay.seconds
        if not self._membership.is_live(node.name) or delay_multiple >= _PRIMARY_HEDGE_MULTIPLE:
            self._avoid_node(node)
            return True
        if delay_multiple >= 1:
            self._slow_until[node.name] = time.monotonic() + _AVOIDANCE_SECONDS
        return delay_multiple >= 1 and node.name != primary

    def _avoid_node(self, node: NodeRecord) -> None:
        self._avoided_until[node.name] = time.monotonic() + _AVOIDANCE_SECONDS

    def _is_avoided(self, name: str, is_primary: bool = False) -> bool:
        heartbeat = self._membership.get_heartbeat(name)
        is_full = heartbeat is not None and heartbeat.free_bytes < 1.25 * self._settings.reserved_disk_bytes
        is_slow = not is_primary and time.monotonic() < self._slow_until.get(name, 0.0)
        return is_full or is_slow or time.monotonic() < self._avoided_until.get(name, 0.0)
