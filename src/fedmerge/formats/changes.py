"""A float32 tensor as its change from a base, in 8 bits. See journal/design/quantized-changes.md.

With the tensor's trailing axes flattened, element (r, c) is base[r, c] - codes[r, c] · scales[r, c // 64].
The product of an int8 code and a bfloat16 scale is exact in float32, so only the subtraction rounds, and the
result has the same bits on every CPU. The code 0 keeps the base's bits. Rows that the base lacks are 0.
"""

import math
from collections.abc import Mapping

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.row_blocks import list_row_slices
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import (
    CODES_PREFIX,
    MAX_SCALE,
    SCALE_BLOCK_LENGTH,
    SCALES_PREFIX,
    list_quantizable_names,
)

_MAX_CODE = 127
_MIN_SCALE = 2.0**-100  # No product is subnormal, which some CPU modes flush to 0.
_MAX_RELATIVE_CHANGE = 0.5
"""A larger change, as after a reordering of the units, would be quantised as coarsely as the weights."""


def pad_rows(base: Array, row_count: int) -> Array:
    """Return the first ``row_count`` rows of ``base``, followed by rows of 0 if it has fewer."""
    if len(base) >= row_count:
        return base[:row_count]
    return np.concatenate([base, np.zeros((row_count - len(base), *base.shape[1:]), base.dtype)])


@np.errstate(over="ignore", invalid="ignore")
def encode_change(weight: Array, base: Array) -> tuple[Array, Array] | None:
    """Return the int8 codes and the bfloat16 scales, or None if ``weight`` is far from ``base``."""
    column_count = math.prod(weight.shape[1:])
    matrix, base = (item.reshape(-1, column_count) for item in (weight, pad_rows(base, len(weight))))
    codes = np.empty(matrix.shape, np.int8)
    scales = np.empty((len(matrix), -(-column_count // SCALE_BLOCK_LENGTH)), NUMPY_DTYPES["BF16"])
    squared_change = squared_norm = 0.0
    for rows in list_row_slices(matrix.shape):
        change = np.zeros((*scales[rows].shape, SCALE_BLOCK_LENGTH), np.float32)
        columns = change.reshape(len(change), -1)[:, :column_count]
        np.subtract(base[rows], matrix[rows], out=columns)
        squared_change += float(np.einsum("ijk,ijk", change, change))
        squared_norm += float(np.einsum("ij,ij", matrix[rows], matrix[rows]))
        maxima = np.abs(change).max(axis=2)
        if not maxima.max() <= MAX_SCALE:
            return None
        # The factor outweighs the rounding to bfloat16, so no code exceeds the maximum.
        scales[rows] = np.maximum(maxima * np.float32((1 + 2.0**-7) / _MAX_CODE), np.float32(_MIN_SCALE))
        change /= scales[rows].astype(np.float32)[..., None]
        codes[rows] = np.rint(columns, out=columns)
    if not squared_change <= _MAX_RELATIVE_CHANGE**2 * squared_norm < math.inf:
        return None
    return codes.reshape(weight.shape), scales


def decode_change(base: Array | None, codes: Array, scales: Array) -> Array:
    """Return the float32 rows of a tensor from the same rows of each argument. A missing base is 0."""
    shape = len(codes), math.prod(codes.shape[1:])
    result, matrix, factors = np.empty(shape, np.float32), codes.reshape(shape), scales.astype(np.float32)
    base = None if base is None else pad_rows(base, len(codes)).reshape(shape)
    block_count = shape[1] // SCALE_BLOCK_LENGTH
    stop = block_count * SCALE_BLOCK_LENGTH
    for rows in list_row_slices(shape):
        values = result[rows]
        values[:] = matrix[rows]
        blocks = values[:, :stop].reshape(len(values), block_count, SCALE_BLOCK_LENGTH)  # It is a view.
        blocks *= factors[rows, :block_count, None]
        values[:, stop:] *= factors[rows, -1:]
        np.subtract(np.float32(0) if base is None else base[rows], values, out=values)
    return result.reshape(codes.shape)


def encode_changes(
    spec: ModelSpec, tensors: Mapping[str, Array], base: Mapping[str, Array]
) -> dict[str, Array]:
    """Return, by key, the codes and scales of those ``tensors`` that can be stored as changes of ``base``."""
    arrays = {}
    for name in list_quantizable_names(spec).intersection(tensors, base):
        weight, base_weight = tensors[name], np.asarray(base[name])
        is_comparable = (weight.dtype, weight.shape[1:]) == (base_weight.dtype, base_weight.shape[1:])
        if is_comparable and (encoded := encode_change(weight, base_weight)):
            arrays[CODES_PREFIX + name], arrays[SCALES_PREFIX + name] = encoded
    return arrays


def decode_tensor(arrays: Mapping[str, Array], name: str, base: Array | None) -> Array:
    return decode_change(base, arrays[CODES_PREFIX + name], arrays[SCALES_PREFIX + name])
