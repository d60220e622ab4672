"""Keeps what the base knows about the classes that a round has no samples of.

The discriminant V has only estimates of their means, in a covariance that was measured on other classes. So
the published head is B + t (V - B), where B is the base's head and t follows the evidence for V. See
journal/design/learned-classes.md.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.head_rows import normalize_rows
from fedmerge.formats.reference_samples import create_synthetic_batch
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.calibration import estimate_base_accuracy
from fedmerge.merge.classifier.gaussians import GaussianClasses, Head
from fedmerge.merge.classifier.new_classes import fit_new_rows
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.prediction import FeatureMove
from fedmerge.merge.classifier.row_operations import map_class_blocks, transform_rows
from fedmerge.merge.kernels.cholesky import divide_by_damped
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows, multiply_vector, sum_rows
from fedmerge.merge.parallel import map_row_blocks

_UNIT_SHIFT_STEP_COUNT = 4
_MIN_MARGIN_SAMPLE_COUNT = 4
"""With fewer, the simulated samples may include no neighbour of a class without samples."""
_MIN_RELATIVE_SLOPE = 0.25
_FIRST_SEARCHED_CLASS_COUNT = 2048  # It does not affect the result.


class RowMap(NamedTuple):
    """Turns the base's row w into w + (w - ``mean_row``) ``change``, for the merged features."""

    mean_row: Array
    change: Array
    base_center: Array
    center: Array

    def map_head(self, head: Head, has_free_bias: bool) -> Head:
        """A free bias keeps the differences between the logits at the centre."""

        def map_rows(rows: slice) -> Array:
            return np.asarray(head[0][rows] + multiply_matrices(head[0][rows] - self.mean_row, self.change))

        weight = map_class_blocks(map_rows, head[0].shape, np.empty_like(head[0]))
        change = multiply_vector(head[0], self.base_center) - multiply_vector(weight, self.center)
        return weight, head[1] + change if has_free_bias else head[1]


def fit_row_change(
    base: GaussianClasses, move: FeatureMove, has_free_bias: bool, parameters: ClassifierParameters
) -> Array:
    """Return the ``RowMap.change`` (D, D) with which the moved features keep their logits.

    It is a ridge regression on the covariance within and between the measured classes, so the rows do not
    change in directions that the round has not seen. Without a free bias, it also covers the centre.
    """
    sample = base.subset.select_sample(base.measured_classes, parameters.large_sample_size)
    means = base.means[sample] / np.float32(math.sqrt(sample.size))
    targets, features = (
        np.concatenate([root, multiply_matrices(means, root)]) for root in (base.whitening.root, move.root)
    )
    damping = parameters.row_map_damping * dot_all(features, features) / features.shape[1] or 1.0
    if not has_free_bias:
        targets, features = np.vstack([targets, base.center]), np.vstack([features, move.center])
    features = features.astype(np.float64)  # The centre can be far longer than the other rows.
    moments = multiply_matrices((targets - features).T, features)
    return divide_by_damped(moments, multiply_by_transpose(features), damping).astype(np.float32)


class SimulatedSamples:
    """Gaussian samples, whose labels are spread evenly over the anchors among the measured classes."""

    def __init__(self, classes: GaussianClasses, sample_count: int) -> None:
        labels = classes.subset.select_anchors(classes.measured_classes)
        self._labels = labels[np.arange(sample_count) * labels.size // sample_count]
        noise = create_synthetic_batch((sample_count, len(classes.center)), 0)
        self._offsets = multiply_matrices(classes.means[self._labels] + noise, classes.whitening.root)
        self._center = classes.center

    def compute_logits(self, head: Head, classes: Array) -> Array:
        weight, bias = self._select_rows(head, classes)
        return np.asarray(multiply_matrices(self._offsets, weight.T) + bias)

    def _select_rows(self, head: Head, classes: Array) -> Head:
        """Return the head that gives the logits of ``classes`` from the offsets."""
        weight = head[0][classes]
        return weight, head[1][classes] + multiply_vector(weight, self._center)

    def _compute_label_logits(self, head: Head) -> Array:
        return np.asarray(
            dot_rows(self._offsets + self._center, head[0][self._labels]) + head[1][self._labels]
        )

    def _compute_max_logits(self, head: Head, classes: Array, samples: Array, skips_labels: bool) -> Array:
        """Return the largest float64 logit of ``classes`` for each of the indices ``samples``."""
        offsets, labels, rows = self._offsets[samples], self._labels[samples], np.arange(samples.size)

        def find_maxima(block: slice) -> Array:
            weight, bias = self._select_rows(head, classes[block])
            products = multiply_matrices(offsets, weight.T)
            if skips_labels:
                columns = classes[block].searchsorted(labels).clip(max=len(weight) - 1)
                is_label = classes[block][columns] == labels
                products[is_label, columns[is_label]] = -np.inf
            columns = (products + bias.astype(np.float32)).argmax(axis=1)
            return np.asarray(products[rows, columns] + bias[columns])

        return np.asarray(np.max(map_row_blocks(find_maxima, (classes.size, self._labels.size)), axis=0))

    def _compute_leads(
        self,
        head: Head,
        classes: Array,
        logits: Array,
        samples: Array,
        limit: float,
        skips_labels: bool = False,
    ) -> Array:
        """Return by how much the best of the ascending ``classes`` exceeds ``logits``, for ``samples``.

        The search for a sample ends at a lead above ``limit``, so such a result is only a lower bound.
        """
        leads, start = np.full(samples.size, -np.inf), 0
        while start < classes.size and (active := np.flatnonzero(~(leads > limit))).size:
            stop = 2 * start + _FIRST_SEARCHED_CLASS_COUNT
            maxima = self._compute_max_logits(head, classes[start:stop], samples[active], skips_labels)
            leads[active], start = np.maximum(leads[active], maxima - logits[samples[active]]), stop
        return leads

    def compute_gaps(self, head: Head, measured: Array, absent: Array, exact_count: int = 0) -> Array:
        """Return the sorted leads of each sample's best ``measured`` class over its best ``absent`` one.

        The first ``exact_count`` and all negative ones are exact. The others may be too low.
        """
        absent_logits = self._compute_max_logits(head, absent, np.arange(self._labels.size), False)
        gaps = self._compute_label_logits(head) - absent_logits  # Each label is a measured class.
        first, others = np.split(np.argsort(gaps, kind="stable"), [exact_count])
        gaps[first] = self._compute_leads(head, measured, absent_logits, first, math.inf)
        limit = gaps[first].max(initial=0)
        others = others[~(gaps[others] > limit)]
        gaps[others] = self._compute_leads(head, measured, absent_logits, others, limit)
        return np.sort(gaps)

    def find_recognized(self, head: Head, classes: Array, samples: Array | None = None) -> Array:
        """Return the ``samples``, by default of all, whose label's logit exceeds those of ``classes``."""
        samples = np.arange(self._labels.size) if samples is None else samples
        leads = self._compute_leads(head, classes, self._compute_label_logits(head), samples, 0, True)
        return np.asarray(samples[leads < 0])

    def compute_deviation(self, head: Head, classes: Array) -> float:
        """Return a multiple of the standard deviation between the logits of ``classes``."""
        logits = self.compute_logits(head, classes).T
        logits = logits - sum_rows(logits) / len(logits)
        return math.sqrt(dot_all(logits, logits))


class _Blend(NamedTuple):
    """``scale`` gives V the scale of B. The weights are values of t."""

    scale: float
    measured_weight: float
    absent_weight: float
    coverage: float

    @property
    def mean_weight(self) -> float:
        return self.absent_weight + self.coverage * (self.measured_weight - self.absent_weight)


def _interpolate(value: float, low: float, high: float) -> float:
    """Return 0 up to ``low``, and 1 from ``high`` on."""
    return min(max((value - low) / (high - low), 0), 1)


@dataclass(frozen=True)
class Anchor:
    """``read_base`` returns B, with rows for the new classes. ``is_absent`` marks its rows without samples.

    ``reliability`` is that of their means. ``base_accuracy`` is that on the members' samples, or NaN.
    ``base_share`` is the fraction of the simulated samples that those rows take, in the base's features.
    ``error_weight`` is that of ``GaussianClasses``.
    """

    read_base: Callable[[], Head]
    is_absent: Array
    reliability: float
    base_accuracy: float
    has_unit_rows: bool
    error_weight: float
    base_share: float
    margin_fraction: float = 0.0

    def blend_head(self, head: Head, classes: GaussianClasses, parameters: ClassifierParameters) -> None:
        """Replace V in ``head`` by the published head."""
        shared, read_base = classes.subset.shared, cache(self.read_base)
        simulate = cache(lambda: SimulatedSamples(classes, parameters.simulated_sample_count))
        blend = _Blend(
            *shared.get_floats(lambda: self._choose_blend(head, read_base(), classes, simulate(), parameters))
        )
        if blend.mean_weight < 1:
            self._blend_rows(head, read_base(), classes, blend, parameters)
        if shared.get_float(lambda: bool(self.is_absent.any())):
            self._shift_absent_rows(head, classes, simulate, blend, parameters)

    def _choose_blend(
        self,
        head: Head,
        base: Head,
        classes: GaussianClasses,
        samples: SimulatedSamples,
        parameters: ClassifierParameters,
    ) -> _Blend:
        """V was fitted to the Gaussians of the ``samples``, so they overstate its accuracy."""
        subset, measured = classes.subset, classes.measured_classes
        sample = subset.select_sample(measured, parameters.small_sample_size)
        deviation, base_deviation = (samples.compute_deviation(item, sample) for item in (head, base))
        recognized, base_recognized = (samples.find_recognized(item, measured) for item in (head, base))
        count = parameters.simulated_sample_count
        accuracy, base_accuracy = recognized.size / count, base_recognized.size / count
        measured_count, absent_count = subset.count_classes(measured), subset.count_classes(self.is_absent)
        coverage = measured_count / (measured_count + absent_count)
        excess = 0.0
        if (
            self.reliability < 1
        ):  # The members' accuracy shows by how much the simulation underrates the base.
            absent = np.flatnonzero(self.is_absent)
            excess = self.base_accuracy - samples.find_recognized(base, absent, base_recognized).size / count
        gain = accuracy - base_accuracy - float(np.fmax(excess, 0))
        absent_weight = self.reliability if absent_count else 1.0
        absent_weight *= 1 - _interpolate(base_accuracy - accuracy, *parameters.loss_limits)
        if absent_weight < 1:  # Repeated blends would converge to V, so each must gain something.
            absent_weight *= _interpolate(gain, 0, parameters.gain_limits[0] / 2)
        weight = max(_interpolate(gain, *parameters.gain_limits), absent_weight)
        scale = base_deviation / deviation if base_deviation and deviation else 1.0
        return _Blend(scale, weight, absent_weight, coverage)

    def _shift_absent_rows(
        self,
        head: Head,
        classes: GaussianClasses,
        simulate: Callable[[], SimulatedSamples],
        blend: _Blend,
        parameters: ClassifierParameters,
    ) -> None:
        """Add one constant to their logits, with which they take about the base's share of the samples.

        A reliable discriminant may leave them a lower share, or a somewhat higher one. If they take almost no
        samples, they gain ``margin_fraction`` of the unused margin, because a trained backbone moves their
        features toward those of the measured classes.
        """
        max_share = blend.absent_weight * min((1 - blend.coverage) / 2, parameters.max_reliable_share)
        shared = classes.subset.shared
        absent, measured = np.flatnonzero(self.is_absent), classes.measured_classes

        margin_share = min(parameters.absent_share_limits[0], parameters.margin_share * (1 - blend.coverage))
        margin_count = int(margin_share * parameters.simulated_sample_count)
        margin_count *= margin_count >= _MIN_MARGIN_SAMPLE_COUNT

        def compute_shift(margin_fraction: float) -> float:
            count = parameters.simulated_sample_count
            base_count = round(self.base_share * count)
            low, high = (int(fraction * count) for fraction in parameters.absent_share_limits)
            max_count = min(max(base_count, low, int(max_share * count)), count - 1)
            # A gap above both 0 and the last of these does not determine the shift.
            min_count = min(base_count, high) if blend.absent_weight < 1 else 0
            gaps = simulate().compute_gaps(head, measured, absent, max(min_count, margin_count))
            min_shift = gaps[min_count - 1] if min_count else -np.inf
            shift = (1 - blend.absent_weight) * max(min_shift, 0)
            if margin_count:
                shift = max(shift, margin_fraction * gaps[margin_count - 1])
            return float(min(shift, gaps[max_count]))

        if not self.has_unit_rows:
            head[1][absent] += shared.get_float(partial(compute_shift, self.margin_fraction))
            return
        # A row's component along its class's mean acts as its bias, so Newton steps turn the rows.
        means = (
            self.reliability * multiply_matrices(classes.means[absent], classes.whitening.root)
            + classes.center
        )
        variance = dot_all(classes.whitening.root, classes.whitening.root)
        min_slopes = _MIN_RELATIVE_SLOPE * (dot_rows(means, means) + variance)
        for index in range(_UNIT_SHIFT_STEP_COUNT):
            if shift := shared.get_float(partial(compute_shift, 0.0 if index else self.margin_fraction)):
                rows = head[0][absent]
                tangents = means - dot_rows(rows, means).astype(np.float32)[:, None] * rows
                steps = shift / np.maximum(dot_rows(tangents, tangents), min_slopes)
                head[0][absent] = normalize_rows(rows + steps.astype(np.float32)[:, None] * tangents)

    def _blend_rows(
        self,
        head: Head,
        base: Head,
        classes: GaussianClasses,
        blend: _Blend,
        parameters: ClassifierParameters,
    ) -> None:
        """V first gets the scale of B, and its mean over the measured classes."""
        subset, measured = classes.subset, classes.measured_classes
        scale, mean_weight = blend.scale, blend.mean_weight
        weights = np.where(self.is_absent, blend.absent_weight, blend.measured_weight)
        # The result has the calibrated scale of V as far as it consists of V.
        factor = 1 / (1 - mean_weight + mean_weight * scale)
        rows = subset.select_sample(measured, parameters.large_sample_size)

        def blend_matrix(matrix: Array, base_matrix: Array) -> None:
            mean, base_mean = subset.shared.get_arrays(
                lambda: [sum_rows(item[rows]) / rows.size for item in (matrix, base_matrix)]
            )
            common = mean_weight * mean + (1 - mean_weight) * base_mean

            def blend_block(block: slice) -> Array:
                own, fitted = base_matrix[block] - base_mean, scale * (matrix[block] - mean)
                return np.asarray(common + factor * (own + weights[block, None] * (fitted - own)))

            map_class_blocks(blend_block, matrix.shape, matrix)

        blend_matrix(head[0], base[0])
        blend_matrix(head[1][:, None], base[1][:, None])
        if self.has_unit_rows:
            transform_rows(normalize_rows, head[0])


def create_anchors(
    inputs: AlignedInputs,
    base: Head,
    read_output_weight: Callable[[], Array],
    is_learned: Array,
    reliability: float,
    classes: GaussianClasses,
    move: FeatureMove | None,
    parameters: ClassifierParameters,
) -> tuple[Anchor, Anchor] | tuple[None, None]:
    """Return the anchors for the base's features and for the merged ones; none if no class is absent.

    ``read_output_weight`` reads the output rows of ``base`` again, so that no anchor holds a matrix (C, D).
    """
    spec, subset, shared = inputs.plan.spec, classes.subset, classes.subset.shared
    is_measured = np.isin(np.arange(is_learned.size), classes.measured_classes)
    is_active = ~np.isin(subset.classes, spec.retired_rows)
    is_absent = is_learned & ~is_measured
    is_absent &= bool(shared.get_float(lambda: bool((is_absent & is_active).any())))
    # Unit rows only approximate a discriminant, so they can be worse than the base's in any round.
    if not shared.get_float(lambda: bool((is_learned if spec.has_unit_rows else is_absent).any())):
        return None, None
    name, outputs = spec.classifier_head.bias, slice(subset.output_count)
    has_free_bias = bool(
        name and not spec.has_unit_rows and shared.get_float(lambda: not inputs.is_frozen(name))
    )
    new_classes, rivals = (
        np.flatnonzero((is_measured & ~is_learned)[outputs]),
        np.flatnonzero(is_learned & is_active),
    )
    new_head = base[0][:0], base[1][:0]
    if not rivals.size:
        new_classes = new_classes[:0]
    elif new_classes.size:
        new_head = fit_new_rows(
            base, classes, new_classes, rivals, has_free_bias, spec.has_unit_rows, parameters
        )
    base_bias = base[1][outputs].copy()
    base_bias[new_classes] = new_head[1]

    def read_base() -> Head:
        weight = read_output_weight()
        weight[new_classes] = new_head[0]
        return weight, base_bias

    accuracy = shared.get_float(partial(estimate_base_accuracy, inputs))

    def measure_share() -> float:
        if not is_absent.any():
            return 0.0
        samples = SimulatedSamples(classes, parameters.simulated_sample_count)
        gaps = samples.compute_gaps(read_base(), classes.measured_classes, np.flatnonzero(is_absent))
        return np.count_nonzero(gaps < 0) / gaps.size

    error_weight = shared.get_float(lambda: reliability == 1 or not is_absent.any())
    anchor = Anchor(
        read_base,
        is_absent[outputs],
        reliability,
        accuracy,
        spec.has_unit_rows,
        error_weight,
        shared.get_float(measure_share),
    )
    if move is None:
        return anchor, anchor
    sample = subset.select_sample(rivals, parameters.large_sample_size)
    mean_row, change = shared.get_arrays(
        lambda: (
            (sum_rows(base[0][sample]) / max(sample.size, 1)).astype(np.float32),
            fit_row_change(classes, move, has_free_bias, parameters),
        )
    )
    row_map = RowMap(mean_row, change, classes.center, move.center)
    # Unfamiliar images lie apart from the other samples of their classes, so they show no unused margin.
    # In a linear head, the shifts of successive rounds accumulate and displace the measured classes.
    uses_margin = spec.has_unit_rows and inputs.has_trained_backbone and not inputs.has_unfamiliar_input
    fraction = parameters.absent_margin_fraction * inputs.step * uses_margin
    return anchor, replace(
        anchor, read_base=lambda: row_map.map_head(read_base(), has_free_bias), margin_fraction=fraction
    )
