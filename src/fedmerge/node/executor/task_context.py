"""A task's access to its inputs, with the check that no byte changed while the task read it."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from fedmerge.errors import UnavailableError
from fedmerge.formats.dtypes import Array
from fedmerge.merge.graph import Arrays, Rows
from fedmerge.node.executor.extents import read_rows
from fedmerge.node.executor.job import ChunkReference, Extent, InputCatalog
from fedmerge.storage.checksums import SegmentChecksums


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
        self._maps: dict[ChunkReference, tuple[memoryview, SegmentChecksums, set[Extent]]] = {}

    def get_result(self, task_key: str) -> Arrays:
        if task_key not in self._results:
            self._results[task_key] = self._load_result(task_key)
        return self._results[task_key]

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        location = self._catalog.locations[input_index][key]
        array = read_rows(location, rows, partial(self._read_extent, input_index))
        array.flags.writeable = False
        return array

    def detach_result(self, result: Arrays) -> Arrays:
        """Copy the arrays that may be views of an input, because they outlive ``verify_and_close``."""
        return {name: array if array.flags.writeable else array.copy() for name, array in result.items()}

    def verify_and_close(self) -> None:
        """Raise ``UnavailableError`` if bytes that the task read have changed since their verification."""
        self._results.clear()
        while self._maps:
            payload, checksums, extents = self._maps.popitem()[1]
            if not all(checksums.is_unchanged(payload, extent.offset, extent.size) for extent in extents):
                raise UnavailableError("chunk_unavailable", "An input chunk changed after its verification.")

    def _read_extent(self, input_index: int, extent: Extent) -> memoryview:
        chunk = ChunkReference(input_index, extent.chunk_index)
        if chunk not in self._maps:
            payload, checksums = self._open_chunk(chunk)
            if checksums is None:
                return payload[extent.offset : extent.offset + extent.size]
            self._maps.setdefault(chunk, (payload[: self._catalog.get_chunk_size(chunk)], checksums, set()))
        payload, _, extents = self._maps[chunk]
        extents.add(extent)
        return payload[extent.offset : extent.offset + extent.size]
