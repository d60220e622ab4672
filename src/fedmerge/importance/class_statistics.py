"""Class means and the within-class covariance of the classifier's input, for every class that is stocked."""

import hashlib

import numpy as np
from scipy import sparse

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS, MAX_RANK
from fedmerge.importance.factors import MomentSketch

CLASS_SAMPLE_COUNT = 16
"""The samples behind the mean of each class that has so many."""

# The operator can read an update, and the exact mean of fewer samples would describe single images.
MIN_EXACT_SAMPLE_COUNT = 5
_MIN_NOISE_DEGREES_OF_FREEDOM = 64


def validate_labels(labels: Array, row_count: int, class_count: int) -> None:
    if labels.shape != (row_count,) or labels.min() < 0 or labels.max() >= class_count:
        raise InvalidInputError(
            "invalid_labels", f"labels must hold one class index from 0 to {class_count - 1} per sample"
        )


class _ClassSums:
    def __init__(self, class_count: int, feature_count: int) -> None:
        self.counts = np.zeros(class_count, np.int64)
        self.sums = np.zeros((class_count, feature_count), np.float32)

    def add_samples(self, features: Array, labels: Array) -> None:
        validate_labels(labels, len(features), len(self.counts))
        classes, rows, counts = np.unique(labels, return_inverse=True, return_counts=True)
        indicator = sparse.csr_array((np.ones(len(rows), np.float32), (rows, np.arange(len(rows)))))
        self.sums[classes] += indicator @ features
        self.counts[classes] += counts


class ClassStatistics:
    """Starts from float32 ``features`` [N, D] and integer ``labels`` [N], a member's uniform sample.

    With many classes, that sample holds few images of most of them, or none. ``add_samples`` takes a second
    sample for those, which may repeat images of the first. Each class uses the larger of the two.
    """

    def __init__(self, features: Array, labels: Array, class_count: int) -> None:
        self._features, self._labels = features, labels
        self._uniform, self._stratified = (_ClassSums(class_count, features.shape[1]) for _ in range(2))
        self._uniform.add_samples(features, labels)

    def count_missing_samples(self) -> Array:
        """Return, for each class, how many samples ``add_samples`` should get if the member has them."""
        return np.where(self._uniform.counts < CLASS_SAMPLE_COUNT, CLASS_SAMPLE_COUNT, 0)

    def add_samples(self, features: Array, labels: Array) -> None:
        self._stratified.add_samples(features, labels)

    def estimate_class_counts(self, sample_count: int) -> Array:
        """Return the float32 samples per class (C,) among all ``sample_count``; 0 for a rare class."""
        counts = np.where(self._uniform.counts < MIN_EXACT_SAMPLE_COUNT, 0, self._uniform.counts)
        return (counts * (sample_count / len(self._labels))).astype(np.float32)

    def compute_arrays(self, noise_seed: int | None = None) -> dict[str, Array]:
        """Return the ``class_statistics/...`` arrays of an update, or none if no class can be described.

        The mean of n < 5 samples gets noise with (5 / n² - 1 / n) times the covariance. It then tells as
        little about one of its images as the mean of 5 does, and counts as n² / 5 samples. A secret
        ``noise_seed`` repeats the noise in every round, so that it cannot be averaged away; by default the
        seed is a hash of the features. With too few samples for a covariance, such classes are omitted.
        """
        is_stratified = self._stratified.counts > self._uniform.counts
        counts = np.maximum(self._stratified.counts, self._uniform.counts)
        if (
            not is_stratified.any()
            and len(self._labels) - np.count_nonzero(counts) < _MIN_NOISE_DEGREES_OF_FREEDOM
        ):
            counts[counts < MIN_EXACT_SAMPLE_COUNT] = 0
        classes = np.flatnonzero(counts)
        if not (counts[self._labels] > 1).any():
            return {}
        sums = np.where(
            is_stratified[classes, None], self._stratified.sums[classes], self._uniform.sums[classes]
        )
        means = sums / counts[classes, None].astype(np.float32)

        is_used = counts[self._labels] > 1
        labels = self._labels[is_used]
        residuals = self._features[is_used] - means[np.searchsorted(classes, labels)]
        residuals *= np.sqrt(counts[labels] / (counts[labels] - 1), dtype=np.float32)[:, None]
        # A rank near the number of rows would reproduce the rows themselves.
        rank = min(MAX_RANK, max(len(residuals) // 4, 1))
        sketch = MomentSketch(means.shape[1], is_centered=False, column_count=rank + MAX_RANK // 2)
        sketch.add_rows(residuals)
        _, basis, diagonal = sketch.compute_factor(rank)

        counts = counts[classes]
        effective_counts = np.minimum(counts, counts**2 / MIN_EXACT_SAMPLE_COUNT)
        if (rare := np.flatnonzero(counts < MIN_EXACT_SAMPLE_COUNT)).size:
            if noise_seed is None:
                noise_seed = int.from_bytes(hashlib.sha256(self._features.tobytes()).digest())
            deviations = np.sqrt(1 / effective_counts[rare] - 1 / counts[rare])
            means[rare] += deviations[:, None] * _draw_noise(basis, diagonal, classes[rare], noise_seed)
        keys = CLASS_STATISTIC_KEYS
        return {
            keys.classes: classes.astype(np.int32),
            keys.counts: effective_counts.astype(np.float32),
            keys.means: means.astype(NUMPY_DTYPES["BF16"]),
            keys.feature_mean: self._features.mean(axis=0, dtype=np.float64).astype(np.float32),
            keys.covariance_basis: basis,
            keys.covariance_diagonal: diagonal,
        }


def _draw_noise(basis: Array, diagonal: Array, classes: Array, seed: int) -> Array:
    """Return one row per class from N(0, basisᵀ basis + diag(diagonal)), for a ``basis`` of orthogonal rows.

    The symmetric root makes a class's noise a continuous function of the covariance.
    """
    shape = (2, len(diagonal))
    draws = np.array(
        [np.random.default_rng([label, seed]).standard_normal(shape, np.float32) for label in classes]
    )
    directions = basis / np.maximum(np.linalg.norm(basis, axis=1, keepdims=True), 1e-30)
    noise: Array = draws[:, 0] @ directions.T @ basis + draws[:, 1] * np.sqrt(diagonal)
    return noise
