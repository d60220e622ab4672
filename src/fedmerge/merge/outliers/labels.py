"""Finds inputs with another label order: one base gives every member about the same mean for a class."""

import math
import statistics
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import OVERCONFIDENCE_KEY
from fedmerge.merge.averaging.class_statistics import read_class_statistics, read_sample_count
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.graph import MergePlan, TaskContext
from fedmerge.merge.kernels.floats import dot_all, dot_rows, sum_floats, sum_rows
from fedmerge.merge.outliers.parameters import OutlierParameters


class ClassSample(NamedTuple):
    """An input's float64 ``means`` (N, D) and sample ``counts`` (N,) for ``rows`` of the tested classes.

    ``variance`` is the trace of the covariance within a class. ``base_accuracy`` is NaN if it is unknown.
    """

    rows: Array
    counts: Array
    means: Array
    variance: float
    stocked_class_count: int
    base_accuracy: float = math.nan

    def compute_magnitude(self) -> float:
        """Return the root mean square of the features."""
        squared_norm = dot_all(self.means, self.means) / max(len(self.means), 1)
        return math.sqrt((squared_norm + self.variance) / self.means.shape[1])


def read_base_accuracy(plan: MergePlan, context: TaskContext, index: int) -> float:
    """Return a lower bound of the base's accuracy on an input's classes, or NaN: confidence is at least 0."""
    has_curve = OVERCONFIDENCE_KEY in plan.inputs[index].keys
    return -float(context.read_tensor(index, OVERCONFIDENCE_KEY).min()) if has_curve else math.nan


def read_class_sample(inputs: AlignedInputs, layer: LayerSpec, index: int, max_count: int) -> ClassSample:
    """Return an input's part of at most ``max_count`` evenly spaced classes of the catalog."""
    stride = -(-inputs.plan.spec.class_count // max_count)
    statistics = read_class_statistics(inputs, layer, index)
    is_tested = statistics.classes % stride == 0
    means = np.zeros((int(is_tested.sum()), statistics.covariance.diagonal.size))
    if means.size:
        means[:] = statistics.read_means(is_tested)
    counts = statistics.frequencies[is_tested] * read_sample_count(inputs, index)
    return ClassSample(
        statistics.classes[is_tested] // stride,
        counts,
        means,
        statistics.covariance.compute_trace(),
        is_tested.size,
        read_base_accuracy(inputs.plan, inputs.context, index),
    )


def find_mislabelled_inputs(
    samples: Mapping[int, ClassSample], parameters: OutlierParameters
) -> dict[int, float]:
    """Return conflict / ``max_label_conflict`` for the ``samples`` that conflict with others that agree.

    All samples must be of one base.
    """
    conflicts = compute_conflicts(samples, parameters)
    # A poor base, such as a random one, lets the members' cameras cause some conflict for everyone.
    limit = parameters.max_label_conflict + max(statistics.median_low(conflicts.values()), 0)
    return {key: value / parameters.max_label_conflict for key, value in conflicts.items() if value > limit}


class Resemblance(NamedTuple):
    """What the distances from an input's class means to those of its peers say about a label conflict."""

    has_matching_classes: bool
    """Most means match another class: it is less than half as far as the second nearest."""
    is_unfamiliar: bool
    """Most are about equally far from two classes, although the base tells the peers' classes apart."""


def compare_with_peers(
    samples: Mapping[int, ClassSample], key: int, parameters: OutlierParameters
) -> Resemblance:
    sample, peers = samples[key], [item for peer_key, item in samples.items() if peer_key != key]
    rows = np.unique(np.concatenate([peer.rows for peer in peers]))
    counts, means = np.zeros(rows.size), np.zeros((rows.size, sample.means.shape[1]))
    for peer in peers:
        counts[rows.searchsorted(peer.rows)] += peer.counts
        means[rows.searchsorted(peer.rows)] += peer.counts[:, None] * peer.means
    means /= counts[:, None]
    match_count = ambiguous_count = 0
    for row, mean in zip(sample.rows, sample.means, strict=True):
        differences = means - mean
        squared_distances = dot_rows(differences, differences)
        nearest, second = np.argsort(squared_distances, kind="stable")[:2]
        match_count += rows[nearest] != row and 4 * squared_distances[nearest] < squared_distances[second]
        ambiguous_count += 2 * squared_distances[nearest] > squared_distances[second]
    accurate_count = sum(peer.base_accuracy > 2 * parameters.significant_gain for peer in peers)
    is_unfamiliar = 2 * ambiguous_count > sample.rows.size and 2 * accurate_count > len(peers)
    return Resemblance(bool(2 * match_count > sample.rows.size), bool(is_unfamiliar))


def find_scaled_means(samples: Mapping[int, ClassSample], parameters: OutlierParameters) -> list[int]:
    """Return the ``samples`` of one base whose class means are far longer than the median sample's."""
    samples = {key: sample for key, sample in samples.items() if len(sample.means)}
    squares = {key: dot_all(item.means, item.means) / len(item.means) for key, item in samples.items()}
    ratio = parameters.max_class_mean_ratio
    limit = ratio * ratio * statistics.median_high(squares.values() or [0.0])
    # The means of few samples are longer by their noise.
    noises = {
        key: item.variance * sum_floats(1 / item.counts) / len(item.means) for key, item in samples.items()
    }
    return [key for key in samples if squares[key] - 2 * noises[key] > limit > 0]


def compute_conflicts(samples: Mapping[int, ClassSample], parameters: OutlierParameters) -> dict[int, float]:
    """Compare each sample with the peers that share the most classes with it.

    A conflict counts only as far as it is significant over all peers, and remains without any one of them.
    If the base recognises the peers' classes but not the sample's, it counts twice, and one peer suffices.
    """
    items, conflicts = list(samples.values()), dict.fromkeys(samples, 0.0)
    is_held = np.zeros((1 + max(item.rows.max(initial=0) for item in items), len(items)), bool)
    for index, item in enumerate(items):
        is_held[item.rows, index] = True
    for index, (key, sample) in enumerate(samples.items()):
        shared_counts = is_held[sample.rows].sum(axis=0)
        shared_counts[index] = 0
        peer_indices = np.argsort(-shared_counts, kind="stable")[: parameters.max_label_peer_count]
        peers = [items[peer] for peer in peer_indices if shared_counts[peer] > 1]
        if not peers:
            continue
        pairs = [_compare_samples(sample, peer) for peer in peers]
        total = sum_rows(np.array(pairs))
        conflict = _estimate_conflict(total, z_score=2)
        min_accuracy = parameters.fault_ratio * sample.base_accuracy + parameters.significant_gain
        if all(peer.base_accuracy > min_accuracy for peer in peers):
            conflicts[key] = 2 * conflict
        elif len(peers) > 1:
            conflicts[key] = min(conflict, *(_estimate_conflict(total - pair, z_score=0) for pair in pairs))
    return conflicts


def _compare_samples(first: ClassSample, second: ClassSample) -> Array:
    """Return four sums over the shared classes: mismatch, squared norm, noise and degrees of freedom.

    Neither an offset nor a smaller spread is a mismatch, because unfamiliar images cause both.
    """
    _, first_rows, second_rows = np.intersect1d(first.rows, second.rows, return_indices=True)
    first_counts, second_counts = first.counts[first_rows], second.counts[second_rows]
    weights = first_counts * second_counts / (first_counts + second_counts)
    left, right = (
        (means - sum_rows(weights[:, None] * means) / sum_floats(weights)) * np.sqrt(weights)[:, None]
        for means in (first.means[first_rows], second.means[second_rows])
    )
    squares = dot_all(left, left), dot_all(right, right)
    mismatch = 2 * (math.sqrt(math.prod(squares)) - dot_all(left, right))
    degree_count = len(weights) - 1
    noise = degree_count * (first.variance + second.variance) / 2
    return np.array([mismatch, math.fsum(squares), noise, degree_count])


def _estimate_conflict(sums: Array, z_score: float) -> float:
    """Return about 1 - the correlation of the noise-free class means, less ``z_score`` standard errors.

    The factor n / (n + 2), for n degrees of freedom, keeps a few classes from deciding.
    """
    mismatch, squared_norm, noise, degree_count = map(float, sums)
    mismatch -= noise * (1 + z_score / math.sqrt(degree_count))
    return mismatch / (max(squared_norm - noise, noise) or 1.0) * degree_count / (degree_count + 2)
