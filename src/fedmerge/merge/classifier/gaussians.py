"""Classes as Gaussians with one covariance S, in the *whitened* coordinates in which S is the identity."""

from typing import NamedTuple, Self

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.classifier.subset import ClassSubset
from fedmerge.merge.kernels.cholesky import invert_cholesky_factor
from fedmerge.merge.kernels.float_gemm import LOWER_RIGHT, UPPER_RIGHT, multiply_matrices
from fedmerge.merge.kernels.floats import sum_floats

Head = tuple[Array, Array]
"""A float32 weight (C, D) and a float64 bias (C,)."""

MIN_RELATIVE_VARIANCE = 1 / (1 << 18)
"""The squared rounding error of bfloat16, in which updates hold their class means."""


class Whitening(NamedTuple):
    """float32 (D, D) matrices with rootᵀ root = S and inverse_rootᵀ inverse_root = S⁻¹.

    ``inverse_root`` is lower triangular.
    """

    root: Array
    inverse_root: Array

    @classmethod
    def from_covariance(cls, covariance: Array, relative_damping: float) -> Self:
        """S is ``covariance`` plus ``relative_damping`` times its mean variance."""
        damping = relative_damping * sum_floats(covariance.diagonal()) / len(covariance) or 1.0
        damped = covariance + np.diag(np.full(len(covariance), damping, np.float32))
        inverse_root = invert_cholesky_factor(damped, damping)
        return cls(multiply_matrices(inverse_root, damped), inverse_root)

    def whiten_features(self, features: Array) -> Array:
        return multiply_matrices(features, self.inverse_root.T, structure=UPPER_RIGHT)

    def whiten_weight(self, weight: Array) -> Array:
        """Return the rows that give the logits of ``weight`` (C, D) from whitened features."""
        return multiply_matrices(weight, self.root.T)

    def restore_weight(self, whitened_weight: Array) -> Array:
        return multiply_matrices(whitened_weight, self.inverse_root, structure=LOWER_RIGHT)


class GaussianClasses(NamedTuple):
    """float32 ``means`` (C, D) are whitened, and relative to ``center`` (D,), a point among the features.

    ``errors`` (C,) is the expected squared error of each mean. The round's inputs describe the ascending
    ``measured_classes``. Neither they nor the base describe ``unlearned_classes``. Classes are numbered by
    their rows in ``subset``.
    """

    whitening: Whitening
    center: Array
    means: Array
    errors: Array
    measured_classes: Array
    subset: ClassSubset
    unlearned_classes: Array = np.empty(0, np.int64)
    error_weight: float = 1.0
    """It is 0 if the head keeps rows of the base, whose classes the predicted error of J does not cover."""

    def select_outputs(self) -> Self:
        """Return these classes without those that are only the neighbours of others."""
        count = self.subset.output_count
        return self._replace(
            means=self.means[:count],
            errors=self.errors[:count],
            measured_classes=self.measured_classes[self.measured_classes < count],
            unlearned_classes=self.unlearned_classes[self.unlearned_classes < count],
            subset=self.subset.select_outputs(),
        )
