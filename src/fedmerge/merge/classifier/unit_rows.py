"""Expresses a discriminant in a cosine head, whose rows have the norm 1 and usually no bias.

The head's scale bounds the logits. A discriminant spends most of a row's norm on distant classes, so the rows
are turned toward the directions in which neighbours differ until they reach the calibrated confidence, or
their margin or their accuracy falls. journal/design/classifier-heads.md compares the alternatives.
"""

import math
from collections.abc import Sequence
from functools import cache, partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.head_rows import compute_row_norms, equalize_row_norms, normalize_rows
from fedmerge.merge.classifier.anchoring import SimulatedSamples
from fedmerge.merge.classifier.discriminant import absorb_bias
from fedmerge.merge.classifier.gaussians import MIN_RELATIVE_VARIANCE, GaussianClasses
from fedmerge.merge.classifier.margins import NeighborPairs
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.subset import SharedValues
from fedmerge.merge.kernels.cholesky import divide_by_damped, invert_damped_factor
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import dot_rows, multiply_vector, sum_floats, sum_rows

_BETWEEN_CLASS_WEIGHTS = (0.0, 0.5, 1.0, 2.0, 4.0)
_DAMPING, _DAMPING_PER_WEIGHT = 0.25, 0.75
"""Relative to the mean variance within classes."""
_MIN_RELATIVE_NORM = 0.25
"""A row below this fraction of the median norm, as of a class without any samples, gets less bias."""
_MAX_NORM = 0.995
"""The rest of each row lies on the unused axis. So does the mean row, that of a new or a retired class."""
_POWER_STEP_COUNT = 64
_CENTERING_STEP_COUNT = 4
_RETIRED_ROW_TILT = 0.1
"""A retired row points away from the features' mean, so its logit is negative if they have a common part."""


def fit_unit_rows(
    weight: Array,
    bias: Array,
    classes: GaussianClasses,
    retired_classes: Sequence[int],
    max_accuracy_loss: float,
    parameters: ClassifierParameters,
) -> Array:
    """Return float32 unit rows (C, D) for the calibrated discriminant with ``weight`` and ``bias``.

    Turning the rows may lower their accuracy on simulated samples by ``max_accuracy_loss``; 1 for no limit.
    """
    sample = classes.subset.select_sample(classes.measured_classes, parameters.large_sample_size)
    shared = classes.subset.shared
    offsets = multiply_matrices(classes.means, classes.whitening.root)
    within = multiply_by_transpose(classes.whitening.root)
    between = shared.get_array(partial(_compute_between_covariance, classes, offsets, parameters))
    pairs = NeighborPairs(classes, parameters.small_sample_size)
    deviation, separation = pairs.measure_margin(weight)
    errors = np.minimum(classes.errors, dot_rows(classes.means, classes.means))
    rows, scale = weight.copy(), 1.0
    absorb_bias(rows, bias, classes, parameters)
    norm, relative_margin = _center_rows(rows, sample, shared), 0.0
    simulate = cache(lambda: SimulatedSamples(classes, parameters.turning_sample_count))

    def measure_accuracy(matrix: Array) -> float:
        recognized = simulate().find_recognized((matrix, np.zeros(len(matrix))), classes.measured_classes)
        return recognized.size / parameters.turning_sample_count

    unturned_accuracy = cache(partial(measure_accuracy, rows))

    def measure_loss(matrix: Array) -> float:
        return unturned_accuracy() - measure_accuracy(matrix)

    for between_weight in _BETWEEN_CLASS_WEIGHTS:
        if scale * norm <= _MAX_NORM:
            break
        damping = _DAMPING + _DAMPING_PER_WEIGHT * between_weight
        damping *= sum_floats(within.diagonal()) / len(within)
        matrix = divide_by_damped(within, within + np.float32(between_weight) * between, damping)
        turned = multiply_matrices(weight, matrix)
        logit_unit = pairs.measure_margin(turned).deviation / max(separation, 1)
        _add_local_biases(
            turned, parameters.uncertainty_bias * logit_unit * errors, offsets, classes.center, sample, shared
        )
        margin, turned_norm = pairs.measure_margin(turned), _center_rows(turned, sample, shared)
        # Once the part of the rows outside the span of the means dominates, unit rows lose their margin.
        if margin.deviation * margin.separation < relative_margin * turned_norm:
            break
        if max_accuracy_loss < 1 and shared.get_float(partial(measure_loss, turned)) > max_accuracy_loss:
            break
        rows, norm, scale = turned, turned_norm, deviation / (margin.deviation or 1.0)
        relative_margin = margin.deviation * margin.separation / norm
    rows *= np.float32(min(scale, _MAX_NORM / norm))
    _shorten_rows(rows, directions := normalize_rows(offsets + classes.center))
    moment = multiply_by_transpose(classes.center[None], add_to=within + between)
    if retired_classes:
        mean_row = classes.center * np.float32(-_RETIRED_ROW_TILT / math.sqrt(sum_floats(moment.diagonal())))
        _move_mean_row(rows, ~np.isin(classes.subset.classes, retired_classes), mean_row, directions, shared)
    axis = shared.get_array(lambda: _find_unused_axis(moment))
    # The axis is often a ReLU unit that only unknown inputs activate. Those must not select a retired row.
    return equalize_row_norms(rows, -axis if retired_classes and sum_floats(axis) > 0 else axis)


def compute_unused_row(classes: GaussianClasses, parameters: ClassifierParameters) -> Array:
    """Return a row (D,) with a slightly negative cosine to all features, if they have a common part."""
    offsets = multiply_matrices(classes.means, classes.whitening.root)
    moment = multiply_by_transpose(np.vstack([classes.whitening.root, classes.center]))
    moment += _compute_between_covariance(classes, offsets, parameters)
    axis = _find_unused_axis(moment)
    tilt = classes.center * np.float32(_RETIRED_ROW_TILT / math.sqrt(sum_floats(moment.diagonal())))
    return np.asarray((-axis if sum_floats(axis) > 0 else axis) - tilt)


def _compute_between_covariance(
    classes: GaussianClasses, offsets: Array, parameters: ClassifierParameters
) -> Array:
    """Return the second moment (D, D) of the ``offsets`` (C, D) of all classes that have a mean.

    It contracts the rows only within its span. With fewer classes than features, the row of a class that it
    omitted, as one without samples in this round, would stay many times longer than the others.
    """
    has_mean = np.asarray(classes.means.any(axis=1))
    has_mean[classes.measured_classes] = True
    sample = classes.subset.select_sample(np.flatnonzero(has_mean), parameters.large_sample_size)
    return multiply_by_transpose(offsets[sample]) / np.float32(sample.size)


def _center_rows(rows: Array, sample: Array, shared: SharedValues) -> float:
    """Subtract the mean row in place, and return the median norm of the rows ``sample``."""
    rows -= shared.get_array(lambda: (sum_rows(rows) / len(rows)).astype(np.float32))
    return shared.get_float(lambda: np.median(compute_row_norms(rows[sample])))


def _add_local_biases(
    rows: Array, biases: Array, offsets: Array, center: Array, sample: Array, shared: SharedValues
) -> None:
    """Put the boundaries of ``rows`` midway between neighbouring means, and move them by ``biases`` (C,).

    The means are ``offsets`` (C, D) plus ``center``. All features have the same norm, so a row's component
    along its class's mean acts as a bias near that class.
    """
    norms, means = compute_row_norms(rows) * rows.any(axis=1, keepdims=True), offsets + center
    median_norm = shared.get_float(lambda: np.median(norms[sample]))
    weights = np.minimum(norms / (_MIN_RELATIVE_NORM * median_norm or 1.0), 1)
    biases = biases - dot_rows(rows, offsets) / 2 - multiply_vector(rows, center)
    biases -= shared.get_float(lambda: sum_floats(biases[sample]) / sample.size)
    rows += (weights * biases[:, None] / np.square(compute_row_norms(means))).astype(np.float32) * means


def _move_mean_row(
    rows: Array, is_active: Array, mean_row: Array, directions: Array, shared: SharedValues
) -> None:
    """Make ``mean_row`` (D,) the mean of the active ``rows`` in place, within the limit of their norms.

    A retired row is that mean. The head normalises it, which multiplies its logit by up to 10.
    """

    def compute_active_mean() -> Array:
        return np.asarray(sum_rows(rows[is_active]) / is_active.sum(), np.float32)

    for _ in range(_CENTERING_STEP_COUNT):
        rows -= shared.get_array(compute_active_mean)
        rows += mean_row
        _shorten_rows(rows, directions)


def _shorten_rows(rows: Array, directions: Array) -> None:
    """Limit each norm to ``_MAX_NORM`` in place. The component along the row of ``directions`` stays."""
    components = dot_rows(rows, directions).astype(np.float32)[:, None]
    rows -= components * directions
    components = components.clip(-_MAX_NORM, _MAX_NORM)
    max_norms = np.sqrt(np.maximum(_MAX_NORM * _MAX_NORM - components * components, 0))
    rows *= np.minimum(max_norms / compute_row_norms(rows), 1).astype(np.float32)
    rows += components * directions


def _find_unused_axis(moment: Array) -> Array:
    """Return the unit vector (D,) along which features with the second ``moment`` are nearest to 0."""
    root = invert_damped_factor(moment, MIN_RELATIVE_VARIANCE * sum_floats(moment.diagonal()))
    inverse = multiply_by_transpose(root)
    axis = normalize_rows(inverse[[int(inverse.diagonal().argmax())]])
    for _ in range(_POWER_STEP_COUNT):
        axis = normalize_rows(multiply_matrices(axis, inverse))
    return axis.ravel()
