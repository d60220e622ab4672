"""The four-bit encoding of a feature map's residuals, which keeps an update within 1.25 times its model."""

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array

_MAX_CODE = 15
_ZERO_CODE = np.float32(_MAX_CODE / 2)


def encode_residuals(residuals: Array) -> tuple[Array, Array]:
    """Return uint8 codes (K, ⌈D / 2⌉) and bfloat16 scales (K,) for float32 ``residuals`` (K, D).

    A value is (code - 7.5) times its row's scale. The low four bits of a byte hold the even column.
    """
    scales = np.abs(residuals).max(axis=1) / _ZERO_CODE
    steps = residuals / np.maximum(scales, np.finfo(np.float32).tiny)[:, None]
    codes = np.rint(np.nan_to_num(steps) + _ZERO_CODE).clip(0, _MAX_CODE).astype(np.uint8)
    codes = np.pad(codes, ((0, 0), (0, codes.shape[1] % 2)))
    return codes[:, ::2] | codes[:, 1::2] << 4, scales.astype(NUMPY_DTYPES["BF16"])


def decode_residuals(codes: Array, scales: Array, column_count: int) -> Array:
    """Return the float32 residuals (K, ``column_count``)."""
    pairs = codes.astype("<u2", "C")
    pairs |= pairs << 4
    pairs &= _MAX_CODE << 8 | _MAX_CODE  # Each byte now holds one code.
    values: Array = pairs.view(np.uint8) - _ZERO_CODE
    values *= scales.astype(np.float32)[:, None]
    return values[:, :column_count]
