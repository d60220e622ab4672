"""Gives tasks, which run on threads, the input tensors that the event loop reads from storage."""

import asyncio
import mmap
import shutil
import tempfile
import threading
from collections import OrderedDict
from concurrent.futures import Future
from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import NamedTuple

from fedmerge.errors import InvalidInputError, UnavailableError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.tensor_file import parse_tensor_offsets
from fedmerge.merge.graph import Arrays, Rows, Task
from fedmerge.node.executor.checksums import SegmentChecksums
from fedmerge.node.executor.extents import read_rows
from fedmerge.node.executor.job import ChunkReference, Extent, InputCatalog
from fedmerge.storage.chunk_store import verify_payload
from fedmerge.storage.records import ChunkDescriptor, StoredObject
from fedmerge.storage.service import StorageService

_MAX_COPIED_BYTES = 2 * 2**30
_MIN_SPILL_BYTES = 2**20
_MIN_FREE_DISK_BYTES = 2**30
_MAX_OPEN_CHUNK_COUNT = 8192  # Each memory map holds a file descriptor.
_PREFETCH_BYTES = 256 * 2**20
_PREFETCH_CHUNK_COUNT = 64


def list_task_chunks(catalog: InputCatalog, task: Task) -> list[ChunkReference]:
    """Return the distinct chunks that a task may read, in the order of first use."""
    return list(dict.fromkeys(chunk for read in task.reads for chunk in catalog.list_chunks(*read)))


async def read_model_offsets(storage: StorageService, model: StoredObject) -> dict[str, int]:
    """Parse the header from a verified copy: a memory map may have changed since its last verification."""

    def parse_verified_copy(payload: memoryview) -> dict[str, int]:
        copy = memoryview(payload.tobytes())
        try:
            verify_payload(copy, model.chunks[0], f"Chunk 0 of {model.object_id}")
        except InvalidInputError as error:
            raise UnavailableError("chunk_unavailable", error.message) from None
        return parse_tensor_offsets(copy)

    return await asyncio.to_thread(parse_verified_copy, await storage.open_chunk(model, 0))


class OpenChunk(NamedTuple):
    """Verified bytes. ``checksums`` is None if they are in private memory, and so cannot change."""

    payload: memoryview
    checksums: SegmentChecksums | None = None


def _verify_mapped_chunk(payload: memoryview, descriptor: ChunkDescriptor) -> OpenChunk:
    # In this order, a change at any time fails either the digest or a later comparison of the checksums.
    checksums = SegmentChecksums(payload)
    verify_payload(payload, descriptor, "A local replica")
    return OpenChunk(payload, checksums)


class OpenChunks:
    """The chunks that a job used last on this node. Create it inside the event loop.

    Averaging passes over all inputs of a layer many times, so a fetched chunk must stay available. A large
    one moves to an unlinked file, where it occupies the page cache instead of the node's memory.
    """

    def __init__(self, catalog: InputCatalog, storage: StorageService, spill_directory: Path) -> None:
        self.catalog = catalog
        self._storage = storage
        self._spill_directory = spill_directory
        self._loop = asyncio.get_running_loop()
        self._lock = threading.Lock()
        self._futures: OrderedDict[ChunkReference, Future[OpenChunk]] = OrderedDict()
        self._copied_sizes: dict[ChunkReference, int] = {}
        self._copied_byte_count = 0

    def request_chunk(self, chunk: ChunkReference) -> Future[OpenChunk]:
        with self._lock:
            future = self._futures.get(chunk)
            if future is None or (future.done() and (future.cancelled() or future.exception())):
                future = self._futures[chunk] = asyncio.run_coroutine_threadsafe(
                    self._open_chunk(chunk), self._loop
                )
            self._futures.move_to_end(chunk)
            while self._copied_byte_count > _MAX_COPIED_BYTES or len(self._futures) > _MAX_OPEN_CHUNK_COUNT:
                self._copied_byte_count -= self._copied_sizes.pop(self._futures.popitem(last=False)[0], 0)
            return future

    def close(self) -> None:
        with self._lock:
            for future in self._futures.values():
                future.cancel()
            self._futures.clear()
            self._copied_sizes.clear()
            self._copied_byte_count = 0

    async def _open_chunk(self, chunk: ChunkReference) -> OpenChunk:
        stored_object = self.catalog.objects[chunk.input_index]
        payload = await self._storage.open_chunk(stored_object, chunk.chunk_index)
        if isinstance(payload.obj, mmap.mmap):  # A local replica.
            return await asyncio.to_thread(
                _verify_mapped_chunk, payload, stored_object.chunks[chunk.chunk_index]
            )
        with self._lock:
            if chunk in self._futures and chunk not in self._copied_sizes:
                self._copied_sizes[chunk] = len(payload)
                self._copied_byte_count += len(payload)
        return (
            await asyncio.to_thread(self._spill_chunk, payload)
            if len(payload) >= _MIN_SPILL_BYTES
            else OpenChunk(payload)
        )

    def _spill_chunk(self, payload: memoryview) -> OpenChunk:
        if shutil.disk_usage(self._spill_directory).free < _MIN_FREE_DISK_BYTES:
            return OpenChunk(payload)
        with tempfile.TemporaryFile(dir=self._spill_directory) as file:
            file.write(payload)
            file.flush()
            mapped_payload = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        return OpenChunk(mapped_payload, SegmentChecksums(payload))


class TensorReader:
    """Reads one task's tensors. Each read also requests the chunks that follow in ``Task.reads``."""

    def __init__(self, open_chunks: OpenChunks, task: Task) -> None:
        self._open_chunks = open_chunks
        self._catalog = open_chunks.catalog
        self._chunks = list_task_chunks(self._catalog, task)
        self._positions = {chunk: position for position, chunk in enumerate(self._chunks)}
        self._offsets = list(accumulate(map(self._catalog.get_chunk_size, self._chunks)))
        self._prefetched_count = 0
        self._mapped_extents: dict[tuple[SegmentChecksums, int, int], memoryview] = {}

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        location = self._catalog.locations[input_index][key]
        array = read_rows(location, rows, partial(self._read_extent, input_index))
        array.flags.writeable = False
        return array

    def _read_extent(self, input_index: int, extent: Extent) -> memoryview:
        chunk = ChunkReference(input_index, extent.chunk_index)
        future = self._open_chunks.request_chunk(chunk)
        self._prefetch_after(self._positions[chunk])
        payload, checksums = future.result()
        if checksums is not None:
            self._mapped_extents[checksums, extent.offset, extent.size] = payload
        return payload[extent.offset : extent.offset + extent.size]

    def detach_result(self, result: Arrays) -> Arrays:
        """Copy the arrays that may be views of an input, because they outlive ``verify_reads``."""
        return {name: array if array.flags.writeable else array.copy() for name, array in result.items()}

    def verify_reads(self) -> None:
        """Raise ``UnavailableError`` if bytes that the task read have changed since their verification."""
        for (checksums, offset, size), payload in self._mapped_extents.items():
            if not checksums.is_unchanged(payload, offset, size):
                raise UnavailableError("chunk_unavailable", "An input chunk changed on disk during the task.")

    def _prefetch_after(self, position: int) -> None:
        """Request each chunk once: later passes over the inputs find them open."""
        end = min(position + 1 + _PREFETCH_CHUNK_COUNT, len(self._chunks))
        for index in range(max(position + 1, self._prefetched_count), end):
            if self._offsets[index] - self._offsets[position] > _PREFETCH_BYTES:
                break
            self._open_chunks.request_chunk(self._chunks[index])
            self._prefetched_count = index + 1
