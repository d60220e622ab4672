"""Detects merged rows that are far longer than those of all inputs.

Weight decay shrinks an unused unit by tens of orders of magnitude, but not to 0. The solver and the
corrections give its row a value of the layer's scale, which a later division by the unit's own norm, gain
or deviation would amplify without a bound.
"""

import numpy as np

from fedmerge.formats.dtypes import Array

MAX_NORM_RATIO = 8.0

_MIN_NORM = float(np.finfo(np.float32).tiny)


def find_degenerate_rows(squared_norms: Array, input_squared_norms: Array) -> Array:
    """Return a mask (O,), from the float64 ``squared_norms`` (O,) and ``input_squared_norms`` (K, O).

    It includes the rows that underflow float32 in every input.
    """
    limits = MAX_NORM_RATIO * np.sqrt(input_squared_norms.max(axis=0))
    mask: Array = np.sqrt(squared_norms) + _MIN_NORM > limits
    return mask
