"""Writing one chunk to nodes on different hosts and in different zones, with hedging."""

import asyncio
import logging
import math
import time
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.topology import Coverage, Redundancy
from fedmerge.membership.view import Membership
from fedmerge.storage.hedging import HedgeDelay
from fedmerge.storage.placement import LayerSpan, find_primary_node
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.replica_file import Replica
from fedmerge.storage.settings import StorageSettings
from fedmerge.storage.targets import Priority, TargetSelector

logger = logging.getLogger(__name__)

_LIVENESS_POLL_SECONDS = 0.25
# The merge would fetch a displaced replica over the same slow link, so a primary node gets more time.
_PRIMARY_HEDGE_MULTIPLE = 4
_BACKLOG_WRITE_COUNT = 3
# More choices would make more sets of nodes the only holders of some chunk.
_TARGET_CHOICE_COUNT = 3


class WriteGoal(NamedTuple):
    """A write fails unless its replicas and those that are ``held`` already meet ``required``.

    It also tries to reach ``optional_host_count`` hosts, but not on a failing or slow node.
    """

    required: Redundancy
    held: Coverage = Coverage()
    optional_host_count: int = 0
    priority: Priority = "urgent"


class ChunkWriter:
    def __init__(
        self,
        access: ReplicaAccess,
        membership: Membership,
        targets: TargetSelector,
        settings: StorageSettings,
    ) -> None:
        self._access = access
        self._membership = membership
        self._targets = targets
        self._optional_write_seconds = settings.optional_write_seconds
        self._hedge_delay = HedgeDelay(settings.min_write_hedge_seconds)
        self._write_counts: Counter[str] = Counter()  # The writes in progress, by target node.

    async def write_chunk(
        self, replica: Replica, position: float, goal: WriteGoal, span: LayerSpan | None = None
    ) -> list[NodeRecord]:
        """Return the nodes that have stored ``replica`` durably."""
        candidates = self._targets.list_candidates(position, span, goal.priority)
        primary = find_primary_node(self._targets.get_ring(), span)
        preferred = goal.required.raise_host_count(goal.optional_host_count)
        written: list[NodeRecord] = []
        attempts: dict[asyncio.Task[None], tuple[NodeRecord, float]] = {}
        errors: list[str] = []
        deadline = math.inf
        try:
            while not preferred.is_met_by(stored := goal.held.add_nodes(written)):
                if goal.required.is_met_by(stored):
                    deadline = min(deadline, time.monotonic() + self._optional_write_seconds)
                # An overdue attempt does not occupy its host, which may have a node with a working disk.
                planned = stored.add_nodes(
                    attempt[0] for attempt in attempts.values() if not self._check_overdue(*attempt, primary)
                )
                useful = [node for node in candidates if preferred.is_advanced_by(planned, node)]
                if goal.required.is_met_by(planned):
                    useful = [node for node in useful if not self._targets.is_avoided(node.name)]
                if time.monotonic() >= deadline or not (useful or attempts):
                    break
                if useful:
                    candidates.remove(node := self._choose_target(useful, primary))
                    attempts[self._start_write(node, replica, goal.priority)] = (node, time.monotonic())
                    continue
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
                        if goal.priority != "idle":
                            self._targets.mark_failed(node.name)
                    else:
                        self._hedge_delay.record_duration(time.monotonic() - start_time)
                        written.append(node)
        finally:
            await cancel_tasks(attempts)
        if not goal.required.is_met_by(stored):
            raise _describe_shortage(replica.header.index, stored, goal.required, errors)
        return written

    def _choose_target(self, candidates: Sequence[NodeRecord], primary: str | None) -> NodeRecord:
        """Return the first candidate, unless a following one has a smaller backlog of this node's writes.

        A slow link then carries little but the chunks that its node merges, and no hedge has to waste bytes.
        """
        if candidates[0].name == primary or self._access.is_local(candidates[0]):
            return candidates[0]
        return min(
            candidates[:_TARGET_CHOICE_COUNT],
            key=lambda node: (
                self._targets.is_avoided(node.name),
                self._write_counts[node.name] // _BACKLOG_WRITE_COUNT,
            ),
        )

    def _start_write(self, node: NodeRecord, replica: Replica, priority: Priority) -> asyncio.Task[None]:
        self._write_counts[node.name] += 1
        task = asyncio.create_task(self._access.write_replica(node, replica, priority == "idle"))
        task.add_done_callback(lambda _: self._write_counts.subtract([node.name]))
        return task

    def _check_overdue(self, node: NodeRecord, start_time: float, primary: str | None) -> bool:
        """Return whether an attempt needs a hedge. If so, later chunks avoid its node too."""
        delay_multiple = (time.monotonic() - start_time) / self._hedge_delay.seconds
        if not self._membership.is_live(node.name) or delay_multiple >= _PRIMARY_HEDGE_MULTIPLE:
            self._targets.mark_failed(node.name)
            return True
        if delay_multiple >= 1:
            self._targets.mark_slow(node.name)
        return delay_multiple >= 1 and node.name != primary


def _describe_shortage(
    index: int, stored: Coverage, required: Redundancy, errors: Sequence[str]
) -> UnavailableError:
    unit, count, expected_count = "host", len(stored.hosts), required.host_count
    if len(stored.zones) < required.zone_count:
        unit, count, expected_count = "zone", len(stored.zones), required.zone_count
    return UnavailableError(
        "insufficient_replicas",
        f"Chunk {index} is stored on {count} {unit}s, expected {expected_count}. "
        f"{' '.join(errors[:3]) or f'No other {unit} is reachable.'}",
    )
