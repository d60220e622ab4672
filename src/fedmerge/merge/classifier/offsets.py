"""Removes from the pooled class means what each member's cameras and stores add to its features.

Without this, a class that one member stocks is recognised only in that member's stores.
"""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.classifier.gaussians import Whitening
from fedmerge.merge.classifier.neighbors import compute_squared_distances
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import ClassMeans, InputStatistics, average_means
from fedmerge.merge.classifier.row_operations import map_class_blocks
from fedmerge.merge.classifier.subset import SharedValues, sample_evenly
from fedmerge.merge.kernels.averaging import add_scaled_rows
from fedmerge.merge.kernels.cholesky import invert_damped_factor
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import sum_floats, sum_rows
from fedmerge.merge.parallel import (
    MIN_PARALLEL_ELEMENT_COUNT,
    map_equal_parts,
    map_in_parallel,
    map_row_blocks,
)

_BATCH_SIZE = 8  # Regressions that are in memory at once.


class _Regression(NamedTuple):
    """The best change of one member's Θ (R, D) is projection · (means - μ[classes]) + decay · Θ.

    μ[classes] then falls by ``fractions`` times design · change. Matrices are float32.
    """

    classes: Array
    fractions: Array
    means: Array
    design: Array
    projection: Array
    decay: Array


def remove_member_offsets(
    members: Sequence[InputStatistics],
    pooled: ClassMeans,
    shared: SharedValues,
    parameters: ClassifierParameters,
) -> None:
    """Replace ``pooled.means`` by the μ of the model mean[k, c] = μ_c + φ_c Θ_k, with Σ Θ_k = 0.

    φ_c is a smooth function of the class's mean, so look-alike classes have similar offsets.
    """
    basis = _compute_basis(pooled, shared, parameters)
    coefficients = shared.get_array(partial(_fit_coefficients, members, pooled, basis, parameters))

    def replace_means(member: InputStatistics, matrix: Array) -> InputStatistics:
        def compute_offsets(rows: slice | Array) -> Array:
            return multiply_matrices(basis[member.statistics.classes[rows]], matrix)

        return member._replace(statistics=member.statistics._replace(read_means=compute_offsets))

    offsets = average_means(list(map(replace_means, members, coefficients)), pooled.means.shape)
    map_class_blocks(lambda rows: pooled.means[rows] - offsets.means[rows], pooled.means.shape, pooled.means)


def _fit_coefficients(
    members: Sequence[InputStatistics], pooled: ClassMeans, basis: Array, parameters: ClassifierParameters
) -> Array:
    """Return Θ (K, R, D).

    The ridge regression visits the members once forward and once backward, and fits each Θ_k with the others
    fixed.
    """
    holder_counts = np.bincount(np.concatenate([member.statistics.classes for member in members]))
    sample = sample_evenly(np.flatnonzero(holder_counts > 1), parameters.large_sample_size)
    sampled = ClassMeans(pooled.counts[sample], pooled.means[sample])
    coefficients = np.zeros((len(members), basis.shape[1], pooled.means.shape[1]), np.float32)
    indices = [*range(len(members)), *range(len(members) - 2, -1, -1)]
    prepare = partial(_prepare_regression, sample, sampled.counts, basis, parameters.offset_ridge)
    for start in range(0, len(indices), _BATCH_SIZE):
        batch = indices[start : start + _BATCH_SIZE]
        regressions = map_in_parallel(prepare, [members[index] for index in batch], sampled.means.size)
        fit = partial(_fit_columns, regressions, [coefficients[index] for index in batch], sampled.means)
        map_equal_parts(fit, pooled.means.shape[1], sampled.means.size // MIN_PARALLEL_ELEMENT_COUNT)
    coefficients -= (sum_rows(coefficients) / len(members)).astype(np.float32)
    return coefficients


def _compute_basis(pooled: ClassMeans, shared: SharedValues, parameters: ClassifierParameters) -> Array:
    """Return float32 Nyström features φ (C, R) of the kernel 1 / (1 + d² / mean d²), for the distance d."""
    means, landmarks = (
        pooled.means,
        sample_evenly(np.flatnonzero(pooled.counts), parameters.small_sample_size),
    )
    points = shared.get_array(lambda: means[landmarks])
    # Without a nearby origin, the distances of nearly equal means are lost to cancellation in float32.
    origin, points = points[0], points - points[0]
    distances = np.concatenate(
        map_row_blocks(lambda rows: compute_squared_distances(means[rows] - origin, points), means.shape)
    )
    mean_distance = shared.get_float(lambda: sum_floats(distances[landmarks]) / landmarks.size**2 or 1.0)
    kernel = 1 / (1 + distances / np.float32(mean_distance))
    roots = shared.get_arrays(
        lambda: Whitening.from_covariance(kernel[landmarks], parameters.covariance_damping)
    )
    return Whitening(*roots).whiten_features(kernel)


def _prepare_regression(
    sample: Array, pooled_counts: Array, basis: Array, ridge: float, member: InputStatistics
) -> _Regression:
    """Return the regression on the classes ``sample``, which it numbers by their index in that array."""
    statistics = member.statistics
    _, rows, classes = np.intersect1d(statistics.classes, sample, assume_unique=True, return_indices=True)
    fractions, design = member.counts[rows] / pooled_counts[classes], basis[sample[classes]]
    weighted = member.counts[rows].astype(np.float32)[:, None] * design
    # μ_c follows the member by its fraction of the class, which lowers the curvature.
    curvature = multiply_matrices(weighted.T, (1 - fractions).astype(np.float32)[:, None] * design)
    inverse = multiply_by_transpose(invert_damped_factor(curvature, ridge))
    projection = multiply_matrices(inverse, weighted.T)
    decay = -multiply_matrices(projection, design, add_to=np.float32(ridge) * inverse)
    return _Regression(classes, fractions, statistics.read_means(rows), design, projection, decay)


def _fit_columns(
    regressions: Sequence[_Regression], coefficients: Sequence[Array], pooled_means: Array, columns: slice
) -> None:
    """Optimise ``columns`` of each Θ in turn, and of ``pooled_means``, in place. Columns are independent."""
    means = pooled_means[:, columns].copy()
    for regression, matrix in zip(regressions, coefficients, strict=True):
        step = multiply_matrices(regression.decay, matrix[:, columns])
        differences = regression.means[:, columns] - means[regression.classes]
        matrix[:, columns] += multiply_matrices(regression.projection, differences, add_to=step)
        offsets = multiply_matrices(regression.design, step)
        add_scaled_rows(offsets, -regression.fractions, means, regression.classes)
    pooled_means[:, columns] = means
