"""Reduces an array to a CountSketch: each bucket is a sum of elements with pseudorandom signs.

The sketch is linear. It keeps inner products to about 2% of the product of the norms, also those of sparse
arrays, which a subset of the elements does not.
"""

from functools import cache

import numpy as np

from fedmerge.formats.digest import BLOCK_BYTES
from fedmerge.formats.dtypes import Array

MAX_BUCKET_COUNT = 4099
"""Element i is in bucket i % MAX_BUCKET_COUNT. A prime also spreads a matrix's column over the buckets."""


@cache
def _draw_signs() -> Array:
    """Return one sign per element of a block of 16-bit floats."""
    return 2 * np.random.default_rng(0).integers(2, size=BLOCK_BYTES // 2, dtype=np.int8) - 1


def compute_count_sketch(values: Array) -> Array:
    """Return the float64 sketch of ``values``, a floating-point vector of at most ``BLOCK_BYTES``."""
    signs, sketch = _draw_signs()[: values.size], np.zeros(min(values.size, MAX_BUCKET_COUNT))
    row_count, remainder = divmod(values.size, sketch.size)
    stop, shape = values.size - remainder, (row_count, sketch.size)
    sketch[:remainder] = values[stop:].astype(np.float64) * signs[stop:]
    sketch += np.einsum(
        "ij,ij->j", values[:stop].reshape(shape), signs[:stop].reshape(shape), dtype=np.float64
    )
    return sketch
