"""The classifier's term of J: by how much its estimated error exceeds the plain mean's, beyond a tolerance.

The error is that on Gaussian samples around the inputs' class means and, for a learned class without samples,
around a *probe*: a point in the direction of its row in the base, as far from the centre as the measured
means. Neither depends on the discriminant or on the means that the fit estimates.
See journal/design/objective-on-uploads.md.
"""

import math
from typing import NamedTuple, Self

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.head_rows import normalize_rows
from fedmerge.formats.reference_samples import create_synthetic_batch
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.calibration import estimate_base_accuracy
from fedmerge.merge.classifier.gaussians import Head
from fedmerge.merge.classifier.layer import (
    ClassifierRows,
    PooledStatistics,
    compute_effective_rows,
    read_bias_scales,
)
from fedmerge.merge.classifier.learned_classes import find_learned_classes, find_placeholders
from fedmerge.merge.classifier.neighbors import find_neighbors
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.plain_mean import assemble_mean
from fedmerge.merge.classifier.pooling import ClassMeans
from fedmerge.merge.classifier.subset import ClassSubset, sample_evenly
from fedmerge.merge.classifier.term import read_head_rows
from fedmerge.merge.graph import Arrays
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, sum_floats, sum_rows

_MEASURED_TOLERANCE, _PROBE_TOLERANCE = 0.1, 0.15
"""The estimate does not resolve a smaller difference between two heads, on either kind of class."""
_NEW_CLASS_TOLERANCE = 1 / 3
"""Replaces the latter beside a new class, whose row can take the probes of classes that it does not harm."""
_UNKNOWN_LOSS = 0.5
"""The plain mean's assumed loss on a learned class whose probe the base does not recognise."""
_CLASS_COUNT = 128
"""The number of measured classes, and of classes without samples."""
_SAMPLE_COUNT = 1024


class ErrorEstimator(NamedTuple):
    """The catalog's ``classes`` (N,) compete. Each has a Gaussian, with a part ``weights`` of the error.

    Its float32 ``means`` (N, D) are in the merged features, and its covariance is rootᵀ root. A head applies
    its bias times ``bias_scale``. ``max_error`` is the tolerance, plus the plain mean's error.
    """

    classes: Array
    means: Array
    weights: Array
    root: Array
    bias_scale: Array
    max_error: Array

    @classmethod
    def from_statistics(
        cls,
        inputs: AlignedInputs,
        pooled: PooledStatistics,
        rows: ClassifierRows | None,
        subset: ClassSubset,
        parameters: ClassifierParameters,
    ) -> Self:
        """``rows`` is None without a base. ``with_baseline`` completes the result."""
        (counts, means), move = pooled.means.groups[0], pooled.move
        is_active = ~np.isin(subset.classes, inputs.plan.spec.retired_rows)
        measured, absent = (np.flatnonzero(mask & is_active) for mask in (counts > 0, counts == 0))
        labels = sample_evenly(subset.select_anchors(measured), _CLASS_COUNT)
        rivals = np.union1d(labels, find_neighbors(means, labels, measured, 1))
        probes = subset.select_sample(absent, _CLASS_COUNT) if rows else absent[:0]
        selected = np.concatenate([rivals, probes])
        sample, weights = ClassMeans(counts[selected], means[selected]), np.zeros(selected.size)
        weights[: rivals.size] = np.isin(rivals, labels) * subset.count_classes(measured) / (labels.size or 1)
        tolerance, unknown_weight = _PROBE_TOLERANCE, 0.0
        if rows and probes.size:
            statistics = pooled._replace(means=pooled.means._replace(groups=[sample], ages=[0]))
            base = _read_base_head(inputs, rows, selected)
            is_known, is_learned = _add_probes(inputs, statistics, base, subset.classes[selected], parameters)
            is_new = ~is_learned[: rivals.size]
            # A base that fails on the learned classes with samples describes the others poorly too.
            accuracy = 1.0 if is_new.all() else float(np.fmin(estimate_base_accuracy(inputs), 1))
            probe_weight = accuracy * accuracy * subset.count_classes(absent) / probes.size
            weights[is_known] = probe_weight
            unknown_weight = probe_weight * int((is_learned & ~is_known)[rivals.size :].sum())
            tolerance = _NEW_CLASS_TOLERANCE if is_new.any() else tolerance
        root, center = (
            (move.root, move.center) if move else (pooled.means.whitening.root, pooled.means.center)
        )
        features = multiply_matrices(sample.means, root) + center
        if move:
            fractions = (move.shifts.counts[selected] / (move.shifts.counts[selected] + 1)).astype(np.float32)
            features += fractions[:, None] * move.shifts.means[selected]
        unknown_loss = _UNKNOWN_LOSS * unknown_weight / (unknown_weight + sum_floats(weights) or 1)
        weights /= sum_floats(weights) or 1
        probe_share = sum_floats(weights[rivals.size :])
        return cls(
            subset.classes[selected],
            features,
            weights,
            (move or pooled.means).whitening.root,
            np.array(read_bias_scales(inputs)[1]),
            np.array(_MEASURED_TOLERANCE + probe_share * (tolerance - _MEASURED_TOLERANCE) + unknown_loss),
        )

    def with_baseline(self, mean_rows: Array) -> Self:
        """``mean_rows`` (N, D + 1) are the plain mean's rows of ``classes``."""
        return self._replace(max_error=np.asarray(self.max_error + self.estimate_error(mean_rows)))

    def estimate_error(self, rows: Array) -> float:
        """Return the error rate of the head whose float32 ``rows`` (N, D + 1) are those of ``classes``."""
        if not (labels := np.flatnonzero(self.weights)).size:
            return 0.0
        repeat_count, weight = max(_SAMPLE_COUNT // labels.size, 1), np.ascontiguousarray(rows[:, :-1])
        labels = labels.repeat(repeat_count)
        logits = (multiply_matrices(self.means, weight.T) + rows[:, -1] * np.float32(self.bias_scale))[labels]
        noise = create_synthetic_batch((labels.size, len(self.root)), 0)
        logits += multiply_matrices(noise, multiply_matrices(self.root, weight.T))
        return sum_floats(self.weights[labels] * (logits.argmax(axis=1) != labels)) / repeat_count

    def compute_excess(self, rows: Array) -> float:
        return max(self.estimate_error(rows) - float(self.max_error), 0.0)


def _read_base_head(inputs: AlignedInputs, rows: ClassifierRows, selected: Array) -> Head:
    """Return the stored weight and the scaled bias of the base's ``selected`` rows."""
    head = inputs.plan.spec.classifier_head

    def read_rows(name: str) -> Array:
        return np.concatenate([rows.read_base(name, slice(row, row + 1)) for row in selected.tolist()])

    bias = read_rows(head.bias).astype(np.float64) if head.bias else np.zeros(selected.size)
    return read_rows(head.weight).astype(np.float32), read_bias_scales(inputs)[0] * bias


def _add_probes(
    inputs: AlignedInputs,
    pooled: PooledStatistics,
    base: Head,
    classes: Array,
    parameters: ClassifierParameters,
) -> tuple[Array, Array]:
    """Write the whitened probes into the means of ``pooled``.

    Return a mask of those that ``base`` recognises, and one of all the classes that it has learned.
    """
    (counts, means), whitening = pooled.means.groups[0], pooled.means.whitening
    weight, bias = compute_effective_rows(inputs, base[0]), base[1]
    is_learned = find_learned_classes(
        inputs.plan,
        (weight, bias),
        find_placeholders(inputs.plan, classes, base[0]),
        pooled.means,
        estimate_base_accuracy(inputs),
        ClassSubset(classes, np.ones(classes.size), np.ones(classes.size, bool), None, classes.size),
        parameters,
    )
    is_known, learned = is_learned & (counts == 0), np.flatnonzero(is_learned)
    if not is_known.any():
        return is_known, is_learned
    offsets = multiply_matrices(means[counts > 0], whitening.root)
    deviation = math.sqrt(dot_all(offsets, offsets) / max(len(offsets) - 1, 1))
    mean_row = (sum_rows(weight[learned]) / learned.size).astype(np.float32)
    offsets = normalize_rows(weight[is_known] - mean_row, deviation)
    means[is_known] = whitening.whiten_features(offsets)
    logits = multiply_matrices(offsets + pooled.means.center, weight[learned].T) + bias[learned]
    is_known[is_known] = learned[logits.argmax(axis=1)] == np.flatnonzero(is_known)
    return is_known, is_learned


class ScoredClassifier:
    """The term of a classifier with class statistics. It proposes ``discriminant``, and never reads it."""

    def __init__(
        self, inputs: AlignedInputs, layer: LayerSpec, discriminant: Arrays, estimator: ErrorEstimator
    ) -> None:
        self._inputs, self._discriminant, self._mean = inputs, discriminant, assemble_mean(inputs, layer)
        self._estimator = estimator.with_baseline(
            read_head_rows(inputs.plan.spec, self._mean, estimator.classes)
        )

    def compute_solution(self) -> Arrays:
        return self._discriminant

    def compute_mean(self) -> Arrays:
        return self._mean

    def compute_spread(self) -> float:
        error = self._estimator.estimate_error(self._read_rows(self._discriminant))
        return self._inputs.parameters.classifier_error_weight * error

    def evaluate(self, tensors: Arrays) -> float:
        excess = self._estimator.compute_excess(self._read_rows(tensors))
        return self._inputs.parameters.classifier_error_weight * excess

    def _read_rows(self, tensors: Arrays) -> Array:
        return read_head_rows(self._inputs.plan.spec, tensors, self._estimator.classes)
