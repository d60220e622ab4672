"""Products with a matrix that stays constant over the solver's steps, in float32 or in int16."""

from functools import partial
from typing import Protocol

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.int16_gemm import multiply_packed, pack_left, pack_right
from fedmerge.merge.kernels.transposition import read_contiguous_rows


class Product(Protocol):
    def __call__(self, operand: Array, /, add_to: Array | None = None) -> Array:
        """Return the product with the float32 ``operand``, or add it in place to ``add_to``."""


def bind_left(matrix: Array, is_quantized: bool) -> Product:
    """Return the function X ↦ ``matrix`` · X."""
    if not is_quantized:
        return partial(multiply_matrices, matrix)
    packed = pack_left(read_contiguous_rows(matrix))
    return lambda operand, add_to=None: multiply_packed(packed, pack_right(operand), add_to)


def bind_right(matrix: Array, is_quantized: bool) -> Product:
    """Return the function X ↦ X · ``matrix``."""
    if not is_quantized:
        return lambda operand, add_to=None: multiply_matrices(operand, matrix, add_to)
    packed = pack_right(read_contiguous_rows(matrix))
    return lambda operand, add_to=None: multiply_packed(pack_left(operand), packed, add_to)
