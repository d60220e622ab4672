"""Delays each answer until the state that it can reveal is in enough commit logs."""

import asyncio
import logging
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from aiohttp import web

from fedmerge.concurrency import BoundedThreadPool, cancel_tasks, repeat_step
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.membership.peers import PeerClient, UnknownRouteError
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.metadata.batching import BatchingStore, ReadBatcher
from fedmerge.metadata.commit_log import LogContent
from fedmerge.metadata.snapshots import EPOCH_KEY, Epoch
from fedmerge.node.commit_log.follower import LogFollower
from fedmerge.node.commit_log.high_water_mark import HighWaterMark, is_log_original, read_mark, write_mark
from fedmerge.node.commit_log.peers import LOG_PATH, add_recovery_routes, get_log_directory
from fedmerge.node.commit_log.quorum import get_required_log_count
from fedmerge.node.config import NodeConfig
from fedmerge.node.operators import recovery as operator_recovery
from fedmerge.rounds.keys import FEDERATION_PREFIX
from fedmerge.rounds.records import Federation
from fedmerge.rounds.recovery.continuation import UsedNumber, get_highest_number
from fedmerge.rounds.recovery.suspension import apply_late_log
from fedmerge.rounds.repository import Repository

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 0.25
_MARK_INTERVAL_SECONDS = 1.0
_HEDGE_DELAY_SECONDS = 0.1
_TIMEOUT_SECONDS = 10.0


class CommitLogService:
    def __init__(
        self,
        config: NodeConfig,
        store: BatchingStore,
        repository: Repository,
        membership: Membership,
        peers: PeerClient,
    ) -> None:
        self._config = config
        self._store = store
        self._repository = repository
        self._membership = membership
        self._peers = peers
        self._follower = LogFollower(store, get_log_directory(config), self._apply_superseded_log)
        self._batcher = ReadBatcher(self._replicate_revisions)
        self._confirmed_revision = 0
        self._mark_thread = BoundedThreadPool(1, "commit-log-mark")  # The data directory's disk can stall.
        self._marked_append: tuple[Epoch, int] | None = None
        self._mark: HighWaterMark | None = None  # The last written one.
        self._preferred_names = {config.name}  # The nodes that answered first the last time.
        self._tasks: set[asyncio.Task[object]] = set()
        membership.logged_revision = 0

    def add_routes(self, internal_app: web.Application) -> None:
        add_recovery_routes(internal_app, self._config)
        internal_app.router.add_post(LOG_PATH, self._handle_append)

    async def start(self) -> None:
        with suppress(FedmergeError, OSError):
            await self._poll_changes()
            await self._update_mark()  # It precedes every answer with the version numbers of a recovery.
        self._tasks.add(asyncio.create_task(repeat_step(self._poll_changes, _POLL_INTERVAL_SECONDS)))
        self._tasks.add(asyncio.create_task(repeat_step(self._advance_mark, _MARK_INTERVAL_SECONDS)))

    async def close(self) -> None:
        await self._batcher.close()
        await cancel_tasks(self._tasks)
        await self._follower.close()
        self._mark_thread.close()

    async def wait_until_logged(self, min_revision: int = 0) -> None:
        """Return once enough nodes have logged ``min_revision``, and each record that this node has seen."""
        if (revision := max(min_revision, self._store.observed_revision)) > self._confirmed_revision:
            await self._batcher.submit_request(revision)

    async def _poll_changes(self) -> None:
        try:
            await self._follower.catch_up()
        except FedmergeError as error:
            if error.code in ("commit_log_unavailable", "metadata_corrupt"):
                if self._membership.commit_log_error is None:
                    logger.error("%s", error)
                self._membership.commit_log_error = error.message
            raise
        if self._follower.revision and not self._membership.logged_revision:
            self._config.revocation_file.unlink(missing_ok=True)  # An earlier release's subset of the log.
        self._membership.logged_revision = self._follower.revision
        self._membership.commit_log_error = (
            "The metadata store lacks commits that the log has." if self._follower.is_diverged else None
        )

    async def _advance_mark(self) -> None:
        """A node that answers no request must ask the other logs, or its mark would refute nothing."""
        await self._update_mark()
        if (mark := self._mark) and (revision := mark.position[1]) > mark.confirmed_revision:
            if revision > self._confirmed_revision:
                await self._replicate_revision(revision)
            await self._write_mark(mark.model_copy(update={"confirmed_revision": revision}))

    async def _update_mark(self) -> None:
        if (last_append := self._follower.last_append) is None or last_append == self._marked_append:
            return
        (epoch, revision), now = last_append, time.time()
        federations = (await self._repository.list_records(FEDERATION_PREFIX, Federation)).values()
        mark = HighWaterMark(
            node=self._config.name,
            cluster_id=epoch.cluster_id,
            position=(epoch.number, revision),
            used_numbers={
                item.id: UsedNumber(get_highest_number(item), now)
                for item in federations
                if not item.is_deleted
            },
            confirmed_revision=revision
            if revision <= self._confirmed_revision
            else await self._read_marked_revision(epoch),
        )
        if await self._write_mark(mark):
            self._marked_append = last_append

    async def _read_marked_revision(self, epoch: Epoch) -> int:
        """Return the ``confirmed_revision`` of the last mark, also of an earlier process, in ``epoch``."""
        if (mark := self._mark) is None:
            with suppress(TimeoutError):
                read = self._mark_thread.run_function(partial(read_mark, self._config))
                mark = await asyncio.wait_for(read, _TIMEOUT_SECONDS)
        if mark and (mark.cluster_id, mark.position[0]) == (epoch.cluster_id, epoch.number):
            return mark.confirmed_revision
        return 0

    async def _write_mark(self, mark: HighWaterMark) -> bool:
        """Return whether the write has succeeded. The storage's disk check reports a failing disk."""
        with suppress(OSError):
            write = self._mark_thread.run_function(partial(write_mark, self._config, mark))
            await asyncio.wait_for(write, _TIMEOUT_SECONDS)
            self._mark = mark
        return self._mark is mark

    async def _replicate_revisions(self, revisions: Sequence[int]) -> None:
        if max(revisions) <= self._confirmed_revision:
            return
        revision = max(self._store.observed_revision, *revisions)
        await self._replicate_revision(revision)
        self._confirmed_revision = revision

    async def _replicate_revision(self, revision: int) -> None:
        if self._config.metadata.backend == "etcd" and self._get_required_count() == 1:
            await self._membership.refresh()  # A second node may have started since the last refresh.
        self._preferred_names = await self._collect_acknowledgements(revision, self._get_required_count())

    def _get_required_count(self) -> int:
        return get_required_log_count(self._config, self._membership.list_nodes())

    async def _collect_acknowledgements(self, revision: int, required_count: int) -> set[str]:
        """Ask ``required_count`` nodes, and one more after each failure or delay. Return their names."""
        candidates, deadline = self._list_candidates(), time.monotonic() + _TIMEOUT_SECONDS
        requests: dict[asyncio.Task[str | None], str] = {}
        names: set[str] = set()
        last_error, start_count = "timeout", required_count
        while len(names) < required_count:
            for node in candidates[:start_count]:
                # A request outlives this call, because cancelling it would close its connection.
                request = asyncio.create_task(self._request_append(node, revision))
                request.add_done_callback(self._tasks.discard)
                self._tasks.add(request)
                requests[request] = node.name
            del candidates[:start_count]
            if not requests or time.monotonic() > deadline:
                raise UnavailableError(
                    "commit_log_unavailable",
                    f"{len(names)} of {required_count} required nodes wrote their commit log: {last_error}",
                )
            finished, _ = await asyncio.wait(
                requests, timeout=_HEDGE_DELAY_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )
            start_count = 0 if finished else 1
            for request in finished:
                name = requests.pop(request)
                if error := request.result():
                    last_error, start_count = error, start_count + 1
                else:
                    names.add(name)
        return names

    def _list_candidates(self) -> list[NodeRecord]:
        """Nodes of equal preference follow this one in a ring, which spreads the load."""
        local_node = self._membership.local_node
        return sorted(
            (node for node in self._membership.list_nodes() if node.is_member),
            key=lambda node: (
                not self._membership.is_live(node.name),
                node.name not in self._preferred_names,
                node.zone != local_node.zone,
                node.name < local_node.name,
            ),
        )

    async def _request_append(self, node: NodeRecord, revision: int) -> str | None:
        """Return the message of the error, if there is one."""
        try:
            if node.name == self._config.name:
                await asyncio.wait_for(self._follower.catch_up(revision), _TIMEOUT_SECONDS)
            else:
                query = {"history": self._store.get_history_id(), "revision": revision}
                # During an upgrade the node has no log, so no recovery takes it for proof of the log's end.
                with suppress(UnknownRouteError):
                    await self._peers.request_bytes(
                        node, "POST", LOG_PATH, params=query, timeout_seconds=_TIMEOUT_SECONDS
                    )
        except (FedmergeError, OSError) as error:
            return str(error) or "timeout"
        return None

    async def _handle_append(self, request: web.Request) -> web.Response:
        if request.query["history"] != self._store.get_history_id():
            message = f"Node {self._config.name} and the caller have seen different recoveries."
            raise UnavailableError("commit_log_unavailable", message)
        await self._follower.catch_up(int(request.query["revision"]))
        return web.Response(status=204)

    async def _apply_superseded_log(self, content: LogContent) -> None:
        # The node's clock is confirmed only after its services have started.
        repository = Repository(self._store, self._repository.get_time)
        repository.actor = self._repository.actor
        epoch, logged_epoch = await repository.read_record(EPOCH_KEY) or Epoch(), content.snapshot.epoch
        is_original = await asyncio.to_thread(is_log_original, self._config, content)
        if not (is_original and epoch.accepts_late_log(logged_epoch)):
            content = content._replace(is_original=False)
        await operator_recovery.apply_late_log(repository, self._config.name, content)
        if logged_epoch.number not in epoch.abandoned_numbers or epoch.find_ancestor(logged_epoch.number):
            await apply_late_log(repository, self._config.name, content)
