"""The inverse of a symmetric positive definite matrix, with the same bits on every CPU."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels import compile_kernel
from fedmerge.merge.kernels.float_gemm import (
    LOWER_LEFT,
    LOWER_OUTPUT,
    LOWER_RIGHT,
    SUPERDIAGONAL_COUNT,
    UPPER_RIGHT,
    multiply_matrices,
)

UNBLOCKED_SIZE = SUPERDIAGONAL_COUNT


@compile_kernel
def _invert_small_factor(matrix: Array, minimum_pivot: float, inverse: Array) -> None:
    """Eliminate the float64 ``matrix`` in place, and apply the same row operations to ``inverse``."""
    size = len(matrix)
    for step in range(size):
        scale = 1.0 / np.sqrt(max(matrix[step, step], minimum_pivot))
        for column in range(size):
            matrix[step, column] *= scale
            inverse[step, column] *= scale
        for row in range(step + 1, size):
            factor = matrix[step, row]
            for column in range(size):
                matrix[row, column] -= factor * matrix[step, column]
                inverse[row, column] -= factor * inverse[step, column]


def invert_cholesky_factor(matrix: Array, minimum_eigenvalue: float) -> Array:
    """Return the lower triangular R with Rᵀ R = ``matrix``⁻¹, in the float dtype of ``matrix`` (N, N).

    ``minimum_eigenvalue`` is a positive lower bound, such as the damping. No exact pivot is below it, so
    pivots are clamped to it, and rounding cannot make the factorisation fail.
    """
    inverse = np.zeros(matrix.shape, matrix.dtype)
    _invert_factor(matrix, minimum_eigenvalue, inverse)
    return inverse


def _invert_factor(matrix: Array, minimum_eigenvalue: float, inverse: Array) -> None:
    size, half = len(matrix), len(matrix) // 2
    if size <= UNBLOCKED_SIZE:
        small = np.eye(size)
        _invert_small_factor(np.array(matrix, np.float64, order="C"), minimum_eigenvalue, small)
        inverse[:] = small
        return
    upper = inverse[:half, :half] = invert_cholesky_factor(matrix[:half, :half], minimum_eigenvalue)
    coupling = multiply_matrices(matrix[half:, :half], upper.T, structure=UPPER_RIGHT)
    negated = -coupling
    complement = multiply_matrices(negated, coupling.T, matrix[half:, half:].copy(), LOWER_OUTPUT)
    _invert_factor(complement, minimum_eigenvalue, inverse[half:, half:])
    product = multiply_matrices(negated, upper, structure=LOWER_RIGHT)
    inverse[half:, :half] = multiply_matrices(inverse[half:, half:], product, structure=LOWER_LEFT)


def invert_damped_factor(matrix: Array, damping: float) -> Array:
    """Return R with Rᵀ R = (``matrix`` + damping · I)⁻¹, for a positive semidefinite ``matrix``."""
    damped = matrix.copy()
    damped[np.diag_indices(len(damped))] += damping
    return invert_cholesky_factor(damped, damping)


def divide_by_damped(rows: Array, matrix: Array, damping: float) -> Array:
    """Return ``rows`` (M, N) · (``matrix`` + damping · I)⁻¹, for a positive semidefinite ``matrix``."""
    factor = invert_damped_factor(matrix, damping)
    return multiply_matrices(multiply_matrices(rows, factor.T), factor)
