"""Expresses a discriminant in a cosine head, whose rows have the norm 1 and usually no bias.

The head's scale bounds the logits. A discriminant spends most of a row's norm on distant classes, so the rows
are turned toward the directions in which neighbours differ until they reach the calibrated confidence.
journal/design/classifier-heads.md compares the alternatives.
"""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.head_rows import compute_row_norms, equalize_row_norms, normalize_rows
from fedmerge.merge.classifier.discriminant import absorb_bias
from fedmerge.merge.classifier.gaussians import MIN_RELATIVE_VARIANCE, GaussianClasses
from fedmerge.merge.classifier.margins import NeighborPairs
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import sample_evenly
from fedmerge.merge.kernels.cholesky import divide_by_damped, invert_damped_factor
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import dot_rows, sum_floats, sum_rows

_BETWEEN_CLASS_WEIGHTS = (0.0, 0.5, 1.0, 2.0)
_DAMPING, _DAMPING_PER_WEIGHT = 0.25, 0.75
"""Relative to the mean variance within classes."""
_MIN_RELATIVE_NORM = 0.25
"""A row below this fraction of the median norm, as of a class without any samples, stays short."""
_MAX_NORM = 0.995
"""The rest of each row lies on the unused axis. So does the mean row, that of a new or a retired class."""
_POWER_STEP_COUNT = 64


def fit_unit_rows(
    weight: Array, bias: Array, classes: GaussianClasses, parameters: ClassifierParameters
) -> Array:
    """Return float32 unit rows (C, D) for the calibrated discriminant with ``weight`` and ``bias``."""
    sample = sample_evenly(classes.measured_classes, parameters.large_sample_size)
    within = multiply_by_transpose(classes.whitening.root)
    offsets = multiply_matrices(classes.means[sample], classes.whitening.root)
    between = multiply_by_transpose(offsets) / np.float32(sample.size)
    rows = weight.copy()
    absorb_bias(rows, bias, classes, parameters)
    rows -= (sum_rows(rows) / len(rows)).astype(np.float32)
    if compute_row_norms(rows).max() > _MAX_NORM:
        rows = _turn_rows(weight, classes, within, between, parameters)
    moment = multiply_by_transpose(classes.center[None], add_to=within + between)
    return equalize_row_norms(rows, _find_unused_axis(moment))


def _turn_rows(
    weight: Array, classes: GaussianClasses, within: Array, between: Array, parameters: ClassifierParameters
) -> Array:
    """Return centred rows below the norm 1, for a discriminant whose own rows are longer."""
    sample = sample_evenly(classes.measured_classes, parameters.large_sample_size)
    offsets = multiply_matrices(classes.means, classes.whitening.root)
    directions = normalize_rows(offsets + classes.center)
    pairs = NeighborPairs(classes, parameters.small_sample_size)
    deviation, separation = pairs.measure_margin(weight)
    for between_weight in _BETWEEN_CLASS_WEIGHTS:
        damping = (
            (_DAMPING + _DAMPING_PER_WEIGHT * between_weight) * sum_floats(within.diagonal()) / len(within)
        )
        matrix = divide_by_damped(within, within + np.float32(between_weight) * between, damping)
        rows = _equalize_cosines(multiply_matrices(weight, matrix), directions, sample)
        scale = deviation / (pairs.measure_margin(rows).deviation or 1.0)
        if scale <= 1:
            break
    # Near a class's mean, a larger cosine acts as the bias that the discriminant gives to an uncertain mean.
    errors = np.minimum(classes.errors, dot_rows(classes.means, classes.means))
    biases = parameters.uncertainty_bias * (errors - np.median(errors[sample]))
    biases *= pairs.measure_margin(rows).deviation / max(separation, 1)
    feature_norm = float(np.median(compute_row_norms(offsets[sample] + classes.center)))
    rows = _equalize_cosines(rows, directions, sample, biases[:, None] / feature_norm)
    rows -= (sum_rows(rows) / len(rows)).astype(np.float32)
    rows *= np.float32(min(scale, _MAX_NORM / compute_row_norms(rows).max()))
    return rows


def _equalize_cosines(rows: Array, directions: Array, sample: Array, offsets: Array | float = 0.0) -> Array:
    """Return unit ``rows`` whose cosines with their classes' ``directions`` are equal, up to ``offsets``."""
    norms = compute_row_norms(rows) * rows.any(axis=1, keepdims=True)
    lengths = np.minimum(norms / (_MIN_RELATIVE_NORM * float(np.median(norms[sample])) or 1.0), 1)
    rows = normalize_rows(rows)
    cosines = dot_rows(rows, directions)
    targets = np.clip(sum_floats(cosines[sample]) / sample.size + offsets, 0, _MAX_NORM).astype(np.float32)
    rows -= cosines.astype(np.float32)[:, None] * directions
    return normalize_rows(
        normalize_rows(rows, np.sqrt(1 - targets * targets)) + targets * directions, lengths
    )


def _find_unused_axis(moment: Array) -> Array:
    """Return the unit vector (D,) along which features with the second ``moment`` are nearest to 0."""
    root = invert_damped_factor(moment, MIN_RELATIVE_VARIANCE * sum_floats(moment.diagonal()))
    inverse = multiply_by_transpose(root)
    axis = normalize_rows(inverse[[int(inverse.diagonal().argmax())]])
    for _ in range(_POWER_STEP_COUNT):
        axis = normalize_rows(multiply_matrices(axis, inverse))
    return axis.ravel()
