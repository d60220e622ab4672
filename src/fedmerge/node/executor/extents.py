"""Reads rows of a tensor whose bytes lie in several chunks, without assembling the whole tensor."""

import math
from collections.abc import Callable

import numpy as np

from fedmerge.formats.byte_ranges import join_parts, locate_range
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.merge.graph import Rows
from fedmerge.node.executor.job import Extent, TensorLocation

ExtentReader = Callable[[Extent], memoryview]


def read_rows(location: TensorLocation, rows: Rows, read_extent: ExtentReader) -> Array:
    """Return ``rows`` of the tensor. A contiguous range within one extent is not copied."""
    shape, dtype = location.entry.shape, NUMPY_DTYPES[location.entry.dtype]
    row_bytes = math.prod(shape[1:]) * dtype.itemsize
    if rows is None:
        data = _read_range(location.extents, 0, math.prod(shape) * dtype.itemsize, read_extent)
    elif isinstance(rows, slice):
        start, stop, _ = rows.indices(shape[0])
        data = _read_range(location.extents, start * row_bytes, stop * row_bytes, read_extent)
        shape = (max(stop - start, 0), *shape[1:])
    else:
        data = _gather_rows(location.extents, rows, row_bytes, read_extent)
        shape = (len(rows), *shape[1:])
    array: Array = np.require(np.ndarray(shape, dtype, data), requirements="A")
    return array


def _read_range(extents: list[Extent], start: int, stop: int, read_extent: ExtentReader) -> Array:
    overlaps = locate_range((extent.size for extent in extents), start, stop)
    return np.frombuffer(
        join_parts([read_extent(extents[index])[part] for index, part in overlaps]), np.uint8
    )


def _gather_rows(extents: list[Extent], rows: Array, row_bytes: int, read_extent: ExtentReader) -> Array:
    if len(extents) == 1 and row_bytes:
        return np.frombuffer(read_extent(extents[0]), np.uint8).reshape(-1, row_bytes).take(rows, 0)
    data = np.empty((len(rows), row_bytes), np.uint8)
    starts, is_pending = rows.astype(np.int64) * row_bytes, np.ones(len(rows), np.bool_)
    position = 0
    for extent in extents:
        is_inside = (starts >= position) & (starts + row_bytes <= position + extent.size)
        if row_bytes and is_inside.any():
            padding = -position % row_bytes
            shape = ((extent.size - padding) // row_bytes, row_bytes)
            whole_rows: Array = np.ndarray(shape, np.uint8, read_extent(extent), padding)
            if is_inside.all():
                return whole_rows.take((starts - position) // row_bytes, 0)
            data[is_inside] = whole_rows[(starts[is_inside] - position) // row_bytes]
            is_pending &= ~is_inside
        position += extent.size
    for index in np.flatnonzero(is_pending):  # These rows cross a boundary between extents.
        data[index] = _read_range(extents, starts[index], starts[index] + row_bytes, read_extent)
    return data
