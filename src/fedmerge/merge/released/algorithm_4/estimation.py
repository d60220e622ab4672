"""Estimates the class means, and guesses from the base's rows which classes it has learned."""

import math
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.classifier.estimation import (
    MIN_SHARED_CLASS_COUNT,
    add_late_means,
    compute_decoding_matrix,
    correct_prior,
    find_encoded_classes,
    rescale_rows,
    shrink_means,
)
from fedmerge.merge.classifier.gaussians import GaussianClasses, Head, Whitening
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import ClassMeans, sample_classes
from fedmerge.merge.classifier.subset import ClassSubset, sample_evenly
from fedmerge.merge.classifier.transport import transport_vectors
from fedmerge.merge.classifier.whitened_means import WhitenedMeans
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, multiply_vector, sum_rows

_MIN_TRAINED_CORRELATION = 0.3
_MIN_RECOGNIZED_FRACTION = 0.25
_MAX_CHANCE_PROBABILITY = 0.01
_MAX_NEW_CLASS_CORRELATION = 0.5


def estimate_classes(
    whitened: WhitenedMeans,
    base_weight: Array,
    base_bias: Array,
    subset: ClassSubset,
    parameters: ClassifierParameters,
) -> GaussianClasses:
    """``base_weight`` is float32 (C, D). The groups of ``whitened`` are overwritten.

    The rows of a discriminant encode the class means, so the base's rows give a prior for every mean. The
    inputs' samples then correct it, as far as their number allows.
    """
    whitening, center, (pooled, *late_groups), ages = whitened
    rows = multiply_matrices(base_weight, compute_decoding_matrix(whitening, parameters))
    for late, age in zip(late_groups, ages[1:], strict=True):
        shared_count = subset.shared.get_float(partial(subset.count_classes, pooled.counts * late.counts > 0))
        if age and shared_count < MIN_SHARED_CLASS_COUNT:
            late.counts[(pooled.counts == 0) & find_encoded_classes(rows, subset)] = 0
        add_late_means(pooled, late, subset, parameters)
    errors = shrink_means(pooled, subset, parameters)
    fitted_counts = _exclude_new_classes(rows, pooled, subset, parameters)
    bias = base_bias + multiply_vector(base_weight, center)

    def assess_base() -> tuple[bool, bool]:
        if subset.select_sample(np.flatnonzero(fitted_counts), 2).size < 2:
            return False, False
        correlation = _compute_correlation(rows, pooled._replace(counts=fitted_counts), subset, parameters)
        if correlation >= _MIN_TRAINED_CORRELATION:
            return True, True
        # The regression would forget the classes of a trained base whose rows it cannot decode.
        return not _recognizes_means((base_weight, bias), whitening, pooled, parameters), False

    can_fit, is_trained = map(bool, subset.shared.get_floats(assess_base))
    if not can_fit:
        rows = whitening.whiten_weight(base_weight)
        means = rescale_rows(rows, bias, pooled, find_encoded_classes(rows, subset), subset, parameters)
    else:
        means = transport_vectors(rows, pooled.means, fitted_counts, subset, parameters)
        correct_prior(means, pooled, fitted_counts, errors, is_trained, subset, parameters)
    return GaussianClasses(whitening, center, means, errors, np.flatnonzero(pooled.counts), subset)


def _center_rows(rows: Array) -> Array:
    centered: Array = rows - (sum_rows(rows) / len(rows)).astype(np.float32)
    return centered


def _exclude_new_classes(
    rows: Array, pooled: ClassMeans, subset: ClassSubset, parameters: ClassifierParameters
) -> Array:
    """Return ``pooled.counts`` with 0 for the new classes.

    A few distant classes put all other ``rows`` near the mean row. Those still correlate with their means.
    """
    is_encoded = find_encoded_classes(rows, subset)

    def compute_correlation() -> float:
        classes = subset.select_sample(
            np.flatnonzero(pooled.counts * ~is_encoded), parameters.large_sample_size
        )
        if classes.size < 2:
            return 0.0
        return _compute_cosine(_center_rows(rows[classes]), _center_rows(pooled.means[classes]))

    is_encoded |= subset.shared.get_float(compute_correlation) > _MAX_NEW_CLASS_CORRELATION
    counts: Array = pooled.counts * is_encoded
    return counts


def _compute_cosine(first: Array, second: Array) -> float:
    return dot_all(first, second) / (math.sqrt(dot_all(first, first) * dot_all(second, second)) or 1.0)


def _compute_correlation(
    rows: Array, pooled: ClassMeans, subset: ClassSubset, parameters: ClassifierParameters
) -> float:
    """Return the cosine between the measured classes' means and their centred, whitened ``rows``."""
    classes, weights = sample_classes(pooled.counts, subset, parameters)
    rows, means = rows[classes] - multiply_matrices(weights[None], rows[classes]), pooled.means[classes]
    return _compute_cosine(rows, means)


def _recognizes_means(
    head: Head, whitening: Whitening, pooled: ClassMeans, parameters: ClassifierParameters
) -> bool:
    """Return whether ``head``, for centred features, gives many measured means their own class.

    A random head does that for k of n means with a probability of at most (n / C)ᵏ / k!.
    """
    weight, bias = head
    classes = sample_evenly(np.flatnonzero(pooled.counts), parameters.small_sample_size)
    features = multiply_matrices(pooled.means[classes], whitening.root)
    logits = multiply_matrices(weight, features.T) + bias.astype(np.float32)[:, None]
    count = int(np.count_nonzero(logits.argmax(axis=0) == classes))
    probability = math.prod(classes.size / len(weight) / (index + 1) for index in range(count))
    return count >= _MIN_RECOGNIZED_FRACTION * classes.size and probability <= _MAX_CHANCE_PROBABILITY
