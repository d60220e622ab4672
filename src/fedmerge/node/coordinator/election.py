"""Coordinator election by a lease record that its holder rewrites.

A follower takes over when the record has not changed for a timeout of its own monotonic clock. The lease only
prevents duplicate work: every transaction of a coordinator is also safe with two of them.
"""

import asyncio
import logging
import time
import uuid
from collections.abc import Callable, Coroutine
from contextlib import suppress

from pydantic import Field

from fedmerge.errors import UnavailableError
from fedmerge.formats.schema import StoredRecord
from fedmerge.metadata.keys import LEASE_PATH, STORAGE_FORMAT_VERSION, Key
from fedmerge.metadata.store import KeyUnchanged, Put
from fedmerge.metadata.transactions import StoreReader
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.attempts import record_graceful_stop
from fedmerge.node.coordinator.lease_timeout import LoadMeter, is_zone_unreachable
from fedmerge.rounds.records import MergeActivity

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 0.25
_MAX_POLL_GAP_SECONDS = 1.0
_MAX_COUNTED_GAP_SECONDS = 0.5
_STOP_TIMEOUT_SECONDS = 3.0
_UNREACHABLE_HOLDER_TIMEOUT_SECONDS = 1.5
_LIVE_HOLDER_TIMEOUT_SECONDS = 4.0
_MAX_CONFIRMING_LEASE_AGE_SECONDS = 120.0
_RESIGNATION_WINDOW_SECONDS = 600.0
_INHERITED_ERROR_LIFETIME_SECONDS = 600.0
_LAST_CANDIDATE_TIMEOUT_SECONDS = 2 * _LIVE_HOLDER_TIMEOUT_SECONDS

Activities = dict[str, MergeActivity]
ResignLease = Callable[[str], bool]


class Lease(StoredRecord):
    """``time`` is the holder's cluster time, and ``activities`` is keyed by seal id or replay id.

    ``storage_format_version`` makes a node of release 0.1.0 exit, because that refuses unknown fields.
    ``is_link_slow`` passes on the mark of a resigning holder, whose heartbeats may all be lost.
    """

    storage_format_version: int = STORAGE_FORMAT_VERSION
    node: str | None = None
    process_id: str = ""
    time: float = 0.0
    timeout_factor: int = 1
    is_link_slow: bool = False
    activities: Activities = Field(default_factory=dict)


_LEASE_KEY = Key(LEASE_PATH, Lease)


async def read_lease(reader: StoreReader) -> Lease:
    return await reader.read_record(_LEASE_KEY) or Lease()


async def is_lease_renewed(node: NodeContext) -> bool:
    """Whether the lease is readable, and was written within its timeout."""
    with suppress(UnavailableError):
        lease = await read_lease(node.repository)
        return node.clock.get_time() - lease.time < _LIVE_HOLDER_TIMEOUT_SECONDS
    return False


async def confirm_clock(node: NodeContext) -> None:
    """Set ``node.clock.is_confirmed`` if a peer is live, so that a request need not wait for a poll."""
    if node.clock.is_confirmed or node.membership.is_isolated():
        return
    lease = await read_lease(node.repository)
    if not node.clock.is_confirmed:  # A poll can have synchronized it during the read.
        _update_clock(node, lease, is_synchronized=False)


def _update_clock(node: NodeContext, lease: Lease, is_synchronized: bool) -> None:
    """``is_synchronized`` means that this process has held the lease or seen a renewal."""
    if not is_synchronized:
        node.clock.reset_time()
    if lease.time > node.clock.get_time():
        # An old lease is a lower bound. A step back would delay every stored deadline and retry time.
        node.clock.set_time(lease.time)
    # A clock that is behind reaches the time of an expired lease later, so its start must agree too.
    is_near_lease = not node.boot_record.has_rebooted and all(
        abs(wall_time - lease.time) <= _MAX_CONFIRMING_LEASE_AGE_SECONDS
        for wall_time in (node.clock.start_wall_time, time.time())
    )
    node.clock.is_confirmed |= is_synchronized or is_near_lease or not node.membership.is_isolated()
    if node.clock.is_confirmed:
        node.boot_record.record_confirmation()


async def is_partially_partitioned(node: NodeContext) -> bool:
    """Whether a peer reaches a node that this one does not."""
    return not all(map(node.membership.is_live, await node.membership.find_reachable_names()))


class Election:
    """Runs ``coordinate`` from this node's election until it sees another holder."""

    def __init__(
        self, node: NodeContext, coordinate: Callable[[Activities, ResignLease], Coroutine[None, None, None]]
    ) -> None:
        self._node = node
        self._coordinate = coordinate
        self._process_id = uuid.uuid4().hex
        self._activities: Activities = {}
        self._inherited_activities: Activities = {}
        self._takeover_time = float("-inf")
        self._work: asyncio.Task[None] | None = None
        self._revision = 0
        self._poll_time = float("-inf")
        self._unchanged_seconds = 0.0
        self._load = LoadMeter()
        self._resignation_times: dict[str, float] = {}  # By activity id.
        self._final_activities: Activities | None = None  # From a resignation until the lease is lost.
        self._is_clock_synchronized = False

    async def run_election(self) -> None:
        try:
            while True:
                self._load.record_poll()
                with suppress(UnavailableError):
                    await self._poll_lease()
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        finally:
            was_coordinator = self._work is not None
            await self._stop_work()
            with suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(_STOP_TIMEOUT_SECONDS):
                    await record_graceful_stop(self._node)
                    if was_coordinator:
                        await self._release_lease()

    def _resign_lease(self, activity_id: str) -> bool:
        """Cancel all work, so that another node tries a failing activity. Return whether it will.

        A process does so once per activity and window, because the activity may fail on every node.
        """
        has_successor = self._is_eligible() or self._is_link_slow()  # A saturated link loses heartbeats.
        if activity_id in self._resignation_times or not has_successor or self._work is None:
            return False
        logger.warning(
            "Node %s resigns, because activity %s keeps failing", self._node.config.name, activity_id
        )
        self._resignation_times[activity_id] = time.monotonic()
        self._final_activities = dict(self._activities)
        self._work.cancel()  # Its transfers would delay the last renewal on a slow link.
        return True

    async def _poll_lease(self) -> None:
        lease, revision = await self._read_lease()
        gap, self._poll_time = time.monotonic() - self._poll_time, time.monotonic()
        is_holder = lease.process_id == self._process_id
        horizon = self._poll_time - _RESIGNATION_WINDOW_SECONDS
        self._resignation_times = {key: t for key, t in self._resignation_times.items() if t > horizon}
        if revision == self._revision:
            # A slow or unavailable store delays the holder's renewals as much as this node's polls.
            self._unchanged_seconds += min(gap, _MAX_COUNTED_GAP_SECONDS)
        else:
            self._unchanged_seconds = 0.0
            if lease.node and lease.is_link_slow:
                self._node.membership.report_slow_nodes([lease.node])
            if gap <= _MAX_POLL_GAP_SECONDS and not is_holder:
                self._node.clock.set_time(lease.time)
                self._is_clock_synchronized = True
        self._is_clock_synchronized |= is_holder
        _update_clock(self._node, lease, self._is_clock_synchronized)
        self._revision = revision
        if not is_holder:
            await self._stop_work()
        if self._is_eligible() and (is_holder or self._is_expired(lease)):
            self._inherit_errors(lease, is_holder)
            final_activities = self._final_activities
            renewed = Lease(
                node=self._node.config.name,
                # A last renewal passes the errors to the successor. The next poll then sees another holder.
                process_id=self._process_id if final_activities is None else "",
                time=self._node.clock.get_time(),
                timeout_factor=self._load.compute_timeout_factor(),
                is_link_slow=final_activities is not None and self._is_link_slow(),
                activities=self._activities if final_activities is None else final_activities,
            )
            term = await self._write_lease(renewed, revision)
            if term and self._final_activities is None and (self._work is None or self._work.done()):
                logger.info("Node %s is the coordinator", renewed.node)
                self._node.executor.coordinator_term = term
                self._work = asyncio.create_task(self._coordinate(self._activities, self._resign_lease))

    def _inherit_errors(self, lease: Lease, is_holder: bool) -> None:
        """Keep a predecessor's errors, or a merge that fails everywhere would look healthy after a takeover.

        One that no merge has replaced within its lifetime belongs to a seal or a replay that has ended.
        """
        if not is_holder:
            self._takeover_time = time.monotonic()
            self._inherited_activities = {
                key: MergeActivity(error=item.error) for key, item in lease.activities.items() if item.error
            }
            self._activities.clear()
            self._activities.update(self._inherited_activities)
        elif time.monotonic() - self._takeover_time > _INHERITED_ERROR_LIFETIME_SECONDS:
            for key, activity in self._inherited_activities.items():
                if self._activities.get(key) is activity:
                    del self._activities[key]

    def _is_eligible(self) -> bool:
        """A node that reaches no peer cannot store a model, so it lets its lease expire."""
        membership = self._node.membership
        return membership.local_node.is_member and len(membership.list_live_nodes()) > 1

    def _is_link_slow(self) -> bool:
        return self._node.membership.is_link_slow(self._node.config.name)

    def _is_expired(self, lease: Lease) -> bool:
        if self._resignation_times or self._is_link_slow():  # The other nodes go first.
            return self._unchanged_seconds >= lease.timeout_factor * _LAST_CANDIDATE_TIMEOUT_SECONDS
        if lease.node is None or not lease.process_id:  # The holder has stopped or resigned.
            return True
        is_live = lease.node != self._node.config.name and self._node.membership.is_live(lease.node)
        factor = 1 if is_zone_unreachable(self._node.membership, lease.node) else lease.timeout_factor
        return self._unchanged_seconds >= factor * (
            _LIVE_HOLDER_TIMEOUT_SECONDS if is_live else _UNREACHABLE_HOLDER_TIMEOUT_SECONDS
        )

    async def _read_lease(self) -> tuple[Lease, int]:
        # ``get`` would wait for the node's other reads, such as those of a merge's inputs.
        [entry] = await self._node.repository.store.get_many([_LEASE_KEY.path])
        return (_LEASE_KEY.decode_record(entry.value), entry.revision) if entry else (Lease(), 0)

    async def _write_lease(self, lease: Lease, revision: int) -> int | None:
        guard, write = (
            KeyUnchanged(_LEASE_KEY.path, revision),
            Put(_LEASE_KEY.path, _LEASE_KEY.encode_record(lease)),
        )
        return await self._node.repository.store.commit([guard], [write])

    async def _release_lease(self) -> None:
        lease, revision = await self._read_lease()
        if lease.process_id == self._process_id:
            released = Lease(time=self._node.clock.get_time(), activities=lease.activities)
            await self._write_lease(released, revision)

    async def _stop_work(self) -> None:
        if self._work is not None:
            logger.info("Node %s is no longer the coordinator", self._node.config.name)
            work, self._work = self._work, None
            work.cancel()
            await asyncio.wait([work])
            self._final_activities = None
            self._activities.clear()
