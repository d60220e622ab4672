"""Reduces an array to a CountSketch: each bucket is a sum of elements with pseudorandom signs.

The sketch is linear. It keeps inner products to about 2% of the product of the norms, also those of sparse
arrays, which a subset of the elements does not.
"""

import hashlib
import math
import zlib
from collections.abc import Sequence
from functools import cache, lru_cache

import numpy as np
from threadpoolctl import ThreadpoolController

from fedmerge.formats.dtypes import Array

MAX_BUCKET_COUNT = 4099
"""Element i is in bucket i % MAX_BUCKET_COUNT. A prime also spreads a matrix's column over the buckets."""

_BLOCK_SIZE = 64 * MAX_BUCKET_COUNT
_ROW_GROUP_COUNT = 251
_ROW_SKETCH_SIZE = 32
_find_thread_pools = cache(ThreadpoolController)


@lru_cache(16)
def _draw_signs(count: int = 2 * _BLOCK_SIZE) -> Array:
    """Sketches are stored, so this uses a stream that never changes, unlike NumPy's."""
    bits = np.frombuffer(hashlib.shake_128().digest(count), np.uint8) & 1
    return np.asarray(2 * bits.astype(np.float32) - 1)


def compute_count_sketch(array: Array) -> Array:
    """Return the float64 sketch of the floating-point ``array``."""
    values = array.reshape(-1)
    sketch = np.zeros(min(values.size, MAX_BUCKET_COUNT))
    for index, start in enumerate(range(0, values.size, _BLOCK_SIZE)):
        block = values[start : start + _BLOCK_SIZE]
        signed = block * _draw_signs()[index : index + block.size]
        stop = signed.size - signed.size % sketch.size
        sketch += signed[:stop].reshape(-1, sketch.size).sum(axis=0, dtype=np.float64)
        sketch[: signed.size - stop] += signed[stop:]
    return sketch


def sketch_each_row(rows: Array) -> Array:
    """Return a float32 linear sketch (N, at most 32) of each of the N ``rows``, which may have more axes."""
    column_count = math.prod(rows.shape[1:])
    if column_count <= _ROW_SKETCH_SIZE:
        return rows.reshape(len(rows), column_count).astype(np.float32)
    signs = _draw_signs(column_count * _ROW_SKETCH_SIZE).reshape(column_count, -1)
    step = -(-_BLOCK_SIZE // column_count)
    sketch = np.empty((len(rows), _ROW_SKETCH_SIZE), np.float32)
    # On a busy machine, BLAS threads wait for each other far longer than these small products take.
    with _find_thread_pools().limit(limits=1, user_api="blas"):
        for block in (slice(start, start + step) for start in range(0, len(rows), step)):
            sketch[block] = rows[block].reshape(-1, column_count).astype(np.float32, copy=False) @ signs
    return sketch


def sketch_each_column(rows: Array) -> Array:
    """Return a float32 linear sketch (N, at most 32) of each of the N indices of the second axis.

    Row i of the sketch sums the rows i, i + 32 and so on, with pseudorandom signs. That takes one pass.
    """
    matrix = rows.reshape(len(rows), math.prod(rows.shape[1:]))
    signs = _draw_signs(len(rows))
    sums = np.empty((min(len(rows), _ROW_SKETCH_SIZE), matrix.shape[1]), np.float32)
    for index in range(len(sums)):
        group = slice(index, None, _ROW_SKETCH_SIZE)
        sums[index] = np.einsum("i,ij", signs[group], matrix[group].astype(np.float32, copy=False))
    return sketch_each_row(np.moveaxis(sums.reshape(len(sums), *rows.shape[1:]), 1, 0))


def sum_named_rows(rows: Array, names: Sequence[str | None]) -> Array:
    """Return 251 signed sums of ``rows``, which depend neither on their order nor on further rows of 0."""
    hashes = np.fromiter(map(zlib.crc32, map(str.encode, map(str, names))), np.int64, len(names))
    signs, groups = (2 * (hashes >> 31) - 1).astype(np.float32), (hashes % _ROW_GROUP_COUNT).astype(np.uint8)
    matrix = rows.reshape(len(names), -1)
    sums = np.zeros((_ROW_GROUP_COUNT, matrix.shape[1]), np.promote_types(rows.dtype, np.float32))
    stops = np.cumsum(np.bincount(groups))
    for group, indices in enumerate(np.split(np.argsort(groups, kind="stable"), stops[:-1])):
        sums[group] = (signs[indices, None] * matrix[indices]).sum(axis=0)
    return sums.reshape(len(sums), *rows.shape[1:])
