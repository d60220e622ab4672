"""exp, log and erf of float32 arrays from IEEE 754 arithmetic alone, with the same bits on every CPU."""

import math
from collections.abc import Callable, Sequence
from functools import wraps

import numpy as np

from fedmerge.formats.dtypes import Array

_BLOCK_SIZE = 1 << 15
_LN2_HIGH, _LN2_LOW = 0.693359375, -2.12194440e-4  # The first part has 9 bits, so its multiples are exact.
_LOG2_E = 1.4426950408889634
_EXP_COEFFICIENTS = tuple(1 / math.factorial(degree) for degree in range(7))
_LOG_COEFFICIENTS = tuple(2 / degree for degree in range(1, 11, 2))
_ERF_COEFFICIENTS = (0.0, 0.254829592, -0.284496736, 1.421413741, -1.453152027, 1.061405429)


def _evaluate_in_blocks(function: Callable[[Array], Array]) -> Callable[[Array], Array]:
    """The temporary arrays of a block stay in the cache."""

    @wraps(function)
    def evaluate_array(values: Array) -> Array:
        flat, result = values.reshape(-1), np.empty(values.size, np.float32)
        for start in range(0, values.size, _BLOCK_SIZE):
            result[start : start + _BLOCK_SIZE] = function(flat[start : start + _BLOCK_SIZE])
        return result.reshape(values.shape)

    return evaluate_array


def _evaluate_polynomial(coefficients: Sequence[float], values: Array) -> Array:
    result = np.full_like(values, coefficients[-1])
    for coefficient in coefficients[-2::-1]:
        result *= values
        result += coefficient
    return result


@_evaluate_in_blocks
def compute_exp(values: Array) -> Array:
    """Return 2ⁿ p(x - n ln 2), with a Taylor polynomial p. It is 0 below -87.7, and infinite above 88.4."""
    values = np.clip(values, -88.0, 89.0)
    exponents = np.rint(values * _LOG2_E)
    result = _evaluate_polynomial(_EXP_COEFFICIENTS, values - exponents * _LN2_HIGH - exponents * _LN2_LOW)
    result *= ((exponents.astype(np.int32) + 127) << 23).view(np.float32)
    return result


@_evaluate_in_blocks
def compute_log(values: Array) -> Array:
    """Return n ln 2 + 2 artanh((m - 1) / (m + 1)), for x = 2ⁿ m with m between √½ and √2."""
    fractions, exponents = np.frexp(values)
    exponents -= fractions < math.sqrt(0.5)
    fractions = np.ldexp(values, -exponents)
    ratios = (fractions - 1) / (fractions + 1)
    result = ratios * _evaluate_polynomial(_LOG_COEFFICIENTS, ratios * ratios)
    result += exponents.astype(np.float32) * (_LN2_HIGH + _LN2_LOW)
    result[values == 0], result[values == np.inf], result[values < 0] = -np.inf, np.inf, np.nan
    return np.asarray(result)


@_evaluate_in_blocks
def compute_erf(values: Array) -> Array:
    """Return formula 7.1.26 of Abramowitz and Stegun, whose absolute error in float32 is below 1e-6."""
    result = _evaluate_polynomial(_ERF_COEFFICIENTS, 1 / (1 + 0.3275911 * np.abs(values)))
    result *= compute_exp(-values * values)
    return np.asarray(np.sign(values) * (1 - result))
