"""exp, log and erf of float32 arrays from IEEE 754 arithmetic alone, with the same bits on every CPU."""

import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numba.extending import register_jitable

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels import compile_kernel
from fedmerge.merge.kernels.floats import prepare_floats

_LN2_HIGH, _LN2_LOW = 0.693359375, -2.12194440e-4  # The first part has 9 bits, so its multiples are exact.
_LOG2_E = 1.4426950408889634
_EXP_COEFFICIENTS = tuple(1 / math.factorial(degree) for degree in range(7))
_LOG_COEFFICIENTS = tuple(2 / degree for degree in range(1, 11, 2))
_ERF_COEFFICIENTS = (0.0, 0.254829592, -0.284496736, 1.421413741, -1.453152027, 1.061405429)


@register_jitable(inline="always")
def _evaluate_polynomial(coefficients: Sequence[float], values: Any) -> Any:
    """``values`` is a float32 scalar or array."""
    result = np.float32(coefficients[-1])
    for degree in range(len(coefficients) - 2, -1, -1):
        result = result * values + np.float32(coefficients[degree])
    return result


@register_jitable(inline="always")
def _evaluate_exp(value: Any) -> Any:
    clipped = value if value > np.float32(-88) else np.float32(-88)  # A NaN has no integer exponent.
    clipped = clipped if clipped < np.float32(89) else np.float32(89)
    exponent = np.rint(clipped * np.float32(_LOG2_E))
    remainder = clipped - exponent * np.float32(_LN2_HIGH) - exponent * np.float32(_LN2_LOW)
    power = np.int32((np.int32(exponent) + 127) << 23).view(np.float32)
    return value if np.isnan(value) else _evaluate_polynomial(_EXP_COEFFICIENTS, remainder) * power


@compile_kernel
def write_exp(values: Array, output: Array) -> None:
    for index in range(values.size):
        output[index] = _evaluate_exp(values[index])


@compile_kernel
def write_erf(values: Array, output: Array) -> None:
    one = np.float32(1)
    for index in range(values.size):
        value = values[index]
        tail = _evaluate_polynomial(_ERF_COEFFICIENTS, one / (one + np.float32(0.3275911) * abs(value)))
        sign = np.float32(value > 0) - np.float32(value < 0)
        output[index] = sign * (one - tail * _evaluate_exp(-value * value))


def _map_elements(kernel: Callable[[Array, Array], None], values: Array) -> Array:
    output = np.empty(values.size, np.float32)
    kernel(prepare_floats(values).reshape(-1), output)
    return output.reshape(values.shape)


def compute_exp(values: Array) -> Array:
    """Return 2ⁿ p(x - n ln 2), with a Taylor polynomial p. It is 0 below -87.7, and infinite above 88.4."""
    return _map_elements(write_exp, values)


def compute_erf(values: Array) -> Array:
    """Return formula 7.1.26 of Abramowitz and Stegun, whose absolute error in float32 is below 1e-6."""
    return _map_elements(write_erf, values)


def compute_log(values: Array) -> Array:
    """Return n ln 2 + 2 artanh((m - 1) / (m + 1)), for x = 2ⁿ m with m between √½ and √2."""
    shape, values = values.shape, values.reshape(-1)
    fractions, exponents = np.frexp(values)
    exponents -= fractions < math.sqrt(0.5)
    fractions = np.ldexp(values, -exponents)
    ratios = (fractions - 1) / (fractions + 1)
    result = ratios * _evaluate_polynomial(_LOG_COEFFICIENTS, ratios * ratios)
    result += exponents.astype(np.float32) * (_LN2_HIGH + _LN2_LOW)
    result[values == 0], result[values == np.inf], result[values < 0] = -np.inf, np.inf, np.nan
    return np.asarray(result).reshape(shape)
