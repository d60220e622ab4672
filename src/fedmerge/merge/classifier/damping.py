"""Chooses the damping of the covariance within classes.

A few directions can hold nearly all of the variance. A damping in proportion to the mean variance would then
erase the others, so it follows the median pivot of the Cholesky factorisation, which is the variance of a
typical feature given the earlier ones. See journal/design/plain-mean-bound.md.
"""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.classifier.gaussians import Whitening
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.kernels.cholesky import invert_damped_factor
from fedmerge.merge.kernels.floats import dot_all, sum_floats


def whiten_covariance(covariance: Array, parameters: ClassifierParameters) -> Whitening:
    """Return the whitening of the float32 ``covariance`` (D, D), after damping it."""
    variance = sum_floats(covariance.diagonal()) / len(covariance) or 1.0
    inverse_root = invert_damped_factor(covariance, parameters.min_covariance_damping * variance)
    return Whitening.from_covariance(covariance, _choose_damping(inverse_root, variance, parameters))


def estimate_damping(whitening: Whitening, parameters: ClassifierParameters) -> float:
    """Return about the variance that ``whiten_covariance`` adds to the covariance of ``whitening``."""
    variance = dot_all(whitening.root, whitening.root) / len(whitening.root)
    return variance * _choose_damping(whitening.inverse_root, variance, parameters)


def _choose_damping(inverse_root: Array, variance: float, parameters: ClassifierParameters) -> float:
    """Return the damping as a fraction of the mean ``variance``."""
    pivot = float(np.median(1 / np.square(inverse_root.diagonal(), dtype=np.float64)))
    damping = max(parameters.pivot_damping * pivot / variance, parameters.min_covariance_damping)
    return min(damping, parameters.covariance_damping)
