"""Joins concurrent fetches of small chunks from one node, because a request costs more than their bytes."""

import asyncio
from dataclasses import dataclass, field

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError
from fedmerge.membership.records import NodeRecord
from fedmerge.storage.records import ChunkHeader
from fedmerge.storage.replica_access import ReplicaAccess

_MAX_BATCH_BYTES = 4 * 2**20
_MAX_BATCH_CHUNK_COUNT = 64
_COLLECTION_SECONDS = 0.005


@dataclass
class _Batch:
    headers: list[ChunkHeader] = field(default_factory=list)
    byte_count: int = 0
    request: asyncio.Task[list[memoryview]] = field(init=False)


class BatchFetcher:
    def __init__(self, access: ReplicaAccess) -> None:
        self._access = access
        self._open_batches: dict[str, _Batch] = {}
        self._requests: set[asyncio.Task[list[memoryview]]] = set()

    async def close(self) -> None:
        await cancel_tasks(self._requests)

    async def fetch_chunk(self, node: NodeRecord, header: ChunkHeader) -> memoryview | None:
        """Return the verified chunk, or None if any chunk of its batch failed."""
        batch = self._open_batches.get(node.name)
        if not batch or batch.byte_count >= _MAX_BATCH_BYTES or len(batch.headers) >= _MAX_BATCH_CHUNK_COUNT:
            batch = self._open_batches[node.name] = _Batch()
            batch.request = asyncio.create_task(self._send_request(node, batch))
            self._requests.add(batch.request)
            batch.request.add_done_callback(self._requests.discard)
        position = len(batch.headers)
        batch.headers.append(header)
        batch.byte_count += header.chunk.size
        payloads = await asyncio.shield(batch.request)
        return payloads[position] if payloads else None

    async def _send_request(self, node: NodeRecord, batch: _Batch) -> list[memoryview]:
        await asyncio.sleep(_COLLECTION_SECONDS)
        if self._open_batches.get(node.name) is batch:
            del self._open_batches[node.name]
        try:
            return await self._access.fetch_batch(node, batch.headers)
        except FedmergeError:
            return []
