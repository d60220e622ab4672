"""A backbone's matrix in int16, which halves its bytes and the time of its products.

journal/design/reference-pass-time.md compares the features' error with that of the members' uploads.
"""

from typing import NamedTuple, Self

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.floats import dot_rows
from fedmerge.merge.kernels.int16_gemm import PackedOperand, multiply_packed, pack_left, pack_right
from fedmerge.merge.kernels.transposition import read_contiguous_rows


class PackedMatrix(NamedTuple):
    """A matrix (K, N) as the right operand of ``int16_gemm``, with row k divided by ``row_factors[k]``.

    The factors are the rows' norms, rounded to powers of 2, and multiply the left operand instead. So the
    precision does not depend on how a network divides a unit's scale between consecutive layers.
    """

    words: Array
    scales: Array
    row_factors: Array
    column_count: Array

    @classmethod
    def from_matrix(cls, matrix: Array) -> Self:
        matrix = read_contiguous_rows(matrix)
        norms = np.sqrt(dot_rows(matrix, matrix))
        exponents = np.frexp(np.where(np.isfinite(norms), norms, 0))[1]
        operand = pack_right(np.ldexp(matrix, -exponents[:, None]))
        row_factors = np.ldexp((norms != 0).astype(np.float32), exponents)
        return cls(operand.words, operand.scales, row_factors, np.array(matrix.shape[1]))

    @property
    def shape(self) -> tuple[int, int]:
        return len(self.row_factors), int(self.column_count)

    def multiply_rows(self, rows: Array) -> Array:
        """Return about the float32 ``rows`` (M, K) times this matrix."""
        right = PackedOperand(self.words, self.scales, self.shape)
        return multiply_packed(pack_left(rows, self.row_factors), right)
