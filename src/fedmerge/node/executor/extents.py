"""Reads rows of a tensor whose bytes lie in several chunks, without assembling the whole tensor."""

import math
from collections.abc import Callable

import numpy as np

from fedmerge.formats.byte_ranges import join_parts, locate_range
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.merge.graph import Rows
from fedmerge.node.executor.job import Extent, TensorLocation

ExtentReader = Callable[[Extent], memoryview]

# Rows that start in one window are read together, because each read copies and verifies whole segments.
_GATHER_WINDOW_BYTES = 2**20


def read_rows(location: TensorLocation, rows: Rows, read_extent: ExtentReader) -> Array:
    """Return ``rows`` of the tensor. ``read_extent`` gets only the parts of the extents that hold them."""
    shape, dtype = location.entry.shape, NUMPY_DTYPES[location.entry.dtype]
    row_bytes = math.prod(shape[1:]) * dtype.itemsize
    if rows is None:
        data = _read_range(location.extents, 0, math.prod(shape) * dtype.itemsize, read_extent)
    elif isinstance(rows, slice):
        start, stop, _ = rows.indices(shape[0])
        data = _read_range(location.extents, start * row_bytes, stop * row_bytes, read_extent)
        shape = (max(stop - start, 0), *shape[1:])
    else:
        data = _gather_rows(
            location.extents,
            np.where(rows < 0, rows.astype(np.int64) + shape[0], rows),
            row_bytes,
            read_extent,
        )
        shape = (len(rows), *shape[1:])
    array: Array = np.require(np.ndarray(shape, dtype, data), requirements="A")
    return array


def _read_range(extents: list[Extent], start: int, stop: int, read_extent: ExtentReader) -> Array:
    overlaps = locate_range((extent.size for extent in extents), start, stop)
    parts = [
        read_extent(
            Extent(extents[index].chunk_index, extents[index].offset + part.start, part.stop - part.start)
        )
        for index, part in overlaps
    ]
    return np.frombuffer(join_parts(parts), np.uint8)


def _gather_rows(extents: list[Extent], rows: Array, row_bytes: int, read_extent: ExtentReader) -> Array:
    data = np.empty((len(rows), row_bytes), np.uint8)
    if not data.size:
        return data
    order = np.argsort(rows, kind="stable")
    windows = rows[order].astype(np.int64) * row_bytes // _GATHER_WINDOW_BYTES
    for positions in np.split(order, np.flatnonzero(np.diff(windows)) + 1):
        first, last = int(rows[positions[0]]), int(rows[positions[-1]])
        block = _read_range(extents, first * row_bytes, (last + 1) * row_bytes, read_extent)
        data[positions] = block.reshape(last + 1 - first, row_bytes)[rows[positions] - first]
    return data
