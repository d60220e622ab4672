"""A task's access to its inputs, which gives it only verified bytes in private memory."""

from collections.abc import Callable, Set
from functools import partial
from typing import NamedTuple

import numpy as np

from fedmerge.errors import UnavailableError
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.merge.graph import Arrays, Rows, select_rows
from fedmerge.node.executor.extents import read_rows
from fedmerge.node.executor.job import ChunkReference, Extent, InputCatalog, TensorLocation
from fedmerge.node.executor.stripes import STRIPE_INDEX
from fedmerge.storage.checksums import SEGMENT_BYTES, SegmentChecksums

# A read copies and verifies whole segments, which costs a small tensor far more than its own bytes.
_MAX_CACHED_TENSOR_BYTES = SEGMENT_BYTES // 4
_MAX_CACHED_BYTES = 32 * 2**20
_CACHED_TENSOR_OVERHEAD_BYTES = 512
_MAX_STRIPE_COPY_BYTES = 192 * 2**20


class OpenChunk(NamedTuple):
    """``payload`` starts with a chunk. ``checksums`` is None if that is verified and in private memory.

    A memory map can change: the kernel may evict a page and read it from the disk again at any time.
    """

    payload: memoryview
    checksums: SegmentChecksums | None = None


class VerifyingContext:
    """The ``TaskContext`` of one task, which reads the inputs ``striped_indices`` through stripes."""

    def __init__(
        self,
        catalog: InputCatalog,
        open_chunk: Callable[[ChunkReference], OpenChunk],
        load_result: Callable[[str], Arrays],
        striped_indices: Set[int] = frozenset(),
    ) -> None:
        self._striped_indices = striped_indices
        self._catalog = catalog
        self._open_chunk = open_chunk
        self._load_result = load_result
        self._results: dict[str, Arrays] = {}
        self._small_tensors: dict[tuple[int, str], Array] = {}
        self._cached_byte_count = 0
        self._stripes: dict[int, memoryview] = {}
        self._stripe_byte_count = 0
        self._last_segment: tuple[tuple[ChunkReference, int], memoryview] | None = None

    def get_result(self, task_key: str) -> Arrays:
        if task_key not in self._results:
            self._results[task_key] = self._load_result(task_key)
        return self._results[task_key]

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        if (tensor := self._small_tensors.get((input_index, key))) is None:
            if input_index in self._striped_indices:
                return self._read_striped_tensor(input_index, key, rows)
            location = self._catalog.locations[input_index][key]
            is_small = location.entry.byte_count <= _MAX_CACHED_TENSOR_BYTES
            read_extent = partial(self._read_extent, input_index, is_small)
            if not is_small:
                return _make_read_only(read_rows(location, rows, read_extent))
            tensor = _make_read_only(read_rows(location, None, read_extent))
            self._cache_tensor(input_index, key, tensor, tensor.nbytes)
        return _select_read_only_rows(tensor, rows)

    def _read_striped_tensor(self, input_index: int, key: str, rows: Rows) -> Array:
        entry = self._catalog.locations[input_index][key].entry
        stripe_index, offset = self._catalog.stripes.locate_tensor(input_index, key)
        if (payload := self._stripes.get(stripe_index) or self._copy_stripe(stripe_index)) is None:
            location = TensorLocation(entry, [Extent(stripe_index, offset, entry.byte_count)])
            return _make_read_only(read_rows(location, rows, partial(self._read_extent, STRIPE_INDEX, False)))
        tensor = np.ndarray(entry.shape, NUMPY_DTYPES[entry.dtype], payload, offset)
        if not tensor.flags.aligned:  # Its segment spans two chunks.
            tensor = _make_read_only(tensor.copy())
        self._cache_tensor(input_index, key, tensor, 0 if tensor.base is not None else tensor.nbytes)
        return _select_read_only_rows(tensor, rows)

    def _copy_stripe(self, stripe_index: int) -> memoryview | None:
        """Return a verified copy, of which reads are views, or None once the task has too many bytes."""
        size = self._catalog.get_chunk_size(chunk := ChunkReference(STRIPE_INDEX, stripe_index))
        if self._stripe_byte_count + size > _MAX_STRIPE_COPY_BYTES:
            return None
        self._stripe_byte_count += size
        payload, checksums = self._open_chunk(chunk)
        copy = payload if checksums is None else _read_verified(payload, checksums, slice(size))
        return self._stripes.setdefault(stripe_index, copy.toreadonly())

    def _cache_tensor(self, input_index: int, key: str, tensor: Array, byte_count: int) -> None:
        """A task passes over the inputs of one layer many times, and then moves to the next layer."""
        if self._cached_byte_count > _MAX_CACHED_BYTES:
            self._small_tensors, self._cached_byte_count = {}, 0
        self._small_tensors[input_index, key] = tensor
        self._cached_byte_count += byte_count + _CACHED_TENSOR_OVERHEAD_BYTES

    def _read_extent(self, input_index: int, is_small: bool, extent: Extent) -> memoryview:
        payload, checksums = self._open_chunk(chunk := ChunkReference(input_index, extent.chunk_index))
        part = slice(extent.offset, extent.offset + extent.size)
        if checksums is None:
            return payload[part]
        index, offset = divmod(extent.offset, SEGMENT_BYTES)
        if is_small and 0 < extent.size <= SEGMENT_BYTES - offset:  # A layer's small tensors are adjacent.
            if (segment := self._last_segment) is None or segment[0] != (chunk, index):
                whole_segment = slice(index * SEGMENT_BYTES, (index + 1) * SEGMENT_BYTES)
                segment = self._last_segment = (
                    (chunk, index),
                    _read_verified(payload, checksums, whole_segment),
                )
            return _copy_bytes(segment[1][offset : offset + extent.size])
        copy = _read_verified(payload, checksums, part)
        # A view of a small extent would keep its whole segments in memory.
        return _copy_bytes(copy) if extent.size < 2 * SEGMENT_BYTES else copy


def _read_verified(payload: memoryview, checksums: SegmentChecksums, part: slice) -> memoryview:
    copy = checksums.read_verified(lambda offset, size: _copy_bytes(payload[offset : offset + size]), part)
    if copy is None:
        raise UnavailableError("chunk_unavailable", "An input chunk changed after its verification.")
    return copy


def _select_read_only_rows(tensor: Array, rows: Rows) -> Array:
    """``tensor`` is read-only, and so is a view of it."""
    return _make_read_only(tensor[rows]) if isinstance(rows, np.ndarray) else select_rows(tensor, rows)


def _make_read_only(array: Array) -> Array:
    array.flags.writeable = False
    return array


def _copy_bytes(data: memoryview) -> memoryview:
    """Unlike ``bytes``, this releases the GIL."""
    return np.frombuffer(data, np.uint8).copy().data
