"""Pools the inputs' class means, and estimates the covariance in whose whitened coordinates they lie."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.classifier.damping import whiten_covariance
from fedmerge.merge.classifier.gaussians import MIN_RELATIVE_VARIANCE, Whitening
from fedmerge.merge.classifier.offsets import remove_member_offsets
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import ClassMeans, InputStatistics, average_means, compute_covariance
from fedmerge.merge.classifier.row_operations import transform_rows
from fedmerge.merge.classifier.subset import SharedValues
from fedmerge.merge.kernels.floats import dot_all, sum_rows


class WhitenedMeans(NamedTuple):
    """The means of each group of inputs, whitened and relative to ``center``, and the age of each group."""

    whitening: Whitening
    center: Array
    groups: list[ClassMeans]
    ages: list[int]


def pool_whitened_means(
    groups: Sequence[Sequence[InputStatistics]],
    shape: Sequence[int],
    shared: SharedValues,
    parameters: ClassifierParameters,
) -> WhitenedMeans:
    """``groups`` is the result of ``group_statistics``. The first one gives the covariance."""
    pooled, *late_groups = (average_means(group, shape) for group in groups)
    remove_member_offsets(groups[0], pooled, shared, parameters)

    def fit_coordinates() -> tuple[Array, Array, Array]:
        covariance = compute_covariance(groups[0], pooled.means, parameters.scatter_weight, parameters)
        class_count = np.count_nonzero(pooled.counts)
        mean_square = dot_all(pooled.means, pooled.means) / (class_count * len(covariance))
        covariance[np.diag_indices(len(covariance))] += np.float32(MIN_RELATIVE_VARIANCE * mean_square)
        center = (sum_rows(pooled.means) / class_count).astype(np.float32)
        return center, *whiten_covariance(covariance, parameters)

    center, *roots = shared.get_arrays(fit_coordinates)
    whitening = Whitening(*roots)
    for group in (pooled, *late_groups):
        transform_rows(lambda means: whitening.whiten_features(means - center), group.means)
    return WhitenedMeans(whitening, center, [pooled, *late_groups], [group[0].age for group in groups])
