"""Turns Gaussian classes into the weight and the bias of a linear layer."""

from collections.abc import Callable

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.classifier.gaussians import MIN_RELATIVE_VARIANCE, GaussianClasses
from fedmerge.merge.classifier.margins import NeighborPairs
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.row_operations import compute_squared_norms, map_class_blocks, transform_rows
from fedmerge.merge.kernels.cholesky import divide_by_damped
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows, multiply_vector, sum_floats, sum_rows
from fedmerge.merge.parallel import map_row_blocks

_TINY = np.finfo(np.float32).tiny
_MIN_BLENDED_SEPARATION_RATIO = 0.75


def compute_discriminant(
    classes: GaussianClasses,
    pairs: NeighborPairs,
    trained_weight: Array | None,
    choose_deviation: Callable[[float], float],
    parameters: ClassifierParameters,
) -> tuple[Array, Array]:
    """Return the float32 weight (C, D) and the float64 bias (C,).

    For whitened features x, the logit of a class with the mean z is proportional to z · (x - z / 2). The
    samples of a class are further from an uncertain mean than from an exact one, and would go to its
    neighbours, so the bias adds a part of the mean's squared error. ``choose_deviation`` sets the scale: it
    maps the separation of the result's ``Margin`` to its deviation.
    """
    means, measured, shared = classes.means, classes.measured_classes, classes.subset.shared
    squared_norms = compute_squared_norms(means)
    rows = means if trained_weight is None else _blend_rows(classes, pairs, trained_weight, squared_norms)
    weight = np.empty_like(means) if rows is means else rows
    map_class_blocks(lambda block: classes.whitening.restore_weight(rows[block]), rows.shape, weight)
    bias = parameters.uncertainty_bias * np.minimum(classes.errors, squared_norms)
    # A class that was never described lies at the origin, and would take the samples between all others.
    min_norms = np.full(len(means), shared.get_float(lambda: squared_norms[measured].min()))
    min_norms[measured] = 0
    bias -= np.maximum(squared_norms, min_norms) / 2
    bias -= multiply_vector(weight, classes.center)
    margin = pairs.measure_margin(weight)
    scale = choose_deviation(margin.separation) / (margin.deviation or 1.0)
    transform_rows(lambda block: block * np.float32(scale), weight)
    return weight, scale * (bias - shared.get_float(lambda: sum_floats(bias) / len(bias)))


def _blend_rows(
    classes: GaussianClasses, pairs: NeighborPairs, trained_weight: Array, squared_norms: Array
) -> Array:
    """Return whitened rows between the means and ``trained_weight``, which suits non-Gaussian features.

    The trained rows have the weight ρ², where ρ is their separation over the discriminant's.
    Only their part that is orthogonal to the class's mean is used, and less of one above the median norm,
    as of a new class. The means are returned if the result separates the classes far worse, as when most
    pairs are new classes with nearly equal trained rows.
    """
    means, trained, best = classes.means, pairs.measure_margin(trained_weight), pairs.measure_discriminant()
    if not (trained.separation > 0 and trained.deviation):  # Most pairs have equal rows in a zero head.
        return means
    ratio = trained.separation / best.separation
    fraction = min(ratio * ratio, 1)
    rows = classes.whitening.whiten_weight(trained_weight)
    measured, shared = (
        classes.subset.select_sample(classes.measured_classes, len(rows)),
        classes.subset.shared,
    )

    def compute_mean_row() -> Array:
        sums = map_row_blocks(lambda block: sum_rows(rows[measured[block]]), (measured.size, rows.shape[1]))
        return (sum_rows(np.array(sums)) / measured.size).astype(np.float32)

    mean_row = shared.get_array(compute_mean_row)

    def project_rows(block: slice) -> None:
        rows[block] -= mean_row
        lengths = dot_rows(rows[block], means[block]) / np.maximum(squared_norms[block], _TINY)
        rows[block] -= lengths.astype(np.float32)[:, None] * means[block]

    map_row_blocks(project_rows, rows.shape)
    squared_changes = np.maximum(compute_squared_norms(rows), _TINY)
    factors = np.minimum(shared.get_float(lambda: np.median(squared_changes[measured])) / squared_changes, 1)
    scales = (factors * (fraction * trained.separation / trained.deviation)).astype(np.float32)[:, None]
    map_class_blocks(lambda block: rows[block] * scales[block] + means[block], rows.shape, rows)
    separation = pairs.measure_whitened_margin(rows).separation
    return rows if separation >= _MIN_BLENDED_SEPARATION_RATIO * best.separation else means


def absorb_bias(
    weight: Array, bias: Array, classes: GaussianClasses, parameters: ClassifierParameters
) -> None:
    """Add to each row of ``weight`` its ``bias`` times the linear function of the features nearest to 1."""

    def fit_function() -> tuple[Array, Array]:
        rows = classes.subset.select_sample(classes.measured_classes, parameters.large_sample_size)
        center = classes.whitening.whiten_features(classes.center[None])
        covariance = multiply_by_transpose(classes.means[rows]) / np.float32(len(rows))
        damping = 1 + MIN_RELATIVE_VARIANCE * sum_floats(covariance.diagonal())
        direction = divide_by_damped(center, covariance, damping)
        return classes.whitening.restore_weight(direction), np.array(1 + dot_all(direction, center))

    row, divisor = classes.subset.shared.get_arrays(fit_function)
    multiply_matrices((bias / divisor).astype(np.float32)[:, None], row, add_to=weight)
