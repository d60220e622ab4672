"""Collects the parts of a chunk, which a member sends on parallel connections.

See journal/design/chunk-parts.md. A part is neither verified nor durable. An incomplete chunk is discarded,
and the upload's commit then reports it as missing.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import UnavailableError
from fedmerge.storage.admission import MemoryBudget

PART_BYTES = 2**20
_EVICTION_SECONDS = 2.0  # Far below the time for which a request waits for the budget.

_ChunkKey = tuple[str, int]


def list_part_sizes(chunk_size: int) -> list[int]:
    return [min(PART_BYTES, chunk_size - offset) for offset in range(0, chunk_size, PART_BYTES)]


@dataclass
class _PartialChunk:
    parts: dict[int, memoryview] = field(default_factory=dict)
    request_count: int = 0
    admission_ended: asyncio.Event = field(default_factory=asyncio.Event)
    admission_error: UnavailableError | None = None
    request_ended: asyncio.Event = field(default_factory=asyncio.Event)


class PartCollector:
    """A chunk holds its size in ``budget`` while it has a request, and ``timeout_seconds`` after a part.

    A chunk without a request may be abandoned, so it is discarded sooner if another waits for the budget.
    """

    def __init__(self, budget: MemoryBudget, timeout_seconds: float) -> None:
        self._budget = budget
        self._timeout_seconds = timeout_seconds
        self._chunks: dict[_ChunkKey, _PartialChunk] = {}
        self._reservations: set[asyncio.Task[None]] = set()

    async def close(self) -> None:
        await cancel_tasks(self._reservations)

    @asynccontextmanager
    async def open_chunk(self, key: _ChunkKey, size: int, owner: str) -> AsyncIterator[dict[int, memoryview]]:
        """Yield the parts by index. The caller adds its own, and removes all of them if that was the last."""
        if (chunk := self._chunks.get(key)) is None:
            chunk = self._chunks[key] = _PartialChunk()
            task = asyncio.create_task(self._hold_reservation(key, chunk, size, owner))
            self._reservations.add(task)
            task.add_done_callback(self._reservations.discard)
        chunk.request_count += 1
        try:
            await chunk.admission_ended.wait()
            if error := chunk.admission_error:
                raise UnavailableError(error.code, error.message)
            yield chunk.parts
        finally:
            chunk.request_count -= 1
            chunk.request_ended.set()

    async def _hold_reservation(self, key: _ChunkKey, chunk: _PartialChunk, size: int, owner: str) -> None:
        try:
            async with self._budget.reserve_bytes(owner, size):
                chunk.admission_ended.set()
                idle_seconds, interval_seconds = 0.0, min(_EVICTION_SECONDS, self._timeout_seconds)
                while chunk.request_count or chunk.parts:
                    chunk.request_ended.clear()
                    try:
                        async with asyncio.timeout(interval_seconds):
                            await chunk.request_ended.wait()
                        idle_seconds = 0.0
                    except TimeoutError:
                        idle_seconds += interval_seconds
                        is_expired = idle_seconds >= self._timeout_seconds or self._budget.has_waiting_request
                        if is_expired and not chunk.request_count:
                            return
        except UnavailableError as error:
            chunk.admission_error = error
            chunk.admission_ended.set()
        finally:
            del self._chunks[key]
