"""Keeps the classifier that members train against from growing in every round.

Members shrink their features if their loss prefers less confidence than the calibrated one, as with label
smoothing or a high learning rate. If the merge lengthened the rows in return, training would diverge.
"""

import math

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, sum_rows
from fedmerge.merge.released.classifier.gaussians import MIN_RELATIVE_VARIANCE, GaussianClasses
from fedmerge.merge.released.classifier.parameters import ClassifierParameters
from fedmerge.merge.released.classifier.pooling import sample_evenly


def compute_training_scale(
    weight: Array, base: GaussianClasses, predicted: GaussianClasses, parameters: ClassifierParameters
) -> float:
    """Return the factor, at most 1, that limits the rows' norm to ``max_row_norm`` times the features'.

    It is 1 if the feature maps show no change beyond rounding errors, as with a frozen backbone.
    """
    sample = sample_evenly(base.measured_classes, parameters.small_sample_size)
    base_means, means = (
        multiply_matrices(item.means[sample], item.whitening.root) for item in (base, predicted)
    )
    feature_norm = math.sqrt(_compute_variance(means) + dot_all(base.whitening.root, base.whitening.root))
    change = math.sqrt(_compute_variance(means - base_means))
    if predicted is not base and change < math.sqrt(MIN_RELATIVE_VARIANCE) * feature_norm:
        return 1.0
    return min(parameters.max_row_norm * feature_norm / compute_row_norm(weight, parameters), 1.0)


def compute_row_norm(weight: Array, parameters: ClassifierParameters) -> float:
    """Return the root mean square norm of a sample of the centred rows of ``weight``; it is never 0."""
    variance = _compute_variance(sample_evenly(weight, parameters.small_sample_size))
    return math.sqrt(variance or np.finfo(np.float32).tiny)


def _compute_variance(rows: Array) -> float:
    """Return the mean squared distance of ``rows`` from their mean."""
    centered = rows - (sum_rows(rows) / len(rows)).astype(np.float32)
    return dot_all(centered, centered) / len(rows)
