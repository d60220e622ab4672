"""A task's access to its inputs, which gives it only verified bytes in private memory."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from fedmerge.errors import UnavailableError
from fedmerge.formats.dtypes import Array
from fedmerge.merge.graph import Arrays, Rows
from fedmerge.node.executor.extents import read_rows
from fedmerge.node.executor.job import ChunkReference, Extent, InputCatalog
from fedmerge.storage.checksums import SEGMENT_BYTES, SegmentChecksums


class OpenChunk(NamedTuple):
    """``payload`` starts with a chunk. ``checksums`` is None if that is verified and in private memory.

    A memory map can change: the kernel may evict a page and read it from the disk again at any time.
    """

    payload: memoryview
    checksums: SegmentChecksums | None = None


class VerifyingContext:
    """The ``TaskContext`` of one task."""

    def __init__(
        self,
        catalog: InputCatalog,
        open_chunk: Callable[[ChunkReference], OpenChunk],
        load_result: Callable[[str], Arrays],
    ) -> None:
        self._catalog = catalog
        self._open_chunk = open_chunk
        self._load_result = load_result
        self._results: dict[str, Arrays] = {}

    def get_result(self, task_key: str) -> Arrays:
        if task_key not in self._results:
            self._results[task_key] = self._load_result(task_key)
        return self._results[task_key]

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        location = self._catalog.locations[input_index][key]
        array = read_rows(location, rows, partial(self._read_extent, input_index))
        array.flags.writeable = False
        return array

    def _read_extent(self, input_index: int, extent: Extent) -> memoryview:
        payload, checksums = self._open_chunk(ChunkReference(input_index, extent.chunk_index))
        part = slice(extent.offset, extent.offset + extent.size)
        if checksums is None:
            return payload[part]
        copy = checksums.read_verified(
            lambda offset, size: _copy_bytes(payload[offset : offset + size]), part
        )
        if copy is None:
            raise UnavailableError("chunk_unavailable", "An input chunk changed after its verification.")
        # A view of a small extent would keep its whole segments in memory.
        return _copy_bytes(copy) if extent.size < 2 * SEGMENT_BYTES else copy


def _copy_bytes(data: memoryview) -> memoryview:
    """Unlike ``bytes``, this releases the GIL."""
    return np.frombuffer(data, np.uint8).copy().data
