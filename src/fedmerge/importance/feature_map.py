"""An affine map from the base's features to the member's, which the merge applies to every class."""

from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.residual_codes import encode_residuals
from fedmerge.formats.update_schema import FEATURE_MAP_KEYS

RIDGE = 0.01
"""Relative to the mean variance of the base's features."""

_MIN_ORDER_Z_SCORE = 3.0


class FeatureMap(NamedTuple):
    """h ≈ slopes ⊙ b[base_units] + (b input_basisᵀ) output_basis + offset, for base features b [D].

    Both bases are [rank, D]. ``residual_diagonal`` [D] is the variance of h that the map leaves unexplained.
    """

    base_units: Array
    slopes: Array
    input_basis: Array
    output_basis: Array
    offset: Array
    residual_diagonal: Array

    def predict_features(self, base_features: Array) -> Array:
        low_rank_part = base_features @ self.input_basis.T @ self.output_basis
        features: Array = self.slopes * base_features[:, self.base_units] + low_rank_part + self.offset
        return features

    def compute_arrays(self, residuals: Array) -> dict[str, Array]:
        """Return the ``feature_map/...`` arrays of an update. ``residuals`` has a row per stocked class."""
        stored = self._replace(
            input_basis=self.input_basis.astype(NUMPY_DTYPES["BF16"]),
            output_basis=self.output_basis.astype(NUMPY_DTYPES["BF16"]),
        )
        return dict(zip(FEATURE_MAP_KEYS, (*stored, *encode_residuals(residuals)), strict=True))


def fit_feature_map(
    base_mean: Array, covariance: Array, mean: Array, variances: Array, cross_covariance: Array, rank: int
) -> FeatureMap:
    """Return the ridge regression of the member's features on the base's, as a diagonal plus ``rank`` terms.

    ``base_mean`` and ``covariance`` describe the base's features, and ``mean`` and ``variances`` the
    member's. ``cross_covariance`` is [base units, member units]. All are float64.
    """
    size = len(mean)
    ridge = RIDGE * covariance.diagonal().mean() or 1.0
    deviations = np.sqrt(np.outer(covariance.diagonal() + ridge, np.maximum(variances, 0) + ridge))
    base_units = _match_units(cross_covariance / deviations)
    # The ridge pulls toward the unchanged features, in directions in which the member's samples do not vary.
    damped, target = covariance + ridge * np.eye(size), cross_covariance + ridge * np.eye(size)[:, base_units]
    slopes = target[base_units, np.arange(size)] / damped.diagonal()[base_units]
    target -= damped[:, base_units] * slopes
    remainder = np.linalg.solve(damped, target)
    directions = np.linalg.eigh(remainder.T @ target)[1][:, ::-1][:, :rank]
    input_basis, output_basis = (
        basis.T.astype(np.float32).astype(NUMPY_DTYPES["BF16"]).astype(np.float32, order="C")
        for basis in (remainder @ directions, directions)
    )
    matrix = (input_basis.T @ output_basis).astype(np.float64)
    matrix[base_units, np.arange(size)] += slopes
    residual_variances = variances + (matrix * (covariance @ matrix - 2 * cross_covariance)).sum(axis=0)
    return FeatureMap(
        base_units.astype(np.int32),
        slopes.astype(np.float32),
        input_basis,
        output_basis,
        (mean - base_mean @ matrix).astype(np.float32),
        np.maximum(residual_variances, 0).astype(np.float32),
    )


def _match_units(correlations: Array) -> Array:
    """Return the base's unit for each of the member's, from ``correlations`` [base units, member units].

    The order counts as kept if units of equal index correlate significantly more than arbitrary pairs do.
    """
    excess = correlations.diagonal().mean() - correlations.mean()
    if excess >= _MIN_ORDER_Z_SCORE * correlations.std() / np.sqrt(len(correlations)):
        return np.arange(len(correlations))
    from scipy.optimize import linear_sum_assignment  # Rarely needed, and large for 1,000 processes.

    base_units: Array = linear_sum_assignment(correlations.T, maximize=True)[1]
    return base_units
