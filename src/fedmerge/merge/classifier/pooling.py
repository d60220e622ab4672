"""Pools the class statistics of inputs that share a base. It reads their class means in blocks."""

import math
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import FEATURE_MAP_KEYS
from fedmerge.merge.averaging.class_statistics import (
    ClassStatistics,
    list_classifier_reads,
    read_class_statistics,
    read_sample_count,
)
from fedmerge.merge.averaging.factors import Factor
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.subset import ClassSubset, sample_evenly
from fedmerge.merge.kernels.averaging import add_scaled_rows
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose
from fedmerge.merge.kernels.floats import sum_floats, sum_rows
from fedmerge.merge.parallel import (
    MIN_PARALLEL_ELEMENT_COUNT,
    map_equal_parts,
    map_in_parallel,
)
from fedmerge.merge.shares import MAX_SIZE_WEIGHT, find_trusted_inputs, normalize_weights

_FACTOR_BATCH_SIZE = 8


class InputStatistics(NamedTuple):
    """The statistics of input ``input_index``. ``counts`` (float64) is the weight of each class's mean.

    With ``has_feature_map``, they describe the features of the input's base, which is ``age`` versions older
    than the round's.
    """

    input_index: int
    share: float
    counts: Array
    statistics: ClassStatistics
    has_feature_map: bool
    age: int


class ClassMeans(NamedTuple):
    """float32 ``means`` (C, D), and their float64 sample ``counts`` (C,), both 0 for a missing class.

    The error of a mean has the within-class covariance divided by its count.
    """

    counts: Array
    means: Array


def round_counts(counts: Array) -> Array:
    """Return the power of 2 that is nearest to each of the positive ``counts`` on a logarithmic scale."""
    rounded: Array = np.ldexp(0.5, np.frexp(counts * math.sqrt(2))[1])
    return rounded


def sample_classes(
    counts: Array, subset: ClassSubset, parameters: ClassifierParameters
) -> tuple[Array, Array]:
    """Return a sample of the classes with positive ``counts``, and float32 weights with the sum 1."""
    classes = subset.select_sample(np.flatnonzero(counts), parameters.large_sample_size)
    weights = np.minimum(counts[classes], parameters.max_sample_count)
    return classes, (weights / sum_floats(weights)).astype(np.float32)


def select_classes(member: InputStatistics, classes: Array) -> InputStatistics:
    """Return the statistics of the ascending ``classes``, which it numbers by their index in that array."""
    statistics = member.statistics
    _, rows, indices = np.intersect1d(statistics.classes, classes, assume_unique=True, return_indices=True)
    selected = statistics._replace(
        classes=indices,
        frequencies=statistics.frequencies[rows],
        read_means=lambda selection: statistics.read_means(rows[selection]),
        stored_rows=statistics.stored_rows[rows],
    )
    return member._replace(counts=member.counts[rows], statistics=selected)


def read_statistics(
    inputs: AlignedInputs, layer: LayerSpec, parameters: ClassifierParameters
) -> list[InputStatistics]:
    """Return the trusted inputs that describe a class.

    With a feature map, statistics are in the base's unit order.
    A member can measure the weight of its own class mean, so that weight depends on counts only coarsely.
    """
    summaries, is_trusted = inputs.plan.inputs, find_trusted_inputs(inputs.shares)
    permutations = [
        {} if FEATURE_MAP_KEYS.slopes in summary.keys else permutation
        for summary, permutation in zip(summaries, inputs.permutations, strict=True)
    ]
    inputs = replace(inputs, permutations=permutations)
    indices, members = sorted({read.input_index for read in list_classifier_reads(inputs.plan, layer)}), []
    read_member, size = partial(read_class_statistics, inputs, layer), inputs.plan.spec.feature_count
    for index, statistics in zip(indices, map_in_parallel(read_member, indices, size * size), strict=True):
        if statistics.classes.size and is_trusted[index]:
            counts = round_counts(statistics.frequencies * read_sample_count(inputs, index))
            counts = np.minimum(counts, parameters.max_sample_count)
            has_feature_map, age = FEATURE_MAP_KEYS.slopes in summaries[index].keys, summaries[index].age
            share = inputs.shares[index]
            members.append(InputStatistics(index, share, counts, statistics, has_feature_map, age))
    return _discount_counts(members, inputs.plan.spec.class_count)


def _discount_counts(members: Sequence[InputStatistics], class_count: int) -> list[InputStatistics]:
    """Lower a discounted input's counts in the classes that an input with a larger share describes too.

    Size weights alone change no count. A class that only discounted inputs hold keeps its samples.
    """
    max_shares = np.zeros(class_count)
    for member in members:
        np.maximum.at(max_shares, member.statistics.classes, member.share)
    ratios = (MAX_SIZE_WEIGHT * item.share / max_shares[item.statistics.classes] for item in members)
    return [
        member._replace(counts=member.counts * np.minimum(ratio, 1))
        for member, ratio in zip(members, ratios, strict=True)
    ]


def average_means(members: Sequence[InputStatistics], shape: Sequence[int]) -> ClassMeans:
    """Return each class's mean over ``members``, weighted by their counts, as a matrix of ``shape``."""
    counts, means = np.zeros(shape[0]), np.zeros(shape, np.float32)
    for member in members:
        counts[member.statistics.classes] += member.counts

    def add_means(block: slice) -> None:
        for member in members:
            rows = member.statistics.find_rows(block)
            if (classes := member.statistics.classes[rows]).size:
                values = member.statistics.read_means(rows)
                add_scaled_rows(values, member.counts[rows] / counts[classes], means, classes)

    # A read may pass over all means of a member that stores them in its own order, so blocks are large.
    map_equal_parts(add_means, shape[0], means.size // MIN_PARALLEL_ELEMENT_COUNT)
    return ClassMeans(counts, means)


def compute_covariance(
    members: Sequence[InputStatistics], means: Array, scatter_weight: float, parameters: ClassifierParameters
) -> Array:
    """Return the float32 covariance (D, D) of a sample around its class's row of ``means``.

    It is the members' mean covariance, plus ``scatter_weight`` times the scatter of their means on a sample
    of their classes.
    """
    size = means.shape[1]
    covariance = np.zeros((size, size), np.float32)
    shares = normalize_weights([item.share for item in members])

    def compute_factor(index: int) -> Factor:
        statistics, counts = members[index].statistics, members[index].counts
        rows = sample_evenly(np.arange(statistics.classes.size), parameters.small_sample_size)
        offsets = statistics.read_means(rows) - means[statistics.classes[rows]]
        weights = scatter_weight * counts[rows] / sum_floats(counts[rows])
        offsets *= np.sqrt(weights).astype(np.float32)[:, None]
        return statistics.covariance.add_outer_products(offsets).scale(shares[index])

    indices = range(len(members))
    for start in indices[::_FACTOR_BATCH_SIZE]:
        batch = indices[start : start + _FACTOR_BATCH_SIZE]
        factors = map_in_parallel(compute_factor, batch, covariance.size)
        multiply_by_transpose(np.concatenate([factor.basis for factor in factors]), add_to=covariance)
        covariance[np.diag_indices(size)] += sum_rows(np.array([factor.diagonal for factor in factors]))
    return covariance
