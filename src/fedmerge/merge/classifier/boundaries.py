"""Recovers the centre and the scale of class means from the boundaries of a discriminant."""

import math

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.cholesky import divide_by_damped
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows, multiply_vector, sum_floats, sum_rows

_RELATIVE_SHIFT_DEVIATION = 2.0
"""The prior standard deviation of the shift, relative to that of the means. The scale's is 1."""


def fit_boundaries(means: Array, rows: Array, biases: Array, classes: Array) -> tuple[Array, Array, Array]:
    """Return c, s and t with which the boundaries of ``classes`` lie halfway for z + s (z - c) + t.

    The whitened, float32 ``rows`` (C, D) and the ``biases`` (C,) give the logits. For a discriminant,
    bias + r · (z + z̄) / 2 is the same for every class, where r is its centred row, z its mean and z̄ the mean
    of those. This ridge regression expects an error of one standard deviation in each boundary. The scale
    never falls, because rows that are only partly a discriminant's would make it too small.
    """
    mean_row, center = ((sum_rows(x[classes]) / classes.size).astype(np.float32) for x in (rows, means))
    rows, offsets = rows[classes] - mean_row, means[classes] - center
    row_norm = math.sqrt(dot_all(rows, rows) / classes.size) or 1.0
    shift_deviation = _RELATIVE_SHIFT_DEVIATION * math.sqrt(dot_all(offsets, offsets) / offsets.size)
    half_logits = dot_rows(rows, offsets) / 2
    residuals = biases[classes] + half_logits + multiply_vector(rows, center)
    residuals, half_logits = (x - sum_floats(x) / classes.size for x in (residuals, half_logits))
    design = (np.column_stack([shift_deviation * rows, half_logits]) / row_norm).astype(np.float32)
    targets = (-residuals / row_norm).astype(np.float32)
    solution = _solve_ridge_regression(design, targets)
    if solution[-1] < 0:
        design[:, -1] = 0
        solution = _solve_ridge_regression(design, targets)
    return center, solution[-1:], np.float32(shift_deviation) * solution[:-1]


def _solve_ridge_regression(design: Array, targets: Array) -> Array:
    moments = multiply_matrices(targets[None], design)
    solution: Array = divide_by_damped(moments, multiply_by_transpose(design), 1.0)[0]
    return solution
