"""Keeps the classifier that members train against from growing in every round.

Members shrink their features if their loss prefers less confidence than the calibrated one, as with label
smoothing or a high learning rate. If the merge lengthened the rows in return, training would diverge.
"""

import math
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.mean_step import LOGIT_SCALE_KEY
from fedmerge.formats.update_schema import SCALES_LOGITS_KEY
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.gaussians import MIN_RELATIVE_VARIANCE, GaussianClasses, Head
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.subset import SharedValues, sample_evenly
from fedmerge.merge.graph import Arrays, MergePlan
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, sum_rows

_MIN_ROW_NORM = 0.5
"""About that of PyTorch's default initialisation. Against shorter rows, the loss hardly sees the labels."""


class FeatureSample(NamedTuple):
    """The centred, unwhitened ``means`` of a few measured classes, and the trace of their covariance."""

    means: Array
    within_class_variance: float


def sample_features(classes: GaussianClasses, parameters: ClassifierParameters) -> FeatureSample:
    sample = classes.subset.select_sample(classes.measured_classes, parameters.small_sample_size)
    root = classes.whitening.root
    return FeatureSample(multiply_matrices(classes.means[sample], root), dot_all(root, root))


def compute_training_scale(
    weight: Array,
    base: FeatureSample,
    predicted: FeatureSample,
    inputs: AlignedInputs,
    parameters: ClassifierParameters,
) -> float:
    """Return the factor, at most 1, that limits the rows' norm to ``max_row_norm`` times the features'.

    It is 1 for a frozen backbone whose feature maps show no change beyond rounding errors. The maps alone do
    not tell, because SGD hardly moves a backbone with small initial weights. If training moves the class
    means slowly, the limit is at least ``_compute_slow_training_norm``.
    """
    feature_norm = math.sqrt(_compute_variance(predicted.means) + base.within_class_variance)
    change = math.sqrt(_compute_variance(predicted.means - base.means))
    is_unchanged = predicted is not base and change < math.sqrt(MIN_RELATIVE_VARIANCE) * feature_norm
    if is_unchanged and not inputs.has_trained_backbone:
        return 1.0
    max_norm = max(parameters.max_row_norm * feature_norm, _MIN_ROW_NORM)
    if predicted is not base:
        max_norm = max(max_norm, _compute_slow_training_norm(feature_norm, change / inputs.step, parameters))
    return min(max_norm / _compute_row_norm(weight, parameters), 1.0)


def _compute_slow_training_norm(
    feature_norm: float, change: float, parameters: ClassifierParameters
) -> float:
    """Return the row norm that members can train against if a round moves the class means by ``change``.

    SGD's step in the backbone grows with the rows, so short rows slow a low learning rate further. Tiny
    features are excluded: they move little if a high rate has deactivated their units.
    See journal/bugs/small-networks-from-scratch.md.
    """
    max_norm = parameters.max_slow_row_norm * min(feature_norm, 1.0)
    slow_change = parameters.slow_relative_change * feature_norm
    return max_norm * slow_change / change if change > slow_change else max_norm


def apply_training_scale(
    plan: MergePlan,
    discriminant: Head,
    scale: float,
    trained_weight: Array,
    shared: SharedValues,
    parameters: ClassifierParameters,
) -> Arrays:
    """Shorten ``discriminant`` in place for members that do not scale their logits, and return the rest.

    If they are the majority, the rows get the whole ``scale``. Otherwise, and without a base, calibration
    comes first, up to ``max_row_excess``. The rows stay as long as those of ``trained_weight``. The result
    has the remaining factor as ``LOGIT_SCALE_KEY`` if most members use it.
    """
    unscaled_count = sum(SCALES_LOGITS_KEY not in summary.keys for summary in plan.inputs)
    is_minority, factor = 2 * unscaled_count < len(plan.inputs), 1.0
    if unscaled_count:
        excess = parameters.max_row_excess if is_minority or not plan.has_base else 1.0
        ratio = shared.get_float(
            lambda: (
                _compute_row_norm(trained_weight, parameters) / _compute_row_norm(discriminant[0], parameters)
            )
        )
        factor = min(max(excess * scale, ratio), 1.0)
        for array in discriminant:
            array *= factor
    return {LOGIT_SCALE_KEY: np.array(scale / factor, np.float32)} if is_minority else {}


def _compute_row_norm(weight: Array, parameters: ClassifierParameters) -> float:
    """Return the root mean square norm of a sample of the centred rows of ``weight``; it is never 0."""
    variance = _compute_variance(sample_evenly(weight, parameters.small_sample_size))
    return math.sqrt(variance or np.finfo(np.float32).tiny)


def _compute_variance(rows: Array) -> float:
    """Return the mean squared distance of ``rows`` from their mean."""
    centered = rows - (sum_rows(rows) / len(rows)).astype(np.float32)
    return dot_all(centered, centered) / len(rows)
