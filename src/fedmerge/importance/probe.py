"""The samples that importance is estimated on, and the vector that is backpropagated for each."""

import numpy as np
from numpy.typing import ArrayLike

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.row_blocks import list_row_slices

IMPORTANCE_SAMPLE_COUNT = 2048
# A trained model is nearly certain on its own training data, so at temperature 1 a few samples would
# determine the whole Fisher.
PROBE_TEMPERATURE = 2.0
PRIOR_OFFSET = 1.0


def select_sample_indices(total_count: int, sample_limit: int, generator: np.random.Generator) -> Array:
    """Draw ``min(total_count, sample_limit)`` distinct indices below ``total_count``, in ascending order."""
    return np.sort(generator.choice(total_count, size=min(total_count, sample_limit), replace=False))


def validate_class_counts(class_counts: ArrayLike) -> Array:
    counts = np.asarray(class_counts)
    if counts.ndim != 1 or counts.dtype.kind not in "iuf" or not (np.isfinite(counts) & (counts >= 0)).all():
        raise InvalidInputError(
            "invalid_class_counts", "class_counts must hold one finite, non-negative count per class"
        )
    return counts


def _has_fractions(counts: Array) -> bool:
    return bool((counts != np.round(counts)).any())


def holds_frequencies(class_counts: Array, sample_count: int) -> bool:
    """Return whether ``class_counts`` are fractions or percentages of ``sample_count`` samples."""
    total = float(class_counts.sum())
    return total < sample_count and (total in (1, 100) or _has_fractions(class_counts))


def compute_log_prior(class_counts: ArrayLike, offset: float = PRIOR_OFFSET) -> Array:
    """Return log((count + offset) / (n + C offset)) as float32 [C], where ``class_counts`` [C] sums to n."""
    counts = validate_class_counts(class_counts)
    if round(float(counts.sum())) <= 1 and _has_fractions(counts):
        raise InvalidInputError(
            "invalid_class_counts", "class_counts holds frequencies; multiply them by the number of samples."
        )
    log_prior: Array = np.log((counts + float(offset)) / (counts.sum() + len(counts) * offset))
    return log_prior.astype(np.float32)


def compute_probe(training_logits: Array, generator: np.random.Generator) -> Array:
    """Return v = √p⊙ε - p Σ(√p⊙ε) as float32 [N, C], for ``training_logits`` [N, C].

    p = softmax(training_logits / PROBE_TEMPERATURE), and ε holds random signs. The covariance of a row
    is diag(p) - ppᵀ, so its squared backpropagated gradient is an unbiased estimate of that sample's Fisher.
    """
    probe = np.empty(training_logits.shape, np.float32)
    for rows in list_row_slices(probe.shape):
        scaled = training_logits[rows].astype(np.float64) / PROBE_TEMPERATURE
        probabilities = np.exp(scaled - scaled.max(axis=1, keepdims=True))
        probabilities /= probabilities.sum(axis=1, keepdims=True)
        signed = np.copysign(np.sqrt(probabilities), generator.random(probabilities.shape) - 0.5)
        probe[rows] = signed - probabilities * signed.sum(axis=1, keepdims=True)
    return probe
