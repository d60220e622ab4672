"""Protection of the pooled activation statistics against a member whose values are far too large.

Importance is normalised per member, but the corrections pool raw moments. Weights that are 3 times too large
make the activations 3ⁿ times too large after n layers.
"""

import math
import statistics
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedmerge.merge.released.averaging.inputs import AlignedInputs

MAX_ENERGY_RATIO = 4.0
"""Honest members stay below 2.4 times the median in the benchmark; see journal/design/bad-members.md."""

MAX_BUFFER_MAGNITUDE_RATIO = 100
MIN_DISCOUNT = 1e-200  # Keeps every share positive, so that no weighted mean divides by 0.


def compute_discounts(energies: Sequence[float]) -> list[float]:
    """Return min(1, (MAX_ENERGY_RATIO · median / energy)²) for each member's mean square ``energy``.

    The square makes an outlier's part of a pooled second moment fall as its energy grows.
    """
    limit = MAX_ENERGY_RATIO * statistics.median(energies)
    ratios = (limit / energy if energy > limit > 0 else 1.0 for energy in energies)
    return [max(ratio * ratio, MIN_DISCOUNT) for ratio in ratios]


def discount_outliers(inputs: AlignedInputs, energies: Sequence[float]) -> AlignedInputs:
    """Return ``inputs`` with the shares of outliers reduced, and all shares again summing to 1."""
    discounts = compute_discounts(energies)
    if min(discounts) == 1:
        return inputs
    shares = [share * discount for share, discount in zip(inputs.shares, discounts, strict=True)]
    total = math.fsum(shares)
    return replace(inputs, shares=[share / total for share in shares])


def exclude_exploded_buffers(inputs: AlignedInputs, name: str) -> AlignedInputs:
    """Set the share to 0 where the largest finite magnitude is far above the median of the inputs'."""
    arrays = (inputs.read_aligned(index, name).astype(np.float64) for index in inputs.indices)
    magnitudes = [float(np.abs(array[np.isfinite(array)]).max(initial=0)) for array in arrays]
    limit = MAX_BUFFER_MAGNITUDE_RATIO * statistics.median_high(magnitudes)
    return replace(inputs, shares=np.where(np.array(magnitudes) > limit, 0, inputs.shares).tolist())
