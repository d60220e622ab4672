"""Expresses a discriminant in a cosine head, whose rows all have the norm 1."""

import math

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.head_rows import equalize_row_norms, normalize_rows
from fedmerge.merge.classifier.gaussians import MIN_RELATIVE_VARIANCE, GaussianClasses
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import sample_evenly
from fedmerge.merge.kernels.cholesky import invert_damped_factor
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import sum_floats, sum_rows

_POWER_STEP_COUNT = 64


def fit_unit_rows(weight: Array, classes: GaussianClasses, parameters: ClassifierParameters) -> Array:
    """Return float32 unit rows (C, D) whose logits differ between the classes as those of ``weight`` do."""
    sample = sample_evenly(classes.measured_classes, parameters.large_sample_size)
    means = multiply_matrices(classes.means[sample], classes.whitening.root) + classes.center
    moment = multiply_by_transpose(np.concatenate([classes.whitening.root, means / math.sqrt(len(means))]))
    root = invert_damped_factor(moment, MIN_RELATIVE_VARIANCE * sum_floats(moment.diagonal()))
    inverse = multiply_by_transpose(root)
    axis = normalize_rows(inverse[[inverse.diagonal().argmax()]])
    for _ in range(_POWER_STEP_COUNT):
        axis = normalize_rows(multiply_matrices(axis, inverse))
    return equalize_row_norms(weight - (sum_rows(weight) / len(weight)).astype(np.float32), axis[0])
