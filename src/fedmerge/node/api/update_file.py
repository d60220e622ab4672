"""Reads the stored chunks of an upload as tensors, or as the file that ``Update.save`` would write."""

import hashlib
import json
from collections.abc import AsyncIterator

import numpy as np

from fedmerge.formats.digest import BLOCK_BYTES
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.layout import Block
from fedmerge.formats.tensor_file import serialize_tensors
from fedmerge.formats.update import build_update_metadata
from fedmerge.storage.range_reads import ChunkRanges
from fedmerge.storage.records import StoredObject
from fedmerge.storage.replica_file import MIN_MAPPED_BYTES
from fedmerge.storage.service import StorageService
from fedmerge.storage.upload_plan import UploadPlan


async def read_tensor(
    plan: UploadPlan, stored_object: StoredObject, storage: StorageService, key: str
) -> Array:
    entry = plan.descriptor.tensors_by_key[key]

    async def read_block(index: int, block: Block) -> memoryview:
        """Fetch only the block of a large chunk, unless its holder fails or returns other bytes."""
        if stored_object.chunks[index].size >= MIN_MAPPED_BYTES:
            ranges = ChunkRanges(stored_object, index, [(block.offset, block.size)])
            (data,) = await storage.read_unverified_ranges([ranges])
            if data and hashlib.sha256(data).hexdigest() == entry.block_digests[block.block_index]:
                return data
        return (await storage.open_chunk(stored_object, index))[block.offset : block.offset + block.size]

    pieces = [
        await read_block(index, block)
        for index, layout in enumerate(plan.layouts)
        for block in layout.blocks
        if block.key == key
    ]
    content = pieces[0] if len(pieces) == 1 else b"".join(pieces)
    return np.frombuffer(content, NUMPY_DTYPES[entry.dtype]).reshape(entry.shape)


class UpdateFile:
    def __init__(self, plan: UploadPlan, stored_object: StoredObject, storage: StorageService) -> None:
        self._stored_object = stored_object
        self._storage = storage
        descriptor = plan.descriptor
        metadata = build_update_metadata(descriptor)
        placeholders = {
            entry.key: np.broadcast_to(np.zeros((), NUMPY_DTYPES[entry.dtype]), entry.shape)
            for entry in descriptor.entries
        }
        self._header = next(serialize_tensors(placeholders, metadata))
        entries = json.loads(bytes(self._header[8:]))
        self._extents = []  # (offset in the file, offset in the stored object, size) of each block.
        chunk_offset = 0
        for layout in plan.layouts:
            for block in layout.blocks:
                tensor_offset = len(self._header) + entries[block.key]["data_offsets"][0]
                file_offset = tensor_offset + block.block_index * BLOCK_BYTES
                self._extents.append((file_offset, chunk_offset + block.offset, block.size))
            chunk_offset += layout.size
        self._extents.sort()
        self.size = len(self._header) + chunk_offset

    async def iterate_range(self, start: int, stop: int) -> AsyncIterator[memoryview]:
        if start < len(self._header):
            yield self._header[start:stop]
        for file_offset, object_offset, size in self._extents:
            first, last = max(start - file_offset, 0), min(stop - file_offset, size)
            if first < last:
                async for piece in self._storage.iterate_range(
                    self._stored_object, object_offset + first, object_offset + last
                ):
                    yield piece
