"""The inputs' shares n_k. A member can measure its own share, so what a share depends on is not secret."""

import math
import statistics
from collections.abc import Sequence

from fedmerge.merge.graph import MergePlan

MIN_CONTRIBUTOR_COUNT = 3
"""A member can compute another's change from a merge of fewer changes."""
MAX_SIZE_WEIGHT = 4.0
UNTRUSTED_WEIGHT_FACTOR = 2.0**-30
"""The factor of an input whose labels may be wrong. Every other discount leaves at least 2⁻²⁰."""


def get_size_class(sample_count: int) -> int:
    """Return ⌊log₄ sample_count⌋. The boundaries are fixed, so no member can move them to find a count."""
    return (sample_count.bit_length() - 1) // 2


def compute_size_weights(plan: MergePlan) -> list[float]:
    return weigh_sample_counts([summary.sample_count for summary in plan.inputs])


def weigh_sample_counts(sample_counts: Sequence[int]) -> list[float]:
    """Return each input's weight: 1, 2 or 4 for a size class below, at or above the median one."""
    size_classes = list(map(get_size_class, sample_counts))
    median = statistics.median_low(size_classes)
    return [1.0 if size < median else 2.0 if size == median else MAX_SIZE_WEIGHT for size in size_classes]


def find_hiding_inputs(shares: Sequence[float]) -> list[bool]:
    """Return whether each share is large enough to hide any other input, as it is without a discount."""
    min_share = max(shares) / MAX_SIZE_WEIGHT
    return [share >= min_share for share in shares]


def find_trusted_inputs(shares: Sequence[float]) -> list[bool]:
    """Return whether each share is above those that ``UNTRUSTED_WEIGHT_FACTOR`` gives."""
    max_untrusted_share = 2 * MAX_SIZE_WEIGHT * UNTRUSTED_WEIGHT_FACTOR * max(shares)
    return [share > max_untrusted_share for share in shares]


def normalize_weights(weights: Sequence[float]) -> tuple[float, ...]:
    total = math.fsum(weights)
    return tuple(weight / total for weight in weights)
