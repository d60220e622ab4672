"""Stores a merge's files: small ones from this node, and large ones from the workers that have their tensors.

A large file never passes through one node. Each chunk is assembled on one of the nodes that will hold it,
which hashes it and sends the other replicas. See journal/design/distributed-outputs.md.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence, Set
from dataclasses import dataclass, field, replace
from functools import partial
from typing import TypeVar

from fedmerge.concurrency import cancel_tasks, run_for_each
from fedmerge.errors import FedmergeError
from fedmerge.formats.byte_ranges import locate_range
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.formats.side_outputs import FileKind
from fedmerge.formats.tensor_file import compute_model_digest, list_file_order, serialize_tensors
from fedmerge.membership.records import NodeRecord
from fedmerge.merge.graph import Arrays
from fedmerge.node.executor import messages
from fedmerge.node.executor.output_chunks import (
    PAYLOAD_NAME,
    OutputChunks,
    describe_payload,
    hash_payload,
    join_payload,
)
from fedmerge.node.executor.remote_arrays import ByteSource, list_byte_sources
from fedmerge.node.executor.result_files import (
    CorruptResultError,
    ResultSpiller,
    verify_results,
)
from fedmerge.node.executor.worker_run import ResultUnavailableError
from fedmerge.storage.records import ChunkDescriptor, ChunkHeader, StoredFile
from fedmerge.storage.service import StorageService
from fedmerge.storage.version_files import plan_positions

logger = logging.getLogger(__name__)

# Counted from the latest reply of any node: if all are slow, a takeover by the coordinator would be slower.
_COMMAND_TIMEOUT_SECONDS = 8.0
_MAX_ASSEMBLY_COUNT = 4  # Per node. Each needs memory for two copies of its chunk.

_Reply = TypeVar("_Reply")


async def store_files(
    storage: StorageService, files: Mapping[FileKind, Arrays]
) -> dict[FileKind, StoredFile]:
    """This node has the arrays, and sends all replicas."""
    writes = (_store_file(storage, kind, arrays) for kind, arrays in files.items())
    return dict(zip(files, await asyncio.gather(*writes), strict=True))


async def _store_file(storage: StorageService, kind: FileKind, arrays: Arrays) -> StoredFile:
    parts = await asyncio.to_thread(list, serialize_tensors(arrays))
    stored_object, digest = await asyncio.gather(
        storage.store_parts(parts, retry_key=kind), asyncio.to_thread(compute_model_digest, arrays)
    )
    await verify_results(arrays)
    return StoredFile(stored_object, digest)


@dataclass
class _Chunk:
    """``assembler`` is the worker with its bytes. After a takeover it is empty, and ``payload`` is set."""

    key: str
    sources: list[ByteSource]
    assembler: str = ""
    descriptor: ChunkDescriptor | None = None
    payload: Arrays = field(default_factory=dict)
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)


def _plan_chunks(kind: FileKind, arrays: Arrays) -> list[_Chunk]:
    sources = [next(serialize_tensors(arrays)), *list_byte_sources(arrays, list_file_order(arrays))]
    sizes = [len(item) if isinstance(item, memoryview) else item.stop for item in sources]

    def slice_source(index: int, part: slice) -> ByteSource:
        item = sources[index]
        return item[part] if isinstance(item, memoryview) else replace(item, start=part.start, stop=part.stop)

    return [
        _Chunk(
            f"output/{kind}/{index}",
            [slice_source(*overlap) for overlap in locate_range(sizes, start, start + MAX_CHUNK_BYTES)],
        )
        for index, start in enumerate(range(0, sum(sizes), MAX_CHUNK_BYTES))
    ]


async def _create_assembly(chunk: _Chunk) -> tuple[messages.AssembleChunk, Arrays]:
    ranges = tuple(len(item) if isinstance(item, memoryview) else item for item in chunk.sources)
    inline_parts = [item for item in chunk.sources if isinstance(item, memoryview)]
    return messages.AssembleChunk(chunk.key, ranges), await asyncio.to_thread(join_payload, inline_parts)


@dataclass(frozen=True)
class DistributedWriter:
    """One attempt to store a run's files. ``worker_names`` is a live view of the run's workers.

    This node takes over each chunk whose assembler fails. A failed holder of a result raises
    ``ResultUnavailableError``.
    """

    run_id: str
    worker_names: Set[str]
    storage: StorageService
    output_chunks: OutputChunks
    spiller: ResultSpiller
    is_overloaded: Callable[[str], bool]
    _timeouts: set[asyncio.Timeout] = field(default_factory=set)  # Of the running commands.
    _silent_names: set[str] = field(default_factory=set)
    _chunk_counts: Counter[str] = field(default_factory=Counter)
    _assembly_slots: defaultdict[str, asyncio.Semaphore] = field(
        default_factory=lambda: defaultdict(partial(asyncio.Semaphore, _MAX_ASSEMBLY_COUNT))
    )

    async def store_files(self, files: Mapping[FileKind, Arrays]) -> dict[FileKind, StoredFile]:
        stored_files: dict[FileKind, StoredFile] = {}

        async def store_file(kind: FileKind) -> None:
            stored_files[kind] = await self._store_file(kind, files[kind])

        await run_for_each(store_file, files, len(files))
        return stored_files

    async def _store_file(self, kind: FileKind, arrays: Arrays) -> StoredFile:
        chunks = await asyncio.to_thread(_plan_chunks, kind, arrays)
        positions = plan_positions(len(chunks), f"{self.run_id}/{kind}")
        for chunk, position in zip(chunks, positions, strict=True):
            chunk.assembler = self._choose_assembler(chunk, position)
        assemblies = [asyncio.create_task(self._assemble_chunk(chunk)) for chunk in chunks]
        hashing = asyncio.create_task(self._hash_chunks(chunks, assemblies))

        async def read_payload(index: int) -> memoryview:
            return (await self._take_over_chunk(chunks[index]))[PAYLOAD_NAME].data

        async def delegate_chunk(header: ChunkHeader, position: float) -> list[NodeRecord]:
            command = messages.StoreChunk((chunk := chunks[header.index]).key, header, position)
            reply = await self._send_command(chunk, command, messages.ChunkStored)
            return reply.holders if reply else []

        try:
            descriptors = await asyncio.gather(*assemblies)
            stored_object = await self.storage.store_chunks(
                descriptors, read_payload, delegate_chunk, kind, positions
            )
            await verify_results(*(chunk.payload for chunk in chunks))
            return StoredFile(stored_object, await hashing)
        finally:
            await cancel_tasks([*assemblies, hashing])

    def _choose_assembler(self, chunk: _Chunk, position: float) -> str:
        """Return a future holder that is not overloaded, has the fewest chunks, and fetches the least."""
        local_sizes: Counter[str] = Counter()
        for item in chunk.sources:
            if isinstance(item, messages.ResultRange):
                local_sizes[item.holder] += item.stop - item.start
        names = [name for name in self.storage.list_file_targets(position) if name in self.worker_names]
        name = min(
            names or self.worker_names,
            key=lambda name: (self.is_overloaded(name), self._chunk_counts[name], -local_sizes[name]),
        )
        self._chunk_counts[name] += 1
        return name

    async def _assemble_chunk(self, chunk: _Chunk) -> ChunkDescriptor:
        async with self._assembly_slots[chunk.assembler]:
            self._check_holders(chunk)
            command, inline = await _create_assembly(chunk)
            if reply := await self._send_command(chunk, command, messages.ChunkAssembled, inline):
                chunk.descriptor = reply.chunk
                return reply.chunk
        await self._take_over_chunk(chunk)
        assert chunk.descriptor is not None
        return chunk.descriptor

    async def _hash_chunks(
        self, chunks: Sequence[_Chunk], assemblies: Sequence[asyncio.Task[ChunkDescriptor]]
    ) -> str:
        state = None
        for index, chunk in enumerate(chunks):
            await assemblies[index]
            command = messages.HashChunk(chunk.key, state, index * MAX_CHUNK_BYTES, chunk is chunks[-1])
            if reply := await self._send_command(chunk, command, messages.ChunkHashed):
                state = reply.state
            else:
                state = await asyncio.to_thread(hash_payload, command, await self._take_over_chunk(chunk))
        assert state is not None
        return state

    async def _send_command(
        self,
        chunk: _Chunk,
        command: messages.OutputCommand,
        reply_type: type[_Reply],
        arrays: Arrays | None = None,
    ) -> _Reply | None:
        """Return None if this node has to do the work."""
        name = chunk.assembler
        if name in self._silent_names or name not in self.worker_names:
            return None
        try:
            async with asyncio.timeout(_COMMAND_TIMEOUT_SECONDS) as timeout:
                self._timeouts.add(timeout)
                try:
                    reply, _ = await self.output_chunks.send_command(self.run_id, name, command, arrays)
                finally:
                    self._timeouts.remove(timeout)
        except (FedmergeError, TimeoutError) as error:
            logger.info("Command %s for %s failed on node %s: %r", command.type, chunk.key, name, error)
            if isinstance(error, TimeoutError):
                self._silent_names.add(name)
            return None
        for timeout in self._timeouts:
            if not timeout.expired():
                timeout.reschedule(asyncio.get_running_loop().time() + _COMMAND_TIMEOUT_SECONDS)
        assert isinstance(reply, reply_type)
        return reply

    async def _take_over_chunk(self, chunk: _Chunk) -> Arrays:
        """Return the chunk's bytes, which must equal those that an earlier assembler described."""
        async with chunk.lock:
            if not chunk.payload:
                async with self._assembly_slots[""]:
                    self._check_holders(chunk)
                    assembly = await _create_assembly(chunk)
                    payload = await self.output_chunks.assemble_payload(self.run_id, *assembly)
                    payload = await self.spiller.spill_result(payload)
                descriptor = await asyncio.to_thread(describe_payload, payload)
                if chunk.descriptor not in (None, descriptor):
                    raise CorruptResultError
                chunk.assembler, chunk.descriptor, chunk.payload = "", descriptor, payload
        return chunk.payload

    def _check_holders(self, chunk: _Chunk) -> None:
        """A request to a node that has left the run may fail only after a timeout."""
        for item in chunk.sources:
            if isinstance(item, messages.ResultRange) and item.holder not in self.worker_names:
                raise ResultUnavailableError(item.holder, item.key, "it has left the merge")
