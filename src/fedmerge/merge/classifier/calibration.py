"""Chooses the scale of the logits from the members' measurements of the base's confidence."""

import math
from collections.abc import Callable

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import LOGIT_SCALES, OVERCONFIDENCE_KEY
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.margins import NeighborPairs
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.subset import SharedValues
from fedmerge.merge.graph import MergePlan
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.shares import get_size_class

_MIN_GAUSSIAN_SCALE = 0.9
_SATURATED_SEPARATION = 5.77
"""√(2 · 24 · ln 2). Beyond it, the Gaussian probability of a class at its mean is 1 in float32."""


def measure_calibration(
    inputs: AlignedInputs,
    pairs: NeighborPairs,
    base_weight: Array,
    shared: SharedValues,
    parameters: ClassifierParameters,
) -> Callable[..., float]:
    """Return a function from a classifier's ``Margin.separation`` to its calibrated ``Margin.deviation``.

    It starts from the deviation at which the base's mean confidence equals its accuracy. With many more
    samples than weights, that grows half as fast as the separation. With fewer, both measurements are
    overfitted, and it is multiplied by ``scarce_confidence_factor``. An untrained base tells nothing, and
    gives ``initial_scale`` times the deviation of Gaussian log likelihoods, which equals their separation.

    With the function's ``is_measured``, the separation comes from reference inputs. With many samples, it is
    then not optimistic, so the deviation grows by ``measured_scale`` times its gain.
    """
    base = pairs.measure_margin(base_weight)
    deviation = shared.get_float(lambda: _find_calibrated_scale(inputs)) * base.deviation
    fraction = compute_sample_fraction(inputs.plan, inputs.plan.spec.class_count * base_weight.shape[1])

    def choose_deviation(separation: float, is_measured: bool = False) -> float:
        ratio = min(base.separation / separation, 1) if deviation and separation else 0.0
        minimum = (
            parameters.initial_scale * min(separation, _SATURATED_SEPARATION) * (1 - ratio) * (1 - ratio)
        )
        scarce_deviation = parameters.scarce_confidence_factor * max(deviation, minimum)
        rich_deviation = max(2 * deviation / (1 + ratio), minimum)
        if is_measured:
            gain = min(separation, _SATURATED_SEPARATION) * (1 - ratio)
            if ratio:  # A base that needs far less than its Gaussian scale has an optimistic separation.
                gain *= _raise_to_fourth(min(deviation / base.separation / _MIN_GAUSSIAN_SCALE, 1))
            excess = deviation + parameters.measured_scale * gain - rich_deviation
            rich_deviation += _raise_to_fourth(fraction) * max(excess, 0)
        return fraction * rich_deviation + (1 - fraction) * scarce_deviation

    return choose_deviation


def _raise_to_fourth(value: float) -> float:
    return value * value * value * value


def compute_sample_fraction(plan: MergePlan, weight_count: int) -> float:
    """Return samples / (samples + ``weight_count``). Near 0, the members' measurements are overfitted."""
    sample_count = sum(1 << 2 * get_size_class(summary.sample_count) for summary in plan.inputs)
    return sample_count / (sample_count + weight_count)


def estimate_base_accuracy(inputs: AlignedInputs) -> float:
    """Return the base's accuracy on the current inputs' samples, or NaN without a measurement.

    The overconfidence tends to the error rate, and each doubling of the scale halves the difference.
    """
    accuracies, shares = [], []
    for index, summary in enumerate(inputs.plan.inputs):
        if OVERCONFIDENCE_KEY in summary.keys and summary.age == 0:
            curve = inputs.context.read_tensor(index, OVERCONFIDENCE_KEY).tolist()
            if curve[-1] >= 0:  # Otherwise the base is too underconfident.
                accuracies.append(inputs.shares[index] * (1 - 2 * curve[-1] + curve[-3]))
                shares.append(inputs.shares[index])
    return math.fsum(accuracies) / math.fsum(shares) if any(shares) else math.nan


def _find_calibrated_scale(inputs: AlignedInputs) -> float:
    """Return the multiple of the base's logits at which the members' mean overconfidence is 0, or else 0."""
    curves = [
        inputs.shares[index] * inputs.context.read_tensor(index, OVERCONFIDENCE_KEY).astype(np.float64)
        for index, summary in enumerate(inputs.plan.inputs)
        if OVERCONFIDENCE_KEY in summary.keys and summary.age == 0
    ]
    if not curves:
        return 0.0
    curve = sum_rows(np.array(curves)).tolist()
    upper = next((index for index, value in enumerate(curve) if value >= 0), None)
    if not upper:
        return LOGIT_SCALES[-1 if upper is None else 0]
    fraction: float = curve[upper] / (curve[upper] - curve[upper - 1])
    return LOGIT_SCALES[upper] - fraction * (LOGIT_SCALES[upper] - LOGIT_SCALES[upper - 1])
