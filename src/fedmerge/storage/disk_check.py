"""Finds the recorded replicas that the nodes' disks lack."""

import asyncio
import logging
import math
import time

from aiohttp import web

from fedmerge.concurrency import cancel_tasks, run_for_each
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.formats.schema import Schema
from fedmerge.membership.peers import PeerClient, UnknownRouteError
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.storage.chunk_store import ChunkStore
from fedmerge.storage.object_index import CatalogMirror
from fedmerge.storage.replica_access import ReplicaAccess

logger = logging.getLogger(__name__)

_CHECK_PATH = "/internal/storage/check"
_STALLED_NODE_TIMEOUT_SECONDS = 2.0
_VERIFICATION_CONCURRENCY = 2
_VERIFICATION_WAIT_SECONDS = 1.0  # Below the timeout of a check.

MissingReplicas = dict[str, set[int]]
"""Chunk indices, by object id."""


class _CheckResponse(Schema):
    disk_id: str
    missing_replicas: MissingReplicas


class DiskChecker:
    def __init__(
        self,
        chunk_store: ChunkStore,
        access: ReplicaAccess,
        mirror: CatalogMirror,
        membership: Membership,
        peers: PeerClient,
        timeout_seconds: float,
    ) -> None:
        self._chunk_store = chunk_store
        self._access = access
        self._mirror = mirror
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

    async def check_live_disks(
        self, max_age_seconds: float, verification_id: str | None
    ) -> dict[str, MissingReplicas]:
        """Run ``check_local_disk`` on the live nodes. Omit those that fail, or have another disk.

        A node is also omitted until it has hashed all its replicas after first receiving ``verification_id``.
        """
        responses: dict[str, _CheckResponse] = {}

        async def check_node(node: NodeRecord) -> None:
            timeout_seconds = self._timeout_seconds
            if max_age_seconds and node.name in self._stalled_names:
                # Monitoring must stay responsive. A node that has recovered answers with a recent result.
                timeout_seconds = min(timeout_seconds, _STALLED_NODE_TIMEOUT_SECONDS)
            try:
                async with asyncio.timeout(timeout_seconds):
                    responses[node.name] = await self._request_check(node, max_age_seconds, verification_id)
                self._stalled_names.discard(node.name)
            except UnknownRouteError:  # A rolling upgrade must not wait for the nodes of an earlier release.
                responses[node.name] = _CheckResponse(disk_id=node.disk_id, missing_replicas={})
            except (FedmergeError, TimeoutError) as error:
                if isinstance(error, TimeoutError):
                    self._stalled_names.add(node.name)
                logger.debug("Node %s did not check its disk: %r", node.name, error)

        await asyncio.gather(*map(check_node, self._membership.list_live_nodes()))
        return {
            node.name: response.missing_replicas
            for node in self._membership.list_nodes()
            if (response := responses.get(node.name)) and response.disk_id == node.disk_id
        }

    async def _find_missing_replicas(self) -> MissingReplicas:
        await self._mirror.refresh()  # The disk is listed later, so it must have each recorded replica.
        node = self._membership.local_node
        records = [entry.stored_object for entry in self._mirror.entries.values()]
        expected = (
            (record.object_id, index, record.chunks[index].size)
            for record in records
            if record.disk_ids.get(node.name) == node.disk_id
            for index, names in enumerate(record.replicas)
            if node.name in names
        )
        absent = await self._access.run_disk_read(self._chunk_store.find_missing_replicas, expected)
        if absent:
            await self._mirror.refresh()  # A release or a deletion may have removed them meanwhile.
        return {
            object_id: missing
            for object_id, indices in absent.items()
            if (entry := self._mirror.entries.get(object_id))
            and (missing := {index for index in indices if node.name in entry.stored_object.replicas[index]})
        }

    async def _require_verification(self, verification_id: str) -> None:
        if verification_id not in self._verified_ids:
            self._requested_ids.add(verification_id)
            if self._verification is None or self._verification.done():
                self._verification = asyncio.create_task(self._verify_replicas())
            await asyncio.wait([self._verification], timeout=_VERIFICATION_WAIT_SECONDS)
        if verification_id not in self._verified_ids:
            raise UnavailableError("node_busy", "The node has not hashed all its replicas yet.")

    async def _verify_replicas(self) -> None:
        """Quarantine the corrupt replicas, so that the next check finds them missing."""
        verification_ids, self._requested_ids = self._requested_ids, set()
        try:
            indices = await self._access.run_disk_read(self._chunk_store.list_chunk_indices)
            await run_for_each(
                lambda replica: self._access.run_disk_read(self._chunk_store.scrub_replica, *replica),
                ((object_id, index) for object_id in indices for index in indices[object_id]),
                _VERIFICATION_CONCURRENCY,
            )
        except UnavailableError as error:
            logger.warning("Hashing the replicas failed: %s", error)
        else:
            self._verified_ids |= verification_ids

    async def _request_check(
        self, node: NodeRecord, max_age_seconds: float, verification_id: str | None
    ) -> _CheckResponse:
        if self._access.is_local(node):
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
