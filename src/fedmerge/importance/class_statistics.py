"""Class means and the within-class covariance of the classifier's input."""

import numpy as np

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import (
    CLASS_COUNTS_KEY,
    CLASS_MEANS_KEY,
    COVARIANCE_BASIS_KEY,
    COVARIANCE_DIAGONAL_KEY,
)
from fedmerge.importance.factors import MomentSketch

BASE_FEATURE_WEIGHT = 0.75
COVARIANCE_RANK = 32
# The operator can read an update, and the mean of fewer samples would describe single images.
MIN_CLASS_SAMPLE_COUNT = 5
_CORRELATION_ROW_COUNT = 256
_MIN_ORDER_Z_SCORE = 3.0


def mix_features(member_features: Array, base_features: Array | None) -> Array:
    """Estimate the merged model's features [N, D] as 0.75 h_base + 0.25 h_member; h_member without a base."""
    if base_features is None:
        return member_features
    base_features = _match_units(member_features, base_features)
    return BASE_FEATURE_WEIGHT * base_features + (1 - BASE_FEATURE_WEIGHT) * member_features


def _match_units(member_features: Array, base_features: Array) -> Array:
    """Return ``base_features`` in the member's unit order, if the member reordered its units.

    The order counts as kept if units of equal index correlate significantly more than arbitrary pairs do.
    """
    step = -(-len(member_features) // _CORRELATION_ROW_COUNT)
    centered = [rows[::step] - rows[::step].mean(axis=0) for rows in (member_features, base_features)]
    member, base = (rows / np.maximum(np.linalg.norm(rows, axis=0), 1e-30) for rows in centered)
    correlations = member.T @ base
    excess = correlations.diagonal().mean() - correlations.mean()
    if not excess < _MIN_ORDER_Z_SCORE * correlations.std() / np.sqrt(len(correlations)):
        return base_features
    from scipy.optimize import linear_sum_assignment  # Rarely needed, and large for 1,000 processes.

    matched: Array = base_features[:, linear_sum_assignment(correlations, maximize=True)[1]]
    return matched


def validate_labels(labels: Array, row_count: int, class_count: int) -> None:
    if labels.shape != (row_count,) or labels.min() < 0 or labels.max() >= class_count:
        raise InvalidInputError(
            "invalid_labels", f"labels must hold one class index from 0 to {class_count - 1} per sample"
        )


def compute_class_statistics(
    features: Array, labels: Array, class_count: int, sample_count: int
) -> dict[str, Array]:
    """Return the four float32 ``classifier/...`` arrays of an update.

    ``features`` [N, D] and integer ``labels`` [N] are a uniform sample of the member's ``sample_count``
    samples, so the counts are scaled by ``sample_count / N``. A class with fewer than
    MIN_CLASS_SAMPLE_COUNT rows has count 0 and mean 0, and takes no part in the covariance.
    """
    validate_labels(labels, len(features), class_count)
    counts = np.bincount(labels, minlength=class_count)
    counts[counts < MIN_CLASS_SAMPLE_COUNT] = 0
    means = np.zeros((class_count, features.shape[1]), np.float32)
    for label in np.flatnonzero(counts):
        means[label] = features[labels == label].mean(axis=0, dtype=np.float64)
    sketch = MomentSketch(features.shape[1], is_centered=False)
    sketch.add_rows((features - means[labels])[counts[labels] > 0].astype(np.float32))
    _, basis, diagonal = sketch.compute_factor(COVARIANCE_RANK)
    return {
        CLASS_COUNTS_KEY: (counts * (sample_count / len(labels))).astype(np.float32),
        CLASS_MEANS_KEY: means,
        COVARIANCE_BASIS_KEY: basis,
        COVARIANCE_DIAGONAL_KEY: diagonal,
    }
