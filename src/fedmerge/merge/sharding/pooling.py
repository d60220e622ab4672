"""The tasks that run where the inputs' class statistics are stored."""

from collections.abc import Sequence

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.layer import group_statistics, pool_statistics
from fedmerge.merge.classifier.neighbors import compute_squared_distances, select_minima
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooled_arrays import UNFITTED_KEY, encode_coordinates, encode_matrices
from fedmerge.merge.classifier.pooling import InputStatistics, select_classes
from fedmerge.merge.classifier.subset import SharedValues, sample_evenly
from fedmerge.merge.graph import Arrays
from fedmerge.merge.parallel import map_in_parallel

_MAX_LOADED_ELEMENT_COUNT = 1 << 26


def summarize_statistics(layer: LayerSpec, parameters: ClassifierParameters, inputs: AlignedInputs) -> Arrays:
    """Pool a sample of the classes. Return the shared values, and the coordinates.

    ``holdings`` (groups, C) marks the classes of each group of inputs. ``anchors`` are a few of the first
    group's, and ``anchor_means`` their whitened means.
    """
    if not (groups := group_statistics(inputs, layer, parameters)):
        return {UNFITTED_KEY: np.array(True)}
    holder_counts = np.zeros((len(groups), inputs.plan.spec.class_count), int)
    for counts, group in zip(holder_counts, groups, strict=True):
        for member in group:
            counts[member.statistics.classes] += 1
    measured, size = np.flatnonzero(holder_counts[0]), parameters.large_sample_size
    anchors = sample_evenly(measured, parameters.anchor_count)
    samples = [anchors, sample_evenly(measured, size // 2)]
    samples.append(sample_evenly(np.flatnonzero(holder_counts[0] > 1), size))  # These give the offsets.
    own_count = -(-size // (4 * len(groups[0])))  # The covariance needs a class of every member.
    samples += [sample_evenly(member.statistics.classes, own_count) for member in groups[0]]
    classes, shared = np.unique(np.concatenate(samples)), SharedValues()
    groups = _select_groups(groups, classes)
    feature_count = inputs.plan.spec.feature_count
    if feature_count * sum(member.counts.size for member in groups[0]) <= _MAX_LOADED_ELEMENT_COUNT:
        groups[0] = map_in_parallel(_load_means, groups[0], classes.size * feature_count)
    pooled = pool_statistics(inputs, layer, groups, classes.size, shared, parameters)
    return {
        **shared.arrays,
        **encode_coordinates(pooled),
        "holdings": holder_counts > 0,
        "anchors": anchors,
        "anchor_means": pooled.means.groups[0].means[classes.searchsorted(anchors)],
    }


def _select_groups(
    groups: Sequence[Sequence[InputStatistics]], classes: Array
) -> list[list[InputStatistics]]:
    return [[select_classes(member, classes) for member in group] for group in groups]


def _load_means(member: InputStatistics) -> InputStatistics:
    """The sample is read four times, and each read of scattered rows passes over all stored means."""
    means = member.statistics.read_means(slice(None))
    return member._replace(statistics=member.statistics._replace(read_means=means.__getitem__))


def pool_block(
    layer: LayerSpec, parameters: ClassifierParameters, rows: slice, inputs: AlignedInputs, summary: Arrays
) -> Arrays:
    """Return the matrices of the classes ``rows``, and those of them that are nearest to each anchor."""
    groups, classes = group_statistics(inputs, layer, parameters), np.arange(rows.start, rows.stop)
    pooled = pool_statistics(
        inputs, layer, _select_groups(groups, classes), classes.size, SharedValues(summary), parameters
    )
    counts, means = pooled.means.groups[0]
    distances = compute_squared_distances(summary["anchor_means"], means)
    distances[(counts == 0) | (classes == summary["anchors"][:, None])] = np.inf
    columns, minima = select_minima(distances, parameters.neighbor_count)
    result = {"nearest_classes": classes[columns], "nearest_distances": minima}
    return result | encode_matrices(pooled, classes, "BF16")
