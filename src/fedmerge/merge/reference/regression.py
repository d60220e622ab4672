"""Ridge regressions between the features that two models give to the same reference inputs."""

import math
import statistics
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.residual_codes import decode_residuals
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS, FEATURE_MAP_KEYS
from fedmerge.merge.kernels.cholesky import invert_damped_factor
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows, sum_floats, sum_rows

_MAX_TESTED_CLASS_COUNT = 1024
_MIN_RELATIVE_SQUARED_CHANGE = 0.01
_ROUNDING_ERROR = 2.0**-32
"""Relative to the squared norm. Features that a member only reordered differ by float32 rounding."""

TEST_KEYS = (CLASS_STATISTIC_KEYS.counts, CLASS_STATISTIC_KEYS.means, *FEATURE_MAP_KEYS)
"""The tensors of an input that this module reads."""
COVARIANCE_KEYS = (CLASS_STATISTIC_KEYS.covariance_basis, CLASS_STATISTIC_KEYS.covariance_diagonal)
"""``covers_class_statistics`` also reads these."""
_MAX_VARIANCE_RATIO = 4.0
_MIN_VARIANCE_RATIO = 1 / 16
_MAX_SQUARED_DISTANCE = 64.0


class Regression(NamedTuple):
    """targets ≈ sources · matrix + offset, with the residuals' ``covariance`` (D, D). All are float32."""

    matrix: Array
    offset: Array
    covariance: Array


def _center_rows(rows: Array) -> tuple[Array, Array]:
    mean = (sum_rows(rows) / len(rows)).astype(np.float32)
    return rows - mean, mean


def factorize_sources(sources: Array, ridge: float) -> Array:
    """Return R (S, S), where Rᵀ R is the inverse of the damped second moment of the centred ``sources``."""
    moment = multiply_by_transpose(_center_rows(sources)[0])
    return invert_damped_factor(moment, ridge * sum_floats(moment.diagonal()) / len(moment) or 1.0)


def fit_regression(sources: Array, targets: Array, ridge: float, factor: Array | None = None) -> Regression:
    """``sources`` is float32 (N, S) and ``targets`` (N, D). ``ridge`` is relative to the mean variance.

    ``factor`` is the result of ``factorize_sources``, if that is known.
    """
    factor = factorize_sources(sources, ridge) if factor is None else factor
    (sources, source_mean), (residuals, target_mean) = _center_rows(sources), _center_rows(targets)
    moments = multiply_matrices(residuals.T, sources)
    matrix = np.ascontiguousarray(multiply_matrices(multiply_matrices(moments, factor.T), factor).T)
    multiply_matrices(sources, -matrix, add_to=residuals)
    offset = target_mean - multiply_matrices(source_mean[None], matrix)[0]
    return Regression(matrix, offset, multiply_by_transpose(residuals) / np.float32(len(residuals)))


def read_feature_map(read_tensor: Callable[..., Array]) -> tuple[Array, Array]:
    """Return float32 T (D, D) and t (D,), with which an input's features are about the base's · T + t."""
    slopes, input_basis, output_basis, offset = (
        read_tensor(key).astype(np.float32) for key in FEATURE_MAP_KEYS[1:5]
    )
    matrix = multiply_matrices(input_basis.T, output_basis)
    matrix[read_tensor(FEATURE_MAP_KEYS.base_units), np.arange(len(offset))] += slopes
    return matrix, offset


def substitute_feature_map(read_tensor: Callable[..., Array], regression: Regression) -> Regression:
    """Turn a regression on the features [b, h] into one on [b, e], where h = b T + t + e is the feature map.

    The covariance then includes the contribution of e.
    """
    (matrix, offset), (base_rows, own_rows) = read_feature_map(read_tensor), np.split(regression.matrix, 2)
    root = np.sqrt(read_tensor(FEATURE_MAP_KEYS.residual_diagonal))[:, None] * own_rows
    return Regression(
        np.concatenate([base_rows + multiply_matrices(matrix, own_rows), own_rows]),
        regression.offset + multiply_matrices(offset[None], own_rows)[0],
        regression.covariance + multiply_by_transpose(root),
    )


def covers_class_statistics(read_tensor: Callable[..., Array], features: Array) -> bool:
    """Return whether an input's samples lie among the base's ``features`` (N, D), at a similar scale."""
    center = sum_rows(features) / len(features)
    variance = dot_all(features - center, features - center) / len(features)
    own_variance = read_variance(read_tensor)
    offsets = read_tensor(CLASS_STATISTIC_KEYS.means, slice(0, _MAX_TESTED_CLASS_COUNT)) - center
    squared_distance = own_variance + dot_all(offsets, offsets) / (len(offsets) or 1)
    return _MIN_VARIANCE_RATIO * variance < own_variance and squared_distance < _MAX_VARIANCE_RATIO * variance


def is_near_class_statistics(read_tensor: Callable[..., Array], features: Array) -> bool:
    """Return whether the base's ``features`` (N, D) lie within 8 deviations of the centre of an input's."""
    means = read_tensor(CLASS_STATISTIC_KEYS.means, slice(0, _MAX_TESTED_CLASS_COUNT)).astype(np.float32)
    center = sum_rows(means) / (len(means) or 1)
    variance = read_variance(read_tensor) + dot_all(means - center, means - center) / (len(means) or 1)
    return dot_all(features - center, features - center) / len(features) < _MAX_SQUARED_DISTANCE * variance


def read_variance(read_tensor: Callable[..., Array]) -> float:
    """Return the trace of an input's covariance within classes."""
    basis, diagonal = (read_tensor(key).astype(np.float32) for key in COVARIANCE_KEYS)
    return dot_all(basis, basis) + sum_floats(diagonal)


class ProbeScore(NamedTuple):
    """``squared_change`` is the mean squared move of the input's class means from the base's, or NaN."""

    explained_variance: float
    squared_change: float = math.nan


def pool_scores(scores: Sequence[ProbeScore]) -> float:
    """Return the median explained variance, or 0, without the inputs that moved far less than the median one.

    Their change is below the ridge's own error, and hardly affects the merged features.
    """
    changes = [score.squared_change for score in scores if not math.isnan(score.squared_change)]
    min_change = _MIN_RELATIVE_SQUARED_CHANGE * statistics.median_high(changes or [0.0])
    values = [score.explained_variance for score in scores if not score.squared_change < min_change]
    return statistics.median([value for value in values if not math.isnan(value)] or [0.0])


def measure_explained_variance(
    read_tensor: Callable[..., Array], features: Array, ridge: float
) -> ProbeScore:
    """Return how well the reference predicts an input's own class means from those in the base's features.

    ``features`` (N, 2 D) are the base's and then the input's. The result is 1 for no error, and 0 for that of
    the better of two trivial predictions: the mean of all classes, and no change. It is NaN if one is exact.
    A single class is its own mean, so only the latter applies to it.
    """
    keys, rows = FEATURE_MAP_KEYS, slice(0, _MAX_TESTED_CLASS_COUNT)
    counts, base_means, scales = (
        read_tensor(key, rows).astype(np.float32) for key in (*TEST_KEYS[:2], keys.residual_scales)
    )
    matrix, offset = read_feature_map(read_tensor)
    size, means = len(offset), multiply_matrices(base_means, matrix) + offset
    means += decode_residuals(read_tensor(keys.residual_codes, rows), scales, size)

    def measure_error(predicted: Array) -> float:
        return dot_all(counts.astype(np.float64), dot_rows(means - predicted, means - predicted))

    regression = fit_regression(features[:, :size], features[:, size:], ridge)
    error = measure_error(multiply_matrices(base_means, regression.matrix) + regression.offset)
    center = multiply_matrices(counts[None] / np.float32(sum_floats(counts)), means)
    unchanged = base_means.take(read_tensor(keys.base_units), 1)  # In the input's unit order.
    trivial = [unchanged, center] if np.count_nonzero(counts) > 1 else [unchanged]
    trivial_error = min(map(measure_error, trivial))
    is_exact = trivial_error <= _ROUNDING_ERROR * measure_error(np.zeros_like(center))
    squared_change = measure_error(unchanged) / (sum_floats(counts) or 1.0)
    return ProbeScore(math.nan if is_exact else 1 - error / trivial_error, squared_change)
