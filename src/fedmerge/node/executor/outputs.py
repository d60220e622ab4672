"""Stores a merge's files from the workers that hold their tensors, so that no node sends all replicas."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import NamedTuple

from fedmerge.formats.byte_ranges import locate_range
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.formats.side_outputs import FileKind
from fedmerge.formats.tensor_file import compute_model_digest, list_file_order, serialize_tensors
from fedmerge.membership.records import NodeRecord
from fedmerge.merge.graph import Arrays
from fedmerge.node.executor.messages import ResultRange, StoreChunk
from fedmerge.node.executor.result_files import verify_results
from fedmerge.storage.records import ChunkHeader, StoredFile
from fedmerge.storage.service import ChunkDelegate, StorageService

_MAX_RANGE_COUNT = 128  # Per delegated chunk. Each range costs the worker a request.


class ResultSource(NamedTuple):
    """The task whose result has ``size`` bytes of a tensor, and the node that computed it."""

    key: str
    holder: str
    size: int


async def store_files(
    storage: StorageService, files: Mapping[FileKind, Arrays], delegates: Mapping[FileKind, ChunkDelegate]
) -> dict[FileKind, StoredFile]:
    """This node sends the replicas of each file that has no delegate."""
    writes = (_store_file(storage, kind, arrays, delegates.get(kind)) for kind, arrays in files.items())
    return dict(zip(files, await asyncio.gather(*writes), strict=True))


async def _store_file(
    storage: StorageService, kind: FileKind, arrays: Arrays, delegate: ChunkDelegate | None
) -> StoredFile:
    parts = await asyncio.to_thread(list, serialize_tensors(arrays))
    stored_object, digest = await asyncio.gather(
        storage.store_parts(parts, delegate, retry_key=kind), asyncio.to_thread(compute_model_digest, arrays)
    )
    await verify_results(arrays)
    return StoredFile(stored_object, digest)


def create_delegate(
    arrays: Arrays,
    sources: Mapping[str, Sequence[ResultSource]],
    send_request: Callable[[str, StoreChunk], Awaitable[list[NodeRecord]]],
) -> ChunkDelegate:
    """Return a delegate that gives each chunk of the file to the holder of its largest range."""
    parts = [(name, source) for name in list_file_order(arrays) for source in sources[name]]
    header_size, sizes = len(next(serialize_tensors(arrays))), [source.size for _, source in parts]

    async def write_chunk(header: ChunkHeader, position: float) -> list[NodeRecord]:
        start = header.index * MAX_CHUNK_BYTES - header_size
        if start < 0:  # Only the coordinator has the file's header.
            return []
        ranges = tuple(
            ResultRange(source.key, source.holder, name, overlap.start, overlap.stop)
            for index, overlap in locate_range(sizes, start, start + header.chunk.size)
            for name, source in [parts[index]]
        )
        if len(ranges) > _MAX_RANGE_COUNT:
            return []
        holder = max(ranges, key=lambda item: item.stop - item.start).holder
        return await send_request(holder, StoreChunk(header=header, position=position, ranges=ranges))

    return write_chunk
