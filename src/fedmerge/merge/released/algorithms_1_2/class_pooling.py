"""Pools the class statistics of inputs of one age. It reads their class means in blocks."""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.kernels.floats import dot_all, sum_floats, sum_rows
from fedmerge.merge.parallel import map_row_blocks
from fedmerge.merge.released.averaging.class_statistics import (
    ClassStatistics,
    read_class_statistics,
    read_feature_mean,
    read_sample_count,
)
from fedmerge.merge.released.averaging.factors import Factor
from fedmerge.merge.released.averaging.inputs import AlignedInputs

COUNT_LEVELS = np.array([0.25, 0.5, 1, 2, 4, 8, 16, 32, 64])
"""A member can measure the weight of its own class mean, so that weight depends on counts only coarsely."""

_MAX_SCATTER_ROW_COUNT = 128


class ClassMeans(NamedTuple):
    """Ascending ``classes`` (C',), float32 ``means`` (C', D), and float64 effective sample ``counts`` (C',).

    The error of a mean has the within-class covariance divided by its count.
    """

    classes: Array
    counts: Array
    means: Array


def round_counts(counts: Array) -> Array:
    """Return the nearest of ``COUNT_LEVELS`` on a logarithmic scale."""
    rounded: Array = COUNT_LEVELS[np.searchsorted(COUNT_LEVELS[:-1] * math.sqrt(2), counts)]
    return rounded


def _read_counts(inputs: AlignedInputs, index: int, member: ClassStatistics) -> Array:
    return round_counts(member.frequencies * read_sample_count(inputs, index))


def pool_class_means(inputs: AlignedInputs, layer: LayerSpec, factors: Mapping[int, float]) -> ClassMeans:
    """Average the inputs in ``factors``, with the weight of each mean its count times the input's factor."""
    counts, sums = _create_sums(inputs, layer)
    members = []
    for index, factor in factors.items():
        member = read_class_statistics(inputs, layer, index)
        weights = factor * _read_counts(inputs, index, member)
        counts[member.classes] += weights
        members.append((member, weights.astype(np.float32)))

    def add_means(block: slice) -> None:
        for member, weights in members:
            rows = member.find_rows(block)
            sums[member.classes[rows]] += weights[rows, None] * member.read_means(rows)

    map_row_blocks(add_means, sums.shape)
    return divide_sums(counts, sums)


def _create_sums(inputs: AlignedInputs, layer: LayerSpec) -> tuple[Array, Array]:
    shape = inputs.get_tensor_spec(str(layer.weight)).shape
    return np.zeros(shape[0]), np.zeros(shape, np.float32)


def divide_sums(counts: Array, sums: Array) -> ClassMeans:
    """Return the means of the classes whose weight in ``counts`` (C,) is not negligible, in place."""
    classes = np.flatnonzero(counts > 1e-6)
    means = sums if classes.size == len(sums) else sums[classes]
    means /= counts[classes, None].astype(np.float32)
    return ClassMeans(classes, counts[classes], means)


def pool_covariance(
    inputs: AlignedInputs, layer: LayerSpec, factors: Mapping[int, float], pooled: ClassMeans
) -> tuple[Factor, Array]:
    """Return the within-class covariance, and the mean (D,) of the features behind the statistics.

    The covariance includes the scatter of the members' means around the ``pooled`` ones, on a sample of
    each member's classes. Both results weigh the members by their shares.
    """
    covariances, feature_means = [], []
    for index in factors:
        member = read_class_statistics(inputs, layer, index)
        feature_means.append(read_feature_mean(inputs, layer, index, member))
        rows = np.flatnonzero(np.isin(member.classes, pooled.classes))
        rows = rows[:: max(1, -(-rows.size // _MAX_SCATTER_ROW_COUNT))]
        weights = _read_counts(inputs, index, member)[rows]
        offsets = (
            member.read_means(rows) - pooled.means[np.searchsorted(pooled.classes, member.classes[rows])]
        )
        offsets *= np.sqrt(weights / (sum_floats(weights) or 1))[:, None].astype(np.float32)
        covariances.append(member.covariance.add_outer_products(offsets))
    shares = get_relative_shares(inputs, factors)
    return Factor.average(covariances, shares.tolist()), sum_rows(shares[:, None] * np.array(feature_means))


def get_relative_shares(inputs: AlignedInputs, factors: Mapping[int, float]) -> Array:
    """Return the shares of the inputs in ``factors``, times those factors, scaled to a sum of 1."""
    shares = np.array([inputs.shares[index] for index in factors])
    values = np.array([*factors.values()])
    relative: Array = shares * values / dot_all(shares, values)
    return relative
