"""Reads byte ranges of many chunks, with one request to each of a few nodes that together hold them all.

No node verifies these bytes. The caller must compare them with the digests of their blocks.
"""

import asyncio
import math
import random
import time
from collections import defaultdict
from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

from aiohttp import web
from pydantic import NonNegativeInt

from fedmerge.errors import FedmergeError, InvalidInputError, NotFoundError
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.formats.schema import Schema
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.relay.bodies import HttpBody
from fedmerge.storage.archived_chunks import list_live_holders
from fedmerge.storage.chunk_store import ChunkStore
from fedmerge.storage.records import ObjectId, StoredObject
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.settings import StorageSettings
from fedmerge.storage.streams import StreamScheduler

_RANGES_PATH = "/internal/storage/read_ranges"
# A request's timeout. Its chunks then go to their other holders.
_MIN_TIMEOUT_SECONDS = 4.0
_MIN_BYTES_PER_SECOND = 2e6
_RETRY_TIMEOUT_SECONDS = 60.0
_FAILURE_LIFETIME_SECONDS = 30.0  # For so long, a node that failed a request is the last choice.


class ChunkRanges(NamedTuple):
    """``ranges`` are (offset, size) pairs within the chunk."""

    stored_object: StoredObject
    chunk_index: int
    ranges: Sequence[tuple[int, int]]


class _RangesRequest(Schema):
    chunks: tuple[tuple[ObjectId, NonNegativeInt, tuple[tuple[NonNegativeInt, NonNegativeInt], ...]], ...]

    def list_sizes(self) -> list[int]:
        return [sum(size for _, size in ranges) for _, _, ranges in self.chunks]


class RangeReader:
    def __init__(
        self,
        chunk_store: ChunkStore,
        access: ReplicaAccess,
        membership: Membership,
        peers: PeerClient,
        settings: StorageSettings,
    ) -> None:
        self._chunk_store = chunk_store
        self._access = access
        self._membership = membership
        self._peers = peers
        self._streams = StreamScheduler(settings.stall_timeout_seconds)
        self._failure_times: dict[str, float] = {}

    def add_routes(self, internal_app: web.Application) -> None:
        internal_app.router.add_post(_RANGES_PATH, self._handle_request)

    def has_live_holders(self, stored_object: StoredObject) -> bool:
        """Return whether nodes, and not only the archive, should have every chunk."""
        indices = range(len(stored_object.chunks))
        return all(list_live_holders(self._membership, stored_object, index) for index in indices)

    async def read_unverified_ranges(self, chunks: Sequence[ChunkRanges]) -> list[memoryview | None]:
        """Return each chunk's concatenated ranges, or None if none of its recorded holders returned them."""
        self._access.record_activity()
        payloads: list[memoryview | None] = [None] * len(chunks)
        # Under overload every holder is late, and the caller's whole chunks would add to the load.
        for timeout_seconds in (_MIN_TIMEOUT_SECONDS, _RETRY_TIMEOUT_SECONDS):
            await self._read_missing_payloads(chunks, payloads, timeout_seconds)
            if all(payload is not None for payload in payloads):
                break
        return payloads

    async def _read_missing_payloads(
        self, chunks: Sequence[ChunkRanges], payloads: list[memoryview | None], timeout_seconds: float
    ) -> None:
        """After a failed request, its chunks go to their next holders."""
        holders = [list_live_holders(self._membership, c.stored_object, c.chunk_index) for c in chunks]
        nodes = {node.name: node for node in sorted(self._membership.list_live_nodes(), key=self._rank_node)}

        async def read_chunks(positions: Sequence[int]) -> None:
            ranks, assignments = {name: rank for rank, name in enumerate(nodes)}, defaultdict(list)
            for position in positions:
                if names := ranks.keys() & holders[position]:
                    assignments[min(names, key=ranks.__getitem__)].append(position)
            await asyncio.gather(*(read_from_node(nodes[name], item) for name, item in assignments.items()))

        async def read_from_node(node: NodeRecord, positions: Sequence[int]) -> None:
            try:
                parts = await self._send_request(
                    node, [chunks[position] for position in positions], timeout_seconds
                )
            except (FedmergeError, TimeoutError):
                self._failure_times[node.name] = time.monotonic()
                nodes.pop(node.name, None)
                await read_chunks(positions)
            else:
                for position, part in zip(positions, parts, strict=True):
                    payloads[position] = part

        await read_chunks([position for position, payload in enumerate(payloads) if payload is None])

    def _rank_node(self, node: NodeRecord) -> tuple[float, ...]:
        is_local = self._access.is_local(node)
        return (
            time.monotonic() - self._failure_times.get(node.name, -math.inf) < _FAILURE_LIFETIME_SECONDS,
            not is_local,
            self._membership.is_link_slow(node.name),
            node.zone != self._membership.local_node.zone,
            random.random(),
        )

    async def _send_request(
        self, node: NodeRecord, chunks: Sequence[ChunkRanges], timeout_seconds: float
    ) -> list[memoryview]:
        query = _RangesRequest.model_validate(
            {"chunks": [(item.stored_object.object_id, item.chunk_index, item.ranges) for item in chunks]}
        )
        offsets = list(accumulate(query.list_sizes(), initial=0))
        async with asyncio.timeout(timeout_seconds + offsets[-1] / _MIN_BYTES_PER_SECOND):
            if self._access.is_local(node):
                data = await self._access.run_disk_read(self._read_local_ranges, query)
            else:
                label, body = f"The ranges from node {node.name}", query.model_dump_json()
                async with self._peers.request(
                    node, "POST", _RANGES_PATH, data=body, is_transfer=True
                ) as reply:
                    data = await self._streams.read_payload(HttpBody(reply), offsets[-1], label)
                self._access.transferred_bytes["fetched"] += len(data)
        return [data[start:stop] for start, stop in pairwise(offsets)]

    async def _handle_request(self, request: web.Request) -> web.Response:
        self._access.record_activity()
        query = _RangesRequest.parse_document(await request.read(), "invalid_request", "The request")
        if (size := sum(query.list_sizes())) > MAX_CHUNK_BYTES:
            message = f"The ranges have {size} bytes; expected at most {MAX_CHUNK_BYTES}."
            raise InvalidInputError("invalid_request", message)
        payload = await self._access.run_disk_read(self._read_local_ranges, query)
        return web.Response(body=self._streams.iterate_pieces(payload), headers={"Content-Length": str(size)})

    def _read_local_ranges(self, query: _RangesRequest) -> memoryview:
        parts = []
        for object_id, index, ranges in query.chunks:
            if (payloads := self._chunk_store.read_unverified_ranges(object_id, index, ranges)) is None:
                name = self._membership.local_node.name
                raise NotFoundError("replica_not_found", f"Node {name} lacks chunk {index} of {object_id}.")
            parts += payloads
        return memoryview(b"".join(parts))
