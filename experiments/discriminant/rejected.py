"""Estimators that journal/design/discriminant.md rejects, in plain NumPy.

Rows are classes, and columns features.
"""

import numpy as np


def mix_means(base_means, member_means, member_weight=0.2):
    """Predict the merged features class by class, without a map."""
    return base_means + member_weight * (member_means - base_means)


def fit_map_to_class_means(base_means, member_means, relative_ridge=0.03):
    """Return a member's map, fitted without the variation within classes."""
    sources, targets = (rows - rows.mean(axis=0) for rows in (base_means, member_means))
    ridge = relative_ridge * np.square(sources).sum(axis=0).mean() * np.eye(sources.shape[1])
    return np.linalg.solve(sources.T @ sources + ridge, sources.T @ targets + ridge)


def filter_means(priors, means, counts, is_weighted):
    """Correct the transported ``priors`` by a Kalman step, in place of shrinkage and a scalar average."""
    differences, weights = means - priors, np.minimum(counts, 64) if is_weighted else np.ones(len(counts))
    variances, directions = np.linalg.eigh(differences.T * weights @ differences / weights.sum())
    return priors + (differences @ directions * variances / (variances + 1 / counts[:, None])) @ directions.T


def cap_uncertainty_biases(means, errors, measured_classes, margin_ratio=0.4):
    """Return half of each squared error, up to the bias that leaves the nearest measured class a margin."""
    norms = np.square(means).sum(axis=1)
    squares = norms[:, None] + norms[measured_classes] - 2 * means @ means[measured_classes].T
    squares[measured_classes, np.arange(len(measured_classes))] = np.inf
    distances = np.sqrt(squares.min(axis=1).clip(0))
    margin = margin_ratio * np.median(distances[measured_classes])
    return np.clip(distances * (distances - margin) / 2, 0, errors / 2)


def move_toward_holder(base_means, mean_map, holder_map, holder_weight=0.15):
    """Predict a member's exclusive classes with a part of its own map."""
    return base_means @ (mean_map + holder_weight * (holder_map - mean_map))


def average_maps_by_moments(member_means, maps, shares, covariance, ridge):
    """Weight each member's map by the second moment of its centred ``member_means``."""
    damped = covariance + ridge * np.eye(len(covariance))
    moments = [s * (damped + rows.T @ rows / len(rows)) for s, rows in zip(shares, member_means, strict=True)]
    return np.linalg.solve(sum(moments), sum(map(np.matmul, moments, maps)))


def shrink_toward_neighbors(means, counts, neighbors):
    """Shrink each whitened mean toward the mean of its ``neighbors`` (classes, k) instead of the origin."""
    return filter_means(means[neighbors].mean(axis=1), means, counts, is_weighted=True)


def limit_counts_by_member_variance(counts, member_variance):
    """Return the effective ``counts`` of a member's means, if each also has an independent offset."""
    return 1 / (1 / counts + member_variance)
