"""``formats.changes.decode_change`` in one pass, with the same bits. A merge decodes each input many times.

The kernel uses no code or constant of another file, so its bytecode identifies it in the cache.
"""

import math

import numpy as np

from fedmerge.formats.changes import pad_rows
from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import SCALE_BLOCK_LENGTH
from fedmerge.merge.kernels import compile_kernel


@compile_kernel
def _subtract_changes(base: Array, codes: Array, scales: Array, block_length: int, output: Array) -> None:
    """Unsigned indices need no check for negative values, so the loop over a block vectorises."""
    column_count = codes.shape[1]
    for row in range(len(codes)):
        for block in range(scales.shape[1]):
            start, scale = block * block_length, scales[row, block]
            for offset in range(min(block_length, column_count - start)):
                column = np.uint64(start + offset)
                output[row, column] = base[row, column] - np.float32(codes[row, column]) * scale


def decode_rows(base: Array, codes: Array, scales: Array) -> Array:
    """Return float32 rows, from the same rows of ``base``, of the int8 ``codes`` and of the ``scales``."""

    def prepare_matrix(array: Array, dtype: type[np.generic]) -> Array:
        matrix = np.ascontiguousarray(array, dtype).reshape(len(array), math.prod(array.shape[1:]))
        matrix.flags.writeable = False  # Numba compiles writable arrays separately.
        return matrix

    matrix = prepare_matrix(codes, np.int8)
    output = np.empty(matrix.shape, np.float32)
    base, scales = prepare_matrix(pad_rows(base, len(codes)), np.float32), prepare_matrix(scales, np.float32)
    _subtract_changes(base, matrix, scales, SCALE_BLOCK_LENGTH, output)
    return output.reshape(codes.shape)
