"""Splits an input's hidden matrices into a multiple of its base and a rest, and tests that multiple.

Weights w that are independent of a base b give ⟨w, b⟩ the mean 0 and the variance σ² = Σ ‖w‖² ‖b‖² / size,
summed over the layers. Alignment selects the best of P unit orders, which adds at most σ √(2 ln P).
"""

import math
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.merge.averaging.folding import divide_or_default
from fedmerge.merge.kernels.floats import sum_floats, sum_rows
from fedmerge.merge.kernels.transcendentals import compute_log
from fedmerge.merge.outliers.distances import BASE_NORM, DISTANCE, NORM, STORED_DISTANCE

_Z_SCORE = 3.0
_MIN_COSINE = 0.1
"""Trained weights have a common structure, such as a negative mean, which gives a smaller cosine."""


class BaseRelation(NamedTuple):
    """Each array has one entry per input."""

    base_norms: Array
    """‖b‖, or 0 without a base."""
    scales: Array
    """⟨w, b⟩ / ‖b‖²: 1 without a base. It uses the stored order if the test would have found an intact
    base in the aligned one, but found none."""
    orthogonal_norms: Array
    """‖w - scale · b‖: what neither weight decay nor scaling explains."""
    is_significant: Array
    """Whether ⟨w, b⟩ is above that of independent weights, in the stored or the aligned unit order."""
    is_absent: Array
    """Whether it is not, although an intact base would show in the stored order."""


def measure_base_relation(spec: ModelSpec, squares: Array, sizes: Array) -> BaseRelation:
    """``squares`` (L, K, 4) has the squared norms in the columns of ``distances.py``, for ``sizes`` (L,)."""
    own_squares, base_squares = sum_rows(squares[..., NORM]), sum_rows(squares[..., BASE_NORM])
    products, stored_products = (
        (own_squares + base_squares - sum_rows(squares[..., column])) / 2
        for column in (DISTANCE, STORED_DISTANCE)
    )
    deviations = np.sqrt(sum_rows(squares[..., NORM] * squares[..., BASE_NORM] / sizes[:, None]))
    min_products = _MIN_COSINE * np.sqrt(own_squares * base_squares)
    stored_limits, aligned_limits = (
        np.maximum(math.sqrt(_Z_SCORE * _Z_SCORE + 2 * log_count) * deviations, min_products)
        for log_count in (0, _compute_log_order_count(spec))
    )
    is_significant = (stored_products > stored_limits) | (products > aligned_limits)
    is_absent, is_absent_in_any_order = (
        ~is_significant & (base_squares > np.maximum(limits + _Z_SCORE * deviations, 2 * min_products))
        for limits in (stored_limits, aligned_limits)
    )
    products = np.where(is_absent_in_any_order, stored_products, products)
    scales = divide_or_default(products, base_squares, 1.0)
    orthogonal_norms = np.sqrt(np.maximum(own_squares - scales * products, 0))
    return BaseRelation(np.sqrt(base_squares), scales, orthogonal_norms, is_significant, is_absent)


def _compute_log_order_count(spec: ModelSpec) -> float:
    """Return ln P = Σ ln(size!) over the permutation groups."""
    factors = (np.arange(1, group.size + 1, dtype=np.float32) for group in spec.groups)
    return math.fsum(sum_floats(compute_log(values)) for values in factors)
