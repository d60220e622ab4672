"""Finds the recorded replicas that the nodes' disks lack."""

import asyncio
import logging
import math
import time
from typing import NamedTuple

from aiohttp import web

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.formats.schema import Schema
from fedmerge.membership.peers import PeerClient, PeerUnreachableError
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.storage.chunk_store import ChunkStore
from fedmerge.storage.object_index import ObjectIndex
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.scrub import Scrubber

logger = logging.getLogger(__name__)

_CHECK_PATH = "/internal/storage/check"
_STALLED_NODE_TIMEOUT_SECONDS = 2.0
_VERIFICATION_WAIT_SECONDS = 1.0  # Below the timeout of a check.

MissingReplicas = dict[str, set[int]]
"""Chunk indices, by object id."""


class DiskChecks(NamedTuple):
    """``missing_replicas`` is by node name. No replica on one of ``unconfirmed_names`` counts."""

    missing_replicas: dict[str, MissingReplicas]
    unconfirmed_names: set[str]


class _CheckResponse(Schema):
    disk_id: str
    missing_replicas: MissingReplicas


class DiskChecker:
    def __init__(
        self,
        chunk_store: ChunkStore,
        access: ReplicaAccess,
        scrubber: Scrubber,
        object_index: ObjectIndex,
        membership: Membership,
        peers: PeerClient,
        timeout_seconds: float,
    ) -> None:
        self._chunk_store = chunk_store
        self._access = access
        self._scrubber = scrubber
        self._object_index = object_index
        self._membership = membership
        self._peers = peers
        self._timeout_seconds = timeout_seconds
        self._lock = asyncio.Lock()
        self._check_time = -math.inf
        self._missing_replicas: MissingReplicas = {}
        self._verification: asyncio.Task[None] | None = None
        self._requested_ids: set[str] = set()
        self._verified_ids: set[str] = set()
        self._stalled_names: set[str] = set()
        self._responses: dict[str, _CheckResponse] = {}  # The last one of each node.
        self._disk_error: UnavailableError | None = None  # Of the last local check.

    async def close(self) -> None:
        await cancel_tasks([self._verification] if self._verification else [])

    def add_routes(self, internal_app: web.Application) -> None:
        internal_app.router.add_get(_CHECK_PATH, self._handle_check)

    async def check_local_disk(self, max_age_seconds: float = 0.0) -> MissingReplicas:
        """Return the result of a check that started at most ``max_age_seconds`` before this call."""
        min_time = time.monotonic() - max_age_seconds
        if self._check_time < min_time:
            async with self._lock:
                if self._check_time < min_time:
                    start_time = time.monotonic()
                    self._missing_replicas = await self._find_missing_replicas()
                    self._check_time = start_time
        return self._missing_replicas

    async def check_live_disks(self, max_age_seconds: float, verification_id: str | None) -> DiskChecks:
        """Run ``check_local_disk`` on the live nodes. One whose disk fails or was replaced is unconfirmed.

        So is a node that does not answer in time, unless ``max_age_seconds`` allows an earlier result: a
        busy node then counts with its last answer, or with its records. With ``verification_id``, a node is
        unconfirmed until it has verified its replicas after first receiving that id.
        """
        nodes, responses = self._membership.list_live_nodes(), dict[str, _CheckResponse]()

        async def check_node(node: NodeRecord) -> None:
            timeout_seconds = self._timeout_seconds
            if max_age_seconds and node.name in self._stalled_names:
                # Monitoring must stay responsive. A node that has recovered answers with a recent result.
                timeout_seconds = min(timeout_seconds, _STALLED_NODE_TIMEOUT_SECONDS)
            try:
                async with asyncio.timeout(timeout_seconds):
                    responses[node.name] = await self._request_check(node, max_age_seconds, verification_id)
                self._stalled_names.discard(node.name)
            except (TimeoutError, PeerUnreachableError):
                self._stalled_names.add(node.name)
                if max_age_seconds and node in self._membership.list_readable_nodes():
                    recorded = _CheckResponse(disk_id=node.disk_id, missing_replicas={})
                    responses[node.name] = self._responses.get(node.name, recorded)
            except FedmergeError as error:
                logger.debug("Node %s did not check its disk: %r", node.name, error)

        await asyncio.gather(*map(check_node, nodes))
        self._responses |= responses
        confirmed = {
            node.name: response.missing_replicas
            for node in self._membership.list_nodes()
            if (response := responses.get(node.name)) and response.disk_id == node.disk_id
        }
        missing_replicas = {name: missing for name, missing in confirmed.items() if missing}
        return DiskChecks(missing_replicas, self._membership.get_nodes_by_name().keys() - confirmed.keys())

    async def _find_missing_replicas(self) -> MissingReplicas:
        await self._object_index.refresh()  # The disk is listed later, so it must have each recorded replica.
        node = self._membership.local_node
        records = [entry.stored_object for entry in self._object_index.entries.values()]
        expected = (
            (record.object_id, index, record.chunks[index].size)
            for record in records
            if record.disk_ids.get(node.name) == node.disk_id
            for index, names in enumerate(record.replicas)
            if node.name in names
        )
        try:
            absent = await self._access.run_disk_read(self._chunk_store.find_missing_replicas, expected)
        except UnavailableError as error:
            self._disk_error = error
            raise
        self._disk_error = None
        if absent:
            await self._object_index.refresh()  # A release or a deletion may have removed them meanwhile.
        return {
            object_id: missing
            for object_id, indices in absent.items()
            if (entry := self._object_index.entries.get(object_id))
            and (missing := {index for index in indices if node.name in entry.stored_object.replicas[index]})
        }

    async def _require_verification(self, verification_id: str) -> None:
        if verification_id not in self._verified_ids:
            self._requested_ids.add(verification_id)
            if self._verification is None or self._verification.done():
                self._verification = asyncio.create_task(self._verify_replicas())
            await asyncio.wait([self._verification], timeout=_VERIFICATION_WAIT_SECONDS)
        if verification_id not in self._verified_ids:
            raise UnavailableError("node_busy", "The node has not hashed its new replicas yet.")

    async def _verify_replicas(self) -> None:
        """Quarantine the corrupt replicas, so that the next check finds them missing."""
        verification_ids, self._requested_ids = self._requested_ids, set()
        try:
            await self._scrubber.verify_changed_replicas()
        except UnavailableError as error:
            logger.warning("Hashing the replicas failed: %s", error)
        else:
            self._verified_ids |= verification_ids

    async def _request_check(
        self, node: NodeRecord, max_age_seconds: float, verification_id: str | None
    ) -> _CheckResponse:
        if self._access.is_local(node):
            if self._disk_error and max_age_seconds:  # The caller would take another timeout for overload.
                raise UnavailableError(self._disk_error.code, self._disk_error.message)
            if verification_id:
                await self._require_verification(verification_id)
            missing_replicas = await self.check_local_disk(max_age_seconds)
            return _CheckResponse(disk_id=node.disk_id, missing_replicas=missing_replicas)
        parameters = {"max_age_seconds": max_age_seconds, "verification_id": verification_id or ""}
        return _CheckResponse.decode_stored(
            await self._peers.request_bytes(node, "GET", _CHECK_PATH, params=parameters)
        )

    async def _handle_check(self, request: web.Request) -> web.Response:
        if not self._access.tombstones_loaded.is_set():  # The node's record may still have its former disk.
            raise UnavailableError("node_busy", "The node's storage has not started yet.")
        response = await self._request_check(
            self._membership.local_node,
            float(request.query["max_age_seconds"]),
            request.query.get("verification_id"),
        )
        return web.json_response(text=response.model_dump_json())
