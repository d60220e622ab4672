"""Prints how a member's training changed the separation of its own classes, which does not show accidents.

Arguments: UPDATE_FILE...
"""

import sys

import numpy as np

from fedmerge import Update
from fedmerge.formats.residual_codes import decode_residuals
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS, FEATURE_MAP_KEYS

DAMPING = 0.03


def compute_separation(means, covariance, frequencies):
    """Return the mean squared Mahalanobis distance of the class ``means`` from their center."""
    centered, size = means - frequencies @ means, len(covariance)
    damped = covariance + DAMPING * np.trace(covariance) / size * np.eye(size)
    return frequencies @ (centered * np.linalg.solve(damped, centered.T).T).sum(axis=1)


def compute_separation_ratio(arrays):
    """Return the separation in the member's features over that in the base's."""
    statistics, feature_map = (
        keys._make(arrays[key].astype(np.float64) for key in keys)
        for keys in (CLASS_STATISTIC_KEYS, FEATURE_MAP_KEYS)
    )
    basis, frequencies = statistics.covariance_basis, statistics.counts / statistics.counts.sum()
    covariance = basis.T @ basis + np.diag(statistics.covariance_diagonal)
    matrix = feature_map.input_basis.T @ feature_map.output_basis
    matrix[arrays[FEATURE_MAP_KEYS.base_units], np.arange(len(matrix))] += feature_map.slopes
    scales = feature_map.residual_scales.astype(np.float32)
    residuals = decode_residuals(arrays[FEATURE_MAP_KEYS.residual_codes], scales, len(matrix))
    own_covariance = matrix.T @ covariance @ matrix + np.diag(feature_map.residual_diagonal)
    own_separation = compute_separation(statistics.means @ matrix + residuals, own_covariance, frequencies)
    return own_separation / compute_separation(statistics.means, covariance, frequencies)


if __name__ == "__main__":
    for path in sys.argv[1:]:
        print(path, compute_separation_ratio(Update.load(path).arrays))
