"""Class means and the within-class covariance of the classifier's input, for every class that is stocked."""

import hashlib

import numpy as np

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS, MAX_FEATURE_COUNT, MAX_RANK
from fedmerge.importance.class_moments import ClassMoments, validate_labels
from fedmerge.importance.feature_map import FeatureMap, fit_feature_map

CLASS_SAMPLE_COUNT = 64
"""The samples behind the mean of each class that has so many."""

# The operator can read an update, and the exact mean of fewer samples would describe single images.
MIN_EXACT_SAMPLE_COUNT = 5
_MIN_NOISE_DEGREES_OF_FREEDOM = 64
# A rank near the number of samples would reproduce the samples themselves.
_MIN_SAMPLES_PER_RANK = 4
_MAX_BASIS_MODEL_FRACTION = 0.01


class ClassStatistics:
    """Starts from float32 ``features`` [N, D] and integer ``labels`` [N], a member's uniform sample.

    ``base_features`` [N, D] are the same samples under the base model. With them, the statistics are the
    base's, and a ``FeatureMap`` describes ``features``.

    With many classes, the uniform sample holds few images of most of them, or none. ``add_samples`` takes a
    second sample for those, which may repeat images of the first. Each class's mean uses the larger of the
    two, and the covariance uses both.
    """

    def __init__(
        self, features: Array, labels: Array, class_count: int, base_features: Array | None = None
    ) -> None:
        validate_labels(labels, len(features), class_count)
        self._size = features.shape[1]
        rows = self._join_features(features, base_features)
        self._label_counts = counts = np.bincount(labels, minlength=class_count)
        if len(labels) - np.count_nonzero(counts) < _MIN_NOISE_DEGREES_OF_FREEDOM:
            is_kept = counts[labels] >= MIN_EXACT_SAMPLE_COUNT
            rows, labels = rows[is_kept], labels[is_kept]
        self._origin = (rows.sum(axis=0, dtype=np.float64) / max(len(rows), 1)).astype(np.float32)
        self._default_seed = int.from_bytes(hashlib.sha256(rows.tobytes()).digest())
        self._uniform, self._stratified = (
            ClassMoments(class_count, self._origin, self._size) for _ in range(2)
        )
        if len(labels):
            self._uniform.add_samples(rows, labels)

    def _join_features(self, features: Array, base_features: Array | None) -> Array:
        if self._size > MAX_FEATURE_COUNT:
            return features[:, :0]
        return features if base_features is None else np.concatenate([base_features, features], axis=1)

    def count_missing_samples(self) -> Array:
        """Return, for each class, how many samples ``add_samples`` should get if the member has them."""
        is_missing = (self._uniform.counts < CLASS_SAMPLE_COUNT) & (self._size <= MAX_FEATURE_COUNT)
        return np.where(is_missing, CLASS_SAMPLE_COUNT, 0)

    def add_samples(self, features: Array, labels: Array, base_features: Array | None = None) -> None:
        self._stratified.add_samples(self._join_features(features, base_features), labels)

    def estimate_class_counts(self, sample_count: int) -> Array:
        """Return the float32 samples per class (C,) among all ``sample_count``; 0 for a rare class."""
        counts = np.where(self._label_counts < MIN_EXACT_SAMPLE_COUNT, 0, self._label_counts)
        return (counts * (sample_count / int(self._label_counts.sum()))).astype(np.float32)

    def compute_arrays(
        self, noise_seed: int | None = None, model_bytes: int = 0, distinct_counts: Array | None = None
    ) -> dict[str, Array]:
        """Return the ``class_statistics/`` and ``feature_map/`` arrays; none if no class can be described.

        The mean of n < 5 samples gets noise with (5 / n² - 1 / n) times the covariance. It then tells as
        little about one of its images as the mean of 5 does, and counts as n² / 5 samples. A secret
        ``noise_seed`` repeats the noise in every round, so that it cannot be averaged away; by default the
        seed is a hash of the features. With too few samples for a covariance, such classes are omitted.
        If the samples can be augmented copies, ``distinct_counts`` (C,) gives each class's n.

        The covariance and the map have a rank above 128 while a basis takes at most 1% of ``model_bytes``.
        """
        size, samples = self._size, (self._uniform, self._stratified)
        degrees_of_freedom = max(sample.degrees_of_freedom for sample in samples)
        counts = read_counts = np.maximum(self._stratified.counts, self._uniform.counts)
        if distinct_counts is not None:
            limits = np.maximum(np.rint(distinct_counts), 1).astype(counts.dtype)
            counts = np.where(limits < MIN_EXACT_SAMPLE_COUNT, np.minimum(counts, limits), counts)
        has_noise = degrees_of_freedom >= _MIN_NOISE_DEGREES_OF_FREEDOM
        classes = np.flatnonzero(counts >= (1 if has_noise else MIN_EXACT_SAMPLE_COUNT))
        if not classes.size or size > MAX_FEATURE_COUNT:
            return {}
        for sample in samples:
            sample.flush_rows()
            if not np.isfinite(sample.square_sums).all():
                raise InvalidInputError("non_finite_value", "The classifier's input holds NaN or infinity.")
        counts, read_counts = counts[classes], read_counts[classes]
        is_uniform = self._uniform.counts[classes] == read_counts
        means = self._stratified.get_sums(classes)
        means[is_uniform] = self._uniform.get_sums(classes[is_uniform])
        means /= read_counts[:, None].astype(np.float32)
        means += self._origin
        means, member_means = means[:, :size], means[:, size:]

        affordable_rank = int(_MAX_BASIS_MODEL_FRACTION * model_bytes / (2 * size))
        rank = min(degrees_of_freedom // _MIN_SAMPLES_PER_RANK, max(affordable_rank, MAX_RANK))
        basis, diagonal = self._factor_covariance(rank)
        effective_counts = np.minimum(counts, counts**2 / MIN_EXACT_SAMPLE_COUNT)
        rare = np.flatnonzero(counts < MIN_EXACT_SAMPLE_COUNT)
        draws = _draw_noise(classes[rare], size, self._default_seed if noise_seed is None else noise_seed)
        draws *= np.sqrt(1 / effective_counts[rare] - 1 / counts[rare])[:, None]
        arrays = {}
        if member_means.size:
            feature_map = self._fit_feature_map(rank)
            residuals = member_means - feature_map.predict_features(means)
            # In the base's unit order, the noise does not depend on how the member stores its units.
            residuals[rare] += draws[2][:, feature_map.base_units] * np.sqrt(feature_map.residual_diagonal)
            arrays = feature_map.compute_arrays(residuals)
        # The symmetric root makes a class's noise a continuous function of the covariance.
        directions = basis / np.maximum(np.linalg.norm(basis, axis=1, keepdims=True), 1e-30)
        means[rare] += draws[0] @ directions.T @ basis + draws[1] * np.sqrt(diagonal)
        keys = CLASS_STATISTIC_KEYS
        return arrays | {
            keys.classes: classes.astype(np.int32),
            keys.counts: effective_counts.astype(np.float32),
            keys.means: means.astype(NUMPY_DTYPES["BF16"]),
            keys.feature_mean: self._origin[:size].copy(),
            keys.covariance_basis: basis.astype(NUMPY_DTYPES["BF16"]),
            keys.covariance_diagonal: diagonal,
        }

    def _factor_covariance(self, rank: int) -> tuple[Array, Array]:
        """Return the float32 basis [rank, D] of orthogonal rows, and the diagonal that completes it."""
        samples = (self._uniform, self._stratified)
        covariance = np.add(*(sample.compute_within_class_scatter() for sample in samples))
        covariance /= sum(sample.degrees_of_freedom for sample in samples)
        eigenvalues, eigenvectors = np.linalg.eigh(covariance)
        basis = (eigenvectors * np.sqrt(np.maximum(eigenvalues, 0))).T[::-1][:rank]
        diagonal = np.maximum(covariance.diagonal() - np.square(basis).sum(axis=0), 0)
        return basis.astype(np.float32, order="C"), diagonal.astype(np.float32)

    def _fit_feature_map(self, rank: int) -> FeatureMap:
        size, samples = self._size, (self._uniform, self._stratified)
        sample_count = sum(sample.counts.sum() for sample in samples)
        totals = (sample.get_sums(sample.counts > 0).sum(axis=0, dtype=np.float64) for sample in samples)
        offset = np.add(*totals) / sample_count
        covariance = np.add(*(s.products for s in samples)) / sample_count - np.outer(offset[:size], offset)
        variances = np.add(*(s.square_sums for s in samples)) / sample_count - np.square(offset)
        # The float32 products of tiny features underflow, which can even make their variances negative.
        is_constant = covariance.diagonal() < np.finfo(np.float32).tiny
        covariance[is_constant] = covariance[:, np.flatnonzero(is_constant)] = 0
        mean = self._origin + offset
        return fit_feature_map(
            mean[:size], covariance[:, :size], mean[size:], variances[size:], covariance[:, size:], rank
        )


def _draw_noise(classes: Array, size: int, seed: int) -> Array:
    """Return standard normal float32 [3, classes, size]. A class's values depend only on ``seed``."""
    draws = np.empty((3, len(classes), size), np.float32)
    for row, label in enumerate(classes):
        draws[:, row] = np.random.default_rng([label, seed]).standard_normal((3, size), np.float32)
    return draws
