"""The three operations on a node's replicas (write, read, list), for this node and over the internal API."""

import asyncio
import os
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import accumulate, pairwise
from typing import Any, TypeVar

from aiohttp import web

from fedmerge.concurrency import BoundedThreadPool, cancel_tasks, run_computation
from fedmerge.errors import FedmergeError, NotFoundError, UnavailableError
from fedmerge.formats.schema import Schema
from fedmerge.membership.link_probes import LinkProber
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.relay.bodies import BulkPayload, HttpBody
from fedmerge.relay.transport import RelayedTransport
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.checksums import SegmentChecksums
from fedmerge.storage.chunk_store import ChunkStore
from fedmerge.storage.records import ChunkDescriptor, ChunkHeader, ObjectId
from fedmerge.storage.replica_file import ChunkFile, Replica, verify_payload
from fedmerge.storage.settings import StorageSettings
from fedmerge.storage.streams import PIECE_BYTES, StreamScheduler
from fedmerge.storage.verified_files import Verification

_Result = TypeVar("_Result")

_WRITE_PATH = "/internal/storage/write"
READ_PATH = "/internal/storage/read"
_BATCH_PATH = "/internal/storage/read_batch"
_LIST_PATH = "/internal/storage/list"
_ABSENCE_PATH = "/internal/storage/confirm_absence"
# For a node whose disk hangs while it still answers heartbeats, when no other node can take its part.
_TRANSFER_TIMEOUT_SECONDS = 120.0
_BATCH_TIMEOUT_SECONDS = 3.0  # Its chunks are then fetched one by one, with hedging.
_REQUESTS_PER_PEER = 12  # Of each kind. Every concurrent request needs its own TLS connection.
_RELAYED_READ_BYTES = 2**21  # Each read costs the event loop two calls to threads.
_WRITE_THREAD_COUNT = 16  # Mostly blocked in fsync, where concurrent calls share a journal commit.
_READ_THREAD_COUNT = 12
_VERIFY_THREAD_COUNT = 4
VERIFY_TIMEOUT_SECONDS = 600.0
# Earlier releases refuse an unknown query parameter, and ignore an unknown header.
_CHECKSUMS_HEADER = "Fedmerge-Verify-Checksums"


class _ReadRequest(Schema):
    object_id: ObjectId
    index: int


class _BatchRequest(Schema):
    chunks: tuple[tuple[ObjectId, int], ...]


class _ListRequest(Schema):
    object_id: ObjectId
    chunk_count: int
    verify: bool


class _ListResponse(Schema):
    disk_id: str
    headers: tuple[ChunkHeader, ...]


class ReplicaAccess:
    """A method that takes a ``NodeRecord`` fails unless that node still has the record's disk."""

    def __init__(
        self, chunk_store: ChunkStore, membership: Membership, peers: PeerClient, settings: StorageSettings
    ) -> None:
        self._chunk_store = chunk_store
        self._membership = membership
        self._peers = peers
        self._settings = settings
        self._budget = MemoryBudget(
            settings.replica_buffer_bytes, settings.queue_timeout_seconds, shared_fraction=1.0
        )
        self._streams = StreamScheduler(settings.stall_timeout_seconds)
        self._prober = LinkProber(peers, settings.stall_timeout_seconds / 3)
        # Separate pools, so that a slow fsync delays neither hashing nor reads,
        # and the verifications of a burst of commits delay no search for headers.
        self._write_pool = BoundedThreadPool(_WRITE_THREAD_COUNT, "storage-write")
        self._read_pool = BoundedThreadPool(_READ_THREAD_COUNT, "storage-read")
        self._verify_pool = BoundedThreadPool(_VERIFY_THREAD_COUNT, "storage-verify")
        self._compute_pool = ThreadPoolExecutor(min(8, (os.cpu_count() or 1) + 1), "storage-compute")
        self._request_slots: defaultdict[tuple[str, str], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(_REQUESTS_PER_PEER)
        )
        self._list_requests: set[asyncio.Task[bytes]] = set()
        self._last_activity_time = time.monotonic()
        self.transferred_bytes: Counter[str] = Counter()
        self.tombstones_loaded = asyncio.Event()  # Until then, a write could restore a deleted object.

    def add_routes(self, internal_app: web.Application) -> None:
        # POST, because aiohttp would retry a PUT on a stale connection with its body already consumed.
        internal_app.router.add_post(_WRITE_PATH, self._handle_write)
        internal_app.router.add_get(READ_PATH, self._handle_read)
        internal_app.router.add_post(_BATCH_PATH, self._handle_batch)
        internal_app.router.add_get(_LIST_PATH, self._handle_list)
        internal_app.router.add_post(_ABSENCE_PATH, self._handle_absence)
        self._prober.add_routes(internal_app)

    async def close(self) -> None:
        await cancel_tasks(self._list_requests)
        await self._prober.close()
        self._write_pool.close()
        self._read_pool.close()
        self._verify_pool.close()
        self._compute_pool.shutdown(wait=False, cancel_futures=True)

    async def run_disk_read(self, function: Callable[..., _Result], *arguments: Any) -> _Result:
        """Raise ``UnavailableError`` if the disk fails or stalls."""
        read = partial(function, *arguments)
        return await self._run_on_disk(self._read_pool, read, self._settings.read_timeout_seconds)

    @property
    def buffered_bytes(self) -> int:
        return self._budget.used_bytes

    @property
    def completed_read_count(self) -> int:
        return self._read_pool.completed_call_count

    async def _run_on_disk(
        self, pool: BoundedThreadPool, function: Callable[[], _Result], timeout_seconds: float
    ) -> _Result:
        try:
            async with asyncio.timeout(timeout_seconds):
                return await pool.run_function(function)
        except OSError as error:
            cause = error.strerror or f"no result within {timeout_seconds:g} s"
            message = f"The disk of node {self._membership.local_node.name} failed: {cause}."
            raise UnavailableError("disk_error", message) from error

    async def run_in_thread(self, function: Callable[..., _Result], *arguments: Any) -> _Result:
        return await asyncio.get_running_loop().run_in_executor(self._compute_pool, function, *arguments)

    async def run_computation(self, function: Callable[[], _Result], byte_count: int) -> _Result:
        return await run_computation(function, byte_count, self._compute_pool)

    def record_activity(self) -> None:
        """Note work for a member or a merge. Low-priority copies wait until there has been none."""
        self._last_activity_time = time.monotonic()

    def get_idle_seconds(self) -> float:
        return time.monotonic() - self._last_activity_time

    @property
    def is_idle(self) -> bool:
        return self.get_idle_seconds() >= self._settings.third_replica_idle_seconds

    def require_idle(self) -> None:
        if not self.is_idle:
            raise UnavailableError("node_busy", "The node refuses low-priority copies while it has work.")

    def is_local(self, node: NodeRecord) -> bool:
        return node.name == self._membership.local_node.name

    async def open_local_replica(self, object_id: str, index: int, part: slice = slice(None)) -> Replica:
        return await self.run_disk_read(self._open_local_replica, object_id, index, part)

    def _open_local_replica(self, object_id: str, index: int, part: slice = slice(None)) -> Replica:
        replica = self._chunk_store.open_replica(object_id, index, part)
        if replica is None:
            name = self._membership.local_node.name
            raise NotFoundError("replica_not_found", f"Node {name} lacks chunk {index} of {object_id}.")
        return replica

    async def open_local_file(
        self, object_id: str, index: int, digest: str, must_verify: bool
    ) -> ChunkFile | None:
        return await self.run_disk_read(
            self._chunk_store.open_chunk_file, object_id, index, digest, must_verify
        )

    async def write_replica(self, node: NodeRecord, replica: Replica, is_low_priority: bool) -> None:
        """Store a verified replica durably on ``node``."""
        if self.is_local(node):
            await self._write_local_replica(replica)
        else:
            await self._prober.run_transfer(node, self._send_replica(node, replica, is_low_priority))

    async def _send_replica(self, node: NodeRecord, replica: Replica, is_low_priority: bool) -> None:
        header = replica.header.model_dump_json().encode()
        parameters = {
            "disk_id": node.disk_id,
            "header_size": len(header),
            "is_low_priority": int(is_low_priority),
        }
        is_small = len(replica.payload) < PIECE_BYTES
        async with self._request_slots[node.name, _WRITE_PATH]:
            await self._peers.request_bytes(
                node,
                "POST",
                _WRITE_PATH,
                params=parameters,
                timeout_seconds=_TRANSFER_TIMEOUT_SECONDS,
                is_transfer=not is_low_priority,
                data=header + replica.payload
                if is_small
                else BulkPayload((memoryview(header), replica.payload), self._streams.iterate_pieces),
            )
        self.transferred_bytes["replicated"] += len(replica.payload)

    async def fetch_chunk(
        self, node: NodeRecord, object_id: str, index: int, chunk: ChunkDescriptor
    ) -> memoryview:
        """Read a chunk from another node and verify it."""
        label = f"Chunk {index} of {object_id} from node {node.name}"
        parameters = {"object_id": object_id, "index": index}
        async with (
            self._request_slots[node.name, READ_PATH],
            self._peers.request(
                node,
                "GET",
                READ_PATH,
                params=parameters,
                timeout_seconds=_TRANSFER_TIMEOUT_SECONDS,
                is_transfer=True,
            ) as response,
        ):
            payload = await self._streams.read_payload(HttpBody(response), chunk.size, label)
        self.transferred_bytes["fetched"] += chunk.size
        await self.run_in_thread(verify_payload, payload, chunk, label)
        return payload

    async def fetch_batch(self, node: NodeRecord, headers: Sequence[ChunkHeader]) -> list[memoryview]:
        """Like ``fetch_chunk``, for several small chunks in one request."""
        label = f"A batch of {len(headers)} chunks from node {node.name}"
        body = _BatchRequest(chunks=tuple((item.object_id, item.index) for item in headers)).model_dump_json()
        offsets = list(accumulate((header.chunk.size for header in headers), initial=0))
        async with (
            self._request_slots[node.name, READ_PATH],
            self._peers.request(
                node, "POST", _BATCH_PATH, data=body, timeout_seconds=_BATCH_TIMEOUT_SECONDS, is_transfer=True
            ) as response,
        ):
            data = await self._streams.read_payload(HttpBody(response), offsets[-1], label)
        self.transferred_bytes["fetched"] += len(data)
        payloads = [data[start:stop] for start, stop in pairwise(offsets)]

        def verify_payloads() -> None:
            for payload, header in zip(payloads, headers, strict=True):
                verify_payload(payload, header.chunk, label)

        await self.run_in_thread(verify_payloads)
        return payloads

    async def list_headers(
        self, node: NodeRecord, object_id: str, chunk_count: int, verification: Verification
    ) -> tuple[ChunkHeader, ...]:
        """Return the headers of the object's durable replicas on ``node``."""
        if self.is_local(node):
            return await self._list_local_headers(object_id, chunk_count, verification)
        options = {
            "params": {
                "object_id": object_id,
                "chunk_count": chunk_count,
                "verify": int(verification == "digest"),
            },
            "headers": {_CHECKSUMS_HEADER: "1"} if verification == "checksums" else {},
        }
        slots = self._request_slots[node.name, verification]
        await slots.acquire()
        if not self._membership.is_live(node.name):
            slots.release()
            raise UnavailableError("peer_unreachable", f"Node {node.name} is unreachable.")
        # Callers stop waiting once other nodes have answered. Cancelling the request would close its
        # connection, and under load the TLS handshakes of new ones would cause more such cancellations.
        request = asyncio.create_task(self._peers.request_bytes(node, "GET", _LIST_PATH, **options))
        self._list_requests.add(request)
        request.add_done_callback(partial(self._finish_list_request, slots))
        response = _ListResponse.model_validate_json(await asyncio.shield(request))
        _require_disk(node, response.disk_id)
        return response.headers

    async def require_absence(self, node: NodeRecord, header: ChunkHeader) -> None:
        """Raise a ``FedmergeError`` unless ``node`` certainly has no intact replica, quarantined or not."""
        if not self.is_local(node):
            await self._peers.request_bytes(node, "POST", _ABSENCE_PATH, data=header.model_dump_json())
        elif await self.run_disk_read(self._chunk_store.may_have_replica, header):
            message = f"Node {node.name} may have chunk {header.index} of {header.object_id}."
            raise UnavailableError("chunk_unavailable", message)

    def _finish_list_request(self, slots: asyncio.Semaphore, request: asyncio.Task[bytes]) -> None:
        slots.release()
        self._list_requests.remove(request)
        if not request.cancelled():
            request.exception()  # Marks it as retrieved, for a request whose caller is gone.

    async def _list_local_headers(
        self, object_id: str, chunk_count: int, verification: Verification
    ) -> tuple[ChunkHeader, ...]:
        list_headers = partial(self._chunk_store.list_durable_headers, object_id, chunk_count, verification)
        pool = self._read_pool if verification == "header" else self._verify_pool
        return tuple(await self._run_on_disk(pool, list_headers, VERIFY_TIMEOUT_SECONDS))

    async def _write_local_replica(self, replica: Replica) -> None:
        await self.tombstones_loaded.wait()
        write = partial(self._chunk_store.write_replica, replica)
        await self._run_on_disk(self._write_pool, write, _TRANSFER_TIMEOUT_SECONDS)

    async def _handle_write(self, request: web.Request) -> web.Response:
        _require_disk(self._membership.local_node, request.query["disk_id"])
        if int(request.query["is_low_priority"]):
            self.require_idle()
        else:
            self.record_activity()
        document = await self._streams.read_payload(
            request.content, int(request.query["header_size"]), "A chunk header"
        )
        header = ChunkHeader.model_validate_json(document.tobytes())
        label = f"Chunk {header.index} of {header.object_id}"
        async with self._budget.reserve_bytes("peers", header.chunk.size):
            payload = await self._streams.read_payload(HttpBody(request), header.chunk.size, label)
            replica = await self.run_computation(
                partial(_verify_replica, header, payload, label), len(payload)
            )
            await self._write_local_replica(replica)
        return web.Response(status=204)

    async def _handle_read(self, request: web.Request) -> web.StreamResponse:
        self.record_activity()
        query = _ReadRequest.model_validate(dict(request.query))
        read_part = partial(self.open_local_replica, query.object_id, query.index)
        size = _RELAYED_READ_BYTES if isinstance(request.transport, RelayedTransport) else PIECE_BYTES
        header, piece, _ = await read_part(slice(size))
        response = web.StreamResponse(headers={"Content-Length": str(header.chunk.size)})
        await response.prepare(request)
        try:
            await response.write(piece)
            for offset in range(size, header.chunk.size, size):
                await response.write((await read_part(slice(offset, offset + size))).payload)
        except FedmergeError:
            if request.transport is not None:  # The status is sent. A short body makes the peer ask another.
                request.transport.abort()
        return response

    async def _handle_batch(self, request: web.Request) -> web.Response:
        self.record_activity()
        query = _BatchRequest.model_validate_json(await request.read())
        payloads = (self._open_local_replica(*chunk).payload for chunk in query.chunks)
        return self._create_response(memoryview(await self.run_disk_read(b"".join, payloads)))

    async def _handle_absence(self, request: web.Request) -> web.Response:
        header = ChunkHeader.model_validate_json(await request.read())
        await self.require_absence(self._membership.local_node, header)
        return web.Response(status=204)

    def _create_response(self, payload: memoryview) -> web.Response:
        return web.Response(
            body=self._streams.iterate_pieces(payload), headers={"Content-Length": str(len(payload))}
        )

    async def _handle_list(self, request: web.Request) -> web.Response:
        query = _ListRequest.model_validate(dict(request.query))
        verification: Verification = "checksums" if _CHECKSUMS_HEADER in request.headers else "header"
        headers = await self._list_local_headers(
            query.object_id, query.chunk_count, "digest" if query.verify else verification
        )
        response = _ListResponse(disk_id=self._membership.local_node.disk_id, headers=headers)
        return web.json_response(text=response.model_dump_json())


def _verify_replica(header: ChunkHeader, payload: memoryview, label: str) -> Replica:
    checksums = SegmentChecksums(payload)
    verify_payload(payload, header.chunk, label)
    return Replica(header, payload, checksums)


def _require_disk(node: NodeRecord, disk_id: str) -> None:
    if node.disk_id != disk_id:
        raise UnavailableError("disk_replaced", f"Node {node.name} started with another disk.")
