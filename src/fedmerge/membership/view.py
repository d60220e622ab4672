"""One node's cached view of the cluster: the node records, and which nodes answer its heartbeats.

The view is a hint for placement and scheduling. Transactions check ``require_active_node`` instead.
Liveness uses only local timeouts, so clocks need not agree.
"""

import asyncio
import logging
import math
import os
import statistics
import time
import uuid
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from datetime import datetime
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler
from pydantic import BaseModel, ValidationError

from fedmerge.concurrency import cancel_tasks, repeat_step
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.membership.disk import read_volume_usages
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import (
    NODE_PREFIX,
    NodeRecord,
    NodeRetiredError,
    NodeState,
    build_record_writes,
    decode_records,
)
from fedmerge.membership.tls import get_peer_identity
from fedmerge.metadata.store import KeyUnchanged, MetadataStore
from fedmerge.system import get_memory_limit

logger = logging.getLogger(__name__)

HEARTBEAT_PATH = "/internal/heartbeat"
_HEARTBEAT_INTERVAL_SECONDS = 0.4
_SILENCE_STEP_SECONDS = 0.1
_MAX_SILENT_STEP_COUNT = 15
# One missed heartbeat stops new work for a node. Aborting its pending work costs more, so that takes two.
_ABORT_AFTER_FAILURE_COUNT = 2
_REFRESH_INTERVAL_SECONDS = 1.0
_SLOW_MARK_SECONDS = 30.0
_LATE_HEARTBEAT_SECONDS = 0.5
_LATE_REFRESH_SECONDS = 0.25  # A slow etcd leader delays the seal before it delays a heartbeat.
_RECENTLY_LIVE_SECONDS = 10.0
_FAILURE_SECONDS = 5.0  # An overloaded node misses single heartbeats.
_LOOP_DELAY_SAMPLE_COUNT = 8
_MAX_MEAN_LOOP_DELAY_SECONDS = 0.05
_OVERLOAD_SECONDS = _LOOP_DELAY_SAMPLE_COUNT * _HEARTBEAT_INTERVAL_SECONDS
_LATE_HEARTBEAT_WINDOW_SECONDS = 3.0


class Heartbeat(BaseModel):
    disk_id: str
    pid: int
    process_id: str  # A restarted container has the same pid.
    memory_bytes: int
    free_bytes: int
    total_bytes: int
    data_free_bytes: int | None = None  # Of the data directory, if the replicas have another volume.
    data_total_bytes: int | None = None
    certificate_expires_at: datetime | None = None
    collected_revision: int = 0  # The disk holds no object whose tombstone has this revision or a lower one.
    wall_time: float | None = None
    slow_seconds: dict[str, float] = {}  # The remaining time of each mark that this node knows.
    is_overloaded: bool = False  # Its event loop is late, so that even a fast link measures as slow.
    is_voter_failing: bool = False
    is_disk_failing: bool = False
    is_disk_stalled: bool = False  # No read of its disk returns.
    backlog_bytes: int = 0  # Of the chunks that it is receiving, storing or forwarding.
    logged_revision: int | None = None  # Its commit log has applied the deletions up to this revision.
    commit_log_error: str | None = None

    def has_erased(self, revision: int) -> bool:
        """Whether the node holds nothing that was deleted up to ``revision``."""
        is_logged = self.logged_revision is None or self.logged_revision >= revision
        return is_logged and self.collected_revision >= revision


class Membership:
    def __init__(
        self,
        store: MetadataStore,
        peers: PeerClient,
        local_node: NodeRecord,
        data_directory: Path,
        certificate_expires_at: datetime | None = None,
    ) -> None:
        self.process_id = uuid.uuid4().hex
        self.collected_revision = 0
        self.logged_revision: int | None = None
        self.commit_log_error: str | None = None
        self.is_voter_failing = False
        self.is_disk_failing = False
        self.is_disk_stalled = False
        self.get_backlog_bytes: Callable[[], int] = lambda: 0
        self.on_local_slow_mark: Callable[[], None] = lambda: None
        self._memory_bytes = get_memory_limit()
        self._store = store
        self._peers = peers
        self._local_node = local_node
        self._data_directory = data_directory
        self._certificate_expires_at = certificate_expires_at
        self._nodes: dict[str, NodeRecord] = {}
        self._revision = 0
        self._heartbeats: dict[str, Heartbeat] = {}
        self._clock_offsets: dict[str, float] = {}  # A peer's wall time minus the local monotonic time.
        self._late_heartbeat_times: dict[str, float] = {}
        self._late_refresh_time = -math.inf
        self._live_times: dict[str, float] = {}  # When each node was last live.
        self._start_time = time.monotonic()
        self._overload_end_times: dict[str, float] = {}
        self._loop_delays: deque[float] = deque([0.0], maxlen=_LOOP_DELAY_SAMPLE_COUNT)
        self._monitors: dict[str, asyncio.Task[None]] = {}
        self._refresher: asyncio.Task[None] | None = None

    def add_routes(self, internal_app: web.Application) -> None:
        internal_app.router.add_get(HEARTBEAT_PATH, self._handle_heartbeat)
        internal_app.router.add_get(HEARTBEAT_PATH + "/{node}", self._handle_indirect_heartbeat)

    @web.middleware
    async def authenticate_peer(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Admit only the certificates of the current nodes. The CA has also signed those of retired ones."""
        name, serial = get_peer_identity(request)

        def is_accepted() -> bool:
            return name in self._nodes and self._nodes[name].accepts_certificate(serial)

        if not is_accepted():
            await self.refresh()  # The node may have joined since the last refresh.
            if not is_accepted():
                raise NodeRetiredError(name)
        return await handler(request)

    async def start(self) -> None:
        """Register this node, waiting for the metadata store. The internal API should already listen."""
        while True:
            try:
                if await self._register_node():
                    await self.refresh()
                    break
            except UnavailableError as error:
                logger.warning("Waiting for the metadata store: %s", error)
                await asyncio.sleep(_HEARTBEAT_INTERVAL_SECONDS)
        await asyncio.gather(*(self._probe_node(node) for node in self.list_nodes() if node.is_member))
        self._refresher = asyncio.create_task(self._refresh_periodically())

    async def close(self) -> None:
        await cancel_tasks([*self._monitors.values(), *([self._refresher] if self._refresher else [])])

    @property
    def local_node(self) -> NodeRecord:
        return self._nodes.get(self._local_node.name, self._local_node)

    def get_node(self, name: str) -> NodeRecord | None:
        return self._nodes.get(name)

    def list_nodes(self) -> list[NodeRecord]:
        """All nodes in any state, sorted by name."""
        return list(self._nodes.values())

    def get_nodes_by_name(self) -> Mapping[str, NodeRecord]:
        """A snapshot of all nodes in any state: a refresh replaces the mapping instead of changing it."""
        return self._nodes

    def list_live_nodes(self) -> list[NodeRecord]:
        """The active and draining nodes that answer, this one included, sorted by name."""
        return [node for node in self._nodes.values() if self.is_live(node.name)]

    def list_readable_nodes(self) -> list[NodeRecord]:
        """The live nodes whose disks have not stalled."""
        return [node for node in self.list_live_nodes() if not self._heartbeats[node.name].is_disk_stalled]

    def list_writable_nodes(self) -> list[NodeRecord]:
        """The live nodes that accept new replicas."""
        return [node for node in self.list_readable_nodes() if node.state is NodeState.ACTIVE]

    def is_live(self, name: str) -> bool:
        return self.get_heartbeat(name) is not None

    def get_failure_age(self) -> float | None:
        """Return the seconds since the latest of the unreachable nodes counted as failed, if one does."""
        horizon = time.monotonic() - _FAILURE_SECONDS
        ages = (
            horizon - self._live_times.get(name, self._start_time)
            for name, node in self._nodes.items()
            if node.is_member and not self.is_live(name)
        )
        return min((age for age in ages if age >= 0), default=None)

    def is_link_slow(self, name: str) -> bool:
        return self._peers.transfers.is_slow(name)

    def has_late_answers(self) -> bool:
        """Whether the store, or a recently live node without a slow mark, has recently answered late."""
        horizon = time.monotonic() - _LATE_HEARTBEAT_WINDOW_SECONDS
        late_times = (self._late_heartbeat_times.get(n.name, horizon) for n in self.list_measurable_nodes())
        return max([self._late_refresh_time, *late_times]) > horizon

    def list_measurable_nodes(self) -> list[NodeRecord]:
        """The recently live nodes without a slow mark. A saturated link loses most heartbeats.

        A probe would saturate a marked link again, so that is measured once its mark has expired.
        """
        horizon = time.monotonic() - _RECENTLY_LIVE_SECONDS
        return [
            node
            for name, node in self._nodes.items()
            if self._live_times.get(name, horizon) > horizon and not self.is_link_slow(name)
        ]

    def is_overloaded(self, name: str) -> bool:
        """Whether the node's last heartbeat reported a late event loop. The node need not be live.

        The report expires, because a saturated link can lose every later heartbeat.
        """
        return time.monotonic() < self._overload_end_times.get(name, -math.inf)

    def report_slow_nodes(self, names: Iterable[str]) -> None:
        """Mark the nodes. All nodes repeat it in their heartbeats, because a saturated link loses many."""
        self._mark_slow_nodes(dict.fromkeys(names, _SLOW_MARK_SECONDS), time.monotonic())

    def _mark_slow_nodes(self, slow_seconds: Mapping[str, float], start_time: float) -> None:
        """``start_time`` precedes the report, so that repeating a mark cannot extend it."""
        for name, reported_seconds in slow_seconds.items():
            if (seconds := start_time + reported_seconds - time.monotonic()) <= 0:
                continue
            # A transfer that began after an earlier mark had no other node to choose.
            if not self.is_link_slow(name):
                for peer_name in self._nodes if name == self._local_node.name else [name]:
                    self._peers.abort_transfers(peer_name)
                if name == self._local_node.name:
                    self.on_local_slow_mark()
            self._peers.transfers.mark_slow(name, seconds)

    def get_heartbeat(self, name: str) -> Heartbeat | None:
        """The pid and disk usage that a live node last reported, or ``None`` if it is not live."""
        node, heartbeat = self._nodes.get(name), self._heartbeats.get(name)
        if node is None or heartbeat is None or not node.is_member or heartbeat.disk_id != node.disk_id:
            return None
        return heartbeat

    def get_memory_share(self) -> int:
        """Return this node's memory limit in bytes, divided among the nodes that share it, live or not."""
        scope = self._local_node.memory_scope
        node_count = sum(node.is_member and node.memory_scope == scope for node in self._nodes.values())
        return self._memory_bytes // max(node_count, 1) if scope else self._memory_bytes

    def is_isolated(self) -> bool:
        """Whether no other node is live."""
        return not any(self.is_live(name) for name in self._heartbeats if name != self._local_node.name)

    def list_peer_times(self) -> list[float]:
        """Estimate the wall clocks of the live peers or, while none is live, of all that have answered."""
        offsets = [offset for name, offset in self._clock_offsets.items() if self.is_live(name)]
        return [time.monotonic() + offset for offset in offsets or self._clock_offsets.values()]

    async def find_reachable_names(self) -> set[str]:
        """Return the live nodes, and those that answer one of them now, as in a partial partition."""
        live_nodes = self.list_live_nodes()
        names = {node.name for node in live_nodes}

        async def request_heartbeat(peer: NodeRecord, name: str) -> None:
            with suppress(FedmergeError, OSError):
                await self._peers.request_bytes(peer, "GET", f"{HEARTBEAT_PATH}/{name}")
                names.add(name)

        missing_names = {node.name for node in self.list_nodes() if node.is_member} - names
        await asyncio.gather(
            *(request_heartbeat(peer, name) for peer in live_nodes for name in missing_names)
        )
        return names

    async def refresh(self) -> None:
        """Bring the records up to date with a linearizable read, for example after a guard failed."""
        start_time = time.monotonic()
        listing = await self._store.list_prefix(NODE_PREFIX)
        if time.monotonic() - start_time > _LATE_REFRESH_SECONDS:
            self._late_refresh_time = time.monotonic()
        if listing.revision <= self._revision:
            return
        self._revision = listing.revision
        records = decode_records(listing)
        if records != self.list_nodes():
            self._nodes = {record.name: record for record in records}
            for name in self._nodes.keys() - self._monitors.keys():
                self._monitors[name] = asyncio.create_task(self._monitor_node(name))

    async def _register_node(self) -> bool:
        record, key = self._local_node, NODE_PREFIX + self._local_node.name
        entry = await self._store.get(key)
        if entry is not None:
            stored = NodeRecord.decode_stored(entry.value)
            if not (stored.is_member and all(map(stored.accepts_certificate, record.certificate_serials))):
                raise NodeRetiredError(stored.name)
            changes = record.model_dump(
                exclude={
                    "state",
                    "generation",
                    "revoked_serials",
                    "voter_change_count",
                    "ignores_configured_zone",
                }
            )
            if stored.ignores_configured_zone:
                changes["zone"] = None
            if stored.voter_change_count:
                changes["etcd_url"] = stored.etcd_url and record.candidate_url
            serials = tuple(dict.fromkeys(stored.certificate_serials + record.certificate_serials))
            disk_ids = {*stored.replaced_disk_ids, stored.disk_id} - {record.disk_id, ""}
            changes |= {"certificate_serials": serials, "replaced_disk_ids": tuple(sorted(disk_ids))}
            changes |= stored.model_dump(include={"zone", "required_replica_count"}, exclude_none=True)
            if record.zone not in (None, changes["zone"]):
                logger.warning("The node is in zone %s; zone in node.toml is ignored", stored.zone)
            record = stored.model_copy(update=changes)
            if record == stored:
                return True
        guard = KeyUnchanged(key, entry.revision if entry else 0)
        return await self._store.commit([guard], build_record_writes(record)) is not None

    async def _refresh_periodically(self) -> None:
        await asyncio.sleep(_REFRESH_INTERVAL_SECONDS)
        await repeat_step(self.refresh, _REFRESH_INTERVAL_SECONDS)

    async def _monitor_node(self, name: str) -> None:
        failure_count = 0

        async def update_liveness() -> None:
            nonlocal failure_count
            node = self._nodes[name]
            failure_count = 0 if node.is_member and await self._probe_node(node) else failure_count + 1
            if failure_count >= _ABORT_AFTER_FAILURE_COUNT:
                self._peers.abort_requests(name)
            start_time = time.monotonic()
            await asyncio.sleep(seconds := 0 if failure_count == 1 else _HEARTBEAT_INTERVAL_SECONDS)
            if name == self._local_node.name:
                self._loop_delays.append(time.monotonic() - start_time - seconds)

        await repeat_step(update_liveness, 0)

    async def _probe_node(self, node: NodeRecord) -> bool:
        start_time = time.monotonic()
        heartbeat = await self._fetch_heartbeat(node)
        if time.monotonic() - start_time > _LATE_HEARTBEAT_SECONDS:
            self._late_heartbeat_times[node.name] = time.monotonic()
        was_live = self.is_live(node.name)
        if heartbeat is None:
            self._heartbeats.pop(node.name, None)
        else:
            self._heartbeats[node.name] = heartbeat
            self._mark_slow_nodes(heartbeat.slow_seconds, start_time)
            if heartbeat.wall_time is not None and node.name != self._local_node.name:
                self._clock_offsets[node.name] = heartbeat.wall_time - time.monotonic()
        if heartbeat is not None and self.is_live(node.name):
            self._live_times[node.name] = time.monotonic()
            self._overload_end_times[node.name] = (
                time.monotonic() + heartbeat.is_overloaded * _OVERLOAD_SECONDS
            )
        if self.is_live(node.name) != was_live:
            logger.info("Node %s is %s", node.name, "unreachable" if was_live else "live")
        return heartbeat is not None

    async def _fetch_heartbeat(self, node: NodeRecord) -> Heartbeat | None:
        try:
            if node.name == self._local_node.name:
                return self._create_heartbeat()
            return Heartbeat.model_validate_json(await self._request_heartbeat(node))
        except (FedmergeError, OSError, ValidationError):
            return None

    async def _request_heartbeat(self, node: NodeRecord) -> bytes:
        """Raise ``TimeoutError`` once ``node`` has answered no request of any kind for 1.5 s.

        The time is counted in steps, so that a stall of this node's own event loop is one step.
        """
        request = asyncio.create_task(self._peers.request_bytes(node, "GET", HEARTBEAT_PATH))
        silent_step_count = 0
        try:
            while silent_step_count < _MAX_SILENT_STEP_COUNT:
                response_count = self._peers.response_counts[node.name]
                await asyncio.wait([request], timeout=_SILENCE_STEP_SECONDS)
                if request.done():
                    return request.result()
                is_silent = self._peers.response_counts[node.name] == response_count
                silent_step_count = silent_step_count + 1 if is_silent else 0
        finally:
            await cancel_tasks([request])
        raise TimeoutError

    def _create_heartbeat(self) -> Heartbeat:
        usage, data_usage = read_volume_usages(self._data_directory)
        return Heartbeat(
            disk_id=self._local_node.disk_id,
            pid=os.getpid(),
            process_id=self.process_id,
            memory_bytes=self.get_memory_share(),
            free_bytes=usage.free_bytes,
            total_bytes=usage.total_bytes,
            data_free_bytes=data_usage.free_bytes if data_usage else None,
            data_total_bytes=data_usage.total_bytes if data_usage else None,
            certificate_expires_at=self._certificate_expires_at,
            collected_revision=self.collected_revision,
            logged_revision=self.logged_revision,
            commit_log_error=self.commit_log_error,
            wall_time=time.time(),
            slow_seconds=self._peers.transfers.get_slow_seconds(),
            is_overloaded=statistics.fmean(self._loop_delays) > _MAX_MEAN_LOOP_DELAY_SECONDS,
            is_voter_failing=self.is_voter_failing,
            is_disk_failing=self.is_disk_failing,
            is_disk_stalled=self.is_disk_stalled,
            backlog_bytes=self.get_backlog_bytes(),
        )

    async def _handle_indirect_heartbeat(self, request: web.Request) -> web.Response:
        node = self.get_node(request.match_info["node"])
        if node is None or await self._fetch_heartbeat(node) is None:
            raise web.HTTPBadGateway
        return web.Response(status=204)

    async def _handle_heartbeat(self, request: web.Request) -> web.Response:
        return web.json_response(text=self._create_heartbeat().model_dump_json())
