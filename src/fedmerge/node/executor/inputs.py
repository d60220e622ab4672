"""Opens the chunks of a job's inputs on the event loop, for the threads that serve its tasks."""

import asyncio
import math
import os
import shutil
import tempfile
import threading
from collections import OrderedDict
from collections.abc import Iterable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from itertools import accumulate, filterfalse
from pathlib import Path

from fedmerge.errors import UnavailableError
from fedmerge.merge.graph import Task, TensorReference
from fedmerge.merge.reads import list_blocks
from fedmerge.node.capacity import COPY_MEMORY_FRACTION
from fedmerge.node.executor.job import ChunkReference, InputCatalog
from fedmerge.node.executor.process_connection import MAX_DESCRIPTOR_COUNT
from fedmerge.node.executor.stripe_reader import StripeReader
from fedmerge.node.executor.stripes import STRIPE_INDEX
from fedmerge.storage.checksums import SegmentChecksums
from fedmerge.storage.replica_file import MIN_MAPPED_BYTES, ChunkFile
from fedmerge.storage.service import StorageService

_MAX_COPIED_BYTES = 2 * 2**30  # Of fetched chunks in memory. Those on the disk do not count.
MIN_FREE_DISK_BYTES = 2**30
_SPILL_TIMEOUT_SECONDS = 2.0
_MAX_OPEN_CHUNK_COUNT = 8192  # Each large chunk holds a file descriptor.
_PREFETCH_BYTES = 256 * 2**20
_PREFETCH_CHUNK_COUNT = 1024
_MAX_BATCH_COPIED_BYTES = 8 * 2**20


def list_task_chunks(
    catalog: InputCatalog, task: Task, include_unlikely: bool = False
) -> list[ChunkReference]:
    """Return the distinct chunks and stripes that a task may read, in the order of first use."""
    reads: Iterable[TensorReference] = task.reads
    if task.unlikely_reads and not include_unlikely:
        reads = filterfalse(task.unlikely_reads.__contains__, reads)
    chunks: dict[ChunkReference, None] = {}
    layout = catalog.stripes.layout
    striped_indices = layout.select_striped_inputs(task.reads)
    for input_indices, keys in list_blocks(reads):
        chunk_indices: dict[int, list[int]] = {}  # By the id of the table, which equal inputs share.
        for stripe_index in layout.list_stripe_indices(input_indices, keys) if striped_indices else ():
            chunks[ChunkReference(STRIPE_INDEX, stripe_index)] = None
        for input_index in filterfalse(striped_indices.__contains__, input_indices):
            if len(catalog.objects[input_index].chunks) == 1:
                chunks[ChunkReference(input_index, 0)] = None
                continue
            if id(table := catalog.locations[input_index]) not in chunk_indices:
                extents = (extent for key in keys for extent in table[key].extents)
                chunk_indices[id(table)] = list(dict.fromkeys(extent.chunk_index for extent in extents))
            for chunk_index in chunk_indices[id(table)]:
                chunks[ChunkReference(input_index, chunk_index)] = None
    return list(chunks)


class MemoryChunkFile(ChunkFile):
    """A chunk in shared memory, which the task processes map instead of receiving a copy each."""


def _share_chunk(payload: memoryview) -> MemoryChunkFile | memoryview:
    if create_memory_file := getattr(os, "memfd_create", None):  # Only Linux has it.
        with suppress(OSError), open(create_memory_file("chunk"), "wb") as file:
            file.write(payload)
            file.flush()
            return MemoryChunkFile(file.fileno(), SegmentChecksums(payload))
    return payload


def _get_memory_size(source: ChunkFile | memoryview) -> int:
    if isinstance(source, MemoryChunkFile):
        return os.fstat(source.descriptor).st_size
    return 0 if isinstance(source, ChunkFile) else len(source)


class OpenChunks:
    """The chunks that a job used last on this node. Create it inside the event loop.

    Averaging passes over all inputs of a layer many times, so a fetched chunk must stay available. A large
    one moves to an unlinked file, where it occupies the page cache instead of the node's memory. Without
    disk space, it moves to shared memory.
    """

    def __init__(
        self,
        catalog: InputCatalog,
        storage: StorageService,
        spill_directory: Path,
        memory_bytes: float = math.inf,
    ) -> None:
        self.catalog = catalog
        self._max_copied_bytes = min(_MAX_COPIED_BYTES, memory_bytes * COPY_MEMORY_FRACTION)
        self._storage = storage
        self._stripe_reader = StripeReader(catalog, storage)
        self._spill_directory = spill_directory
        self._loop = asyncio.get_running_loop()
        self._lock = threading.Lock()
        self._futures: OrderedDict[ChunkReference, Future[ChunkFile | memoryview]] = OrderedDict()
        self._copied_sizes: dict[ChunkReference, int] = {}
        self._copied_byte_count = 0
        self._spilled_byte_count = 0
        self._is_closed = False
        self._must_verify = False

    def request_chunk(self, chunk: ChunkReference) -> Future[ChunkFile | memoryview]:
        with self._lock:
            if self._is_closed:
                raise UnavailableError("run_closed", "The run has ended.")
            future = self._futures.get(chunk)
            if future is None or (future.done() and (future.cancelled() or future.exception())):
                future = self._futures[chunk] = asyncio.run_coroutine_threadsafe(
                    self._open_chunk(chunk), self._loop
                )
            self._futures.move_to_end(chunk)
            while (
                self._copied_byte_count > self._max_copied_bytes or len(self._futures) > _MAX_OPEN_CHUNK_COUNT
            ):
                self._copied_byte_count -= self._copied_sizes.pop(self._futures.popitem(last=False)[0], 0)
            return future

    def find_open_chunk(self, chunk: ChunkReference) -> ChunkFile | memoryview | None:
        future = self._futures.get(chunk)
        is_open = future and future.done() and not future.cancelled() and not future.exception()
        return future.result() if future and is_open else None

    def invalidate_chunks(self, chunks: Iterable[ChunkReference]) -> None:
        """Verify these chunks at their next request, which replaces a corrupt one by another node's."""
        with self._lock:
            self._must_verify = True
            for chunk in chunks:
                self._futures.pop(chunk, None)
                self._copied_byte_count -= self._copied_sizes.pop(chunk, 0)

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            for future in self._futures.values():
                future.cancel()
            self._futures.clear()
            self._copied_sizes.clear()
            self._copied_byte_count = 0

    async def _open_chunk(self, chunk: ChunkReference) -> ChunkFile | memoryview:
        source = await self._read_chunk(chunk)
        if isinstance(source, ChunkFile):
            return source
        if len(source) >= MIN_MAPPED_BYTES:
            self._count_copy(chunk, len(source))
            with suppress(OSError):  # The disk has failed or stalled.
                async with asyncio.timeout(_SPILL_TIMEOUT_SECONDS):
                    source = await self._storage.spill_pool.run_function(partial(self._spill_chunk, source))
            if not isinstance(source, ChunkFile):
                source = await asyncio.to_thread(_share_chunk, source)
        self._count_copy(chunk, _get_memory_size(source))
        return source

    async def _read_chunk(self, chunk: ChunkReference) -> ChunkFile | memoryview:
        if chunk.input_index == STRIPE_INDEX:
            return await self._stripe_reader.read_stripe(chunk.chunk_index)
        stored_object = self.catalog.objects[chunk.input_index]
        return await self._storage.open_uncached_chunk(stored_object, chunk.chunk_index, self._must_verify)

    def _count_copy(self, chunk: ChunkReference, size: int) -> None:
        with self._lock:
            if chunk in self._futures:
                self._copied_byte_count += size - self._copied_sizes.get(chunk, 0)
                self._copied_sizes[chunk] = size

    def _spill_chunk(self, payload: memoryview) -> ChunkFile | memoryview:
        """The files take at most half of the free space, so that the next round's uploads have room."""
        if shutil.disk_usage(self._spill_directory).free < max(MIN_FREE_DISK_BYTES, self._spilled_byte_count):
            return payload
        with self._lock:
            self._spilled_byte_count += len(payload)
        with tempfile.TemporaryFile(dir=self._spill_directory) as file:
            file.write(payload)
            file.flush()
            return ChunkFile(file.fileno(), SegmentChecksums(payload))


class ChunkPrefetcher:
    """Opens one task's chunks. Each call also requests the chunks that follow in ``Task.reads``."""

    def __init__(self, open_chunks: OpenChunks, task: Task) -> None:
        self._open_chunks = open_chunks
        self._chunks = list_task_chunks(open_chunks.catalog, task)
        if task.has_sparse_reads:  # Reading a base then prefetches its other chunks, and no input.
            self._chunks.sort(key=lambda chunk: chunk.input_index < 0)
        self._positions = {chunk: position for position, chunk in enumerate(self._chunks)}
        self._offsets = list(accumulate(map(open_chunks.catalog.get_chunk_size, self._chunks)))
        self._prefetched_count = 0
        self._returned_chunks: set[ChunkReference] = set()

    def open_batch(self, chunk: ChunkReference) -> dict[ChunkReference, ChunkFile | memoryview]:
        """Wait for ``chunk``. Also return the following open chunks, which saves the task a request each."""
        future, position = self._open_chunks.request_chunk(chunk), self._positions.get(chunk)
        if position is None:  # It is one of the task's unlikely reads.
            return {chunk: future.result()}
        self._prefetch_after(position)
        batch, copied_bytes = {chunk: future.result()}, 0
        for following in self._chunks[position + 1 : position + MAX_DESCRIPTOR_COUNT]:
            source = self._open_chunks.find_open_chunk(following)
            copied_bytes += 0 if source is None else _get_memory_size(source)
            if source is None or following in self._returned_chunks or copied_bytes > _MAX_BATCH_COPIED_BYTES:
                break
            batch[following] = source
        self._returned_chunks.update(batch)
        self._prefetch_after(position + len(batch) - 1)
        return batch

    def _prefetch_after(self, position: int) -> None:
        """Request each chunk once: later passes over the inputs find them open."""
        end = min(position + 1 + _PREFETCH_CHUNK_COUNT, len(self._chunks))
        for index in range(max(position + 1, self._prefetched_count), end):
            if self._offsets[index] - self._offsets[position] > _PREFETCH_BYTES:
                break
            self._open_chunks.request_chunk(self._chunks[index])
            self._prefetched_count = index + 1
