"""Compares and pools the scales of the members' training inputs. See journal/design/input-scale.md."""

import math

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.graph import Arrays

_MIN_SCALE_COUNT = 3
_SIGNIFICANT_BIT_COUNT = 3


def _compute_median(scales: Array) -> float:
    """Return NaN for fewer than three positive ``scales``, which show no majority and hide no member."""
    ordered = sorted(scales[scales > 0].tolist())
    return float(ordered[len(ordered) // 2]) if len(ordered) >= _MIN_SCALE_COUNT else math.nan


def compute_scale_ratios(scales: Array) -> Array:
    """Return max(s / m, m / s) for float64 ``scales`` s (K,) and their median m, or 1 if either is NaN."""
    ratios = np.where(scales > 0, scales, np.nan) / _compute_median(scales)
    return np.asarray(np.fmax(np.maximum(ratios, 1 / ratios), 1))


def compute_shrink_ratios(magnitudes: Array) -> Array:
    """Return max(m / x, 1) for the first layer's input ``magnitudes`` x (K,) and their median m."""
    return np.asarray(np.fmax(_compute_median(magnitudes) / np.where(magnitudes > 0, magnitudes, np.nan), 1))


def pool_input_scales(scales: Array) -> Arrays:
    """Return the median of ``scales`` with three significant bits as ``input_scale``, if there is one."""
    if math.isnan(median := _compute_median(scales)):
        return {}
    mantissa, exponent = math.frexp(median)
    rounded = round(math.ldexp(mantissa, _SIGNIFICANT_BIT_COUNT))
    return {"input_scale": np.array(math.ldexp(rounded, exponent - _SIGNIFICANT_BIT_COUNT))}
