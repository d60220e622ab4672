"""Passes over matrices with one row per class, by parallel row blocks and without a temporary matrix.

The blocks depend only on the shape, so the results do not depend on the number of threads.
"""

from collections.abc import Callable

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.floats import dot_rows
from fedmerge.merge.parallel import MIN_PARALLEL_ELEMENT_COUNT, list_row_blocks, map_in_parallel

_BLOCK_SIZE_MULTIPLE = 4  # A matrix product packs its right operand once per block.


def map_class_blocks(function: Callable[[slice], Array], shape: tuple[int, ...], output: Array) -> Array:
    """Write ``function(rows)`` to ``output[rows]`` for each row block of a matrix of ``shape``.

    Return ``output``. ``function`` may read the same rows of it.
    """

    def write_block(rows: slice) -> None:
        output[rows] = function(rows)

    blocks = list_row_blocks(shape[0], shape[1], _BLOCK_SIZE_MULTIPLE)
    map_in_parallel(write_block, blocks, MIN_PARALLEL_ELEMENT_COUNT)
    return output


def transform_rows(function: Callable[[Array], Array], matrix: Array) -> Array:
    """Apply the row-wise ``function`` to ``matrix`` in place, and return ``matrix``."""
    return map_class_blocks(lambda rows: function(matrix[rows]), matrix.shape, matrix)


def compute_squared_norms(matrix: Array) -> Array:
    """Return the float64 squared norms (C,) of the rows of ``matrix`` (C, D)."""
    norms = np.empty(len(matrix))
    return map_class_blocks(lambda rows: dot_rows(matrix[rows], matrix[rows]), matrix.shape, norms)
