"""Converts between a head's stored tensors and its rows (C, D). The results are the same on every CPU."""

from collections.abc import Mapping

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.head import HeadSpec


def _sum_columns(rows: Array, factors: Array) -> Array:
    """Return the float64 row sums (C, 1) of rows ⊙ factors. A cumulative sum adds in a fixed order."""
    sums, factors = np.empty((len(rows), 1)), np.broadcast_to(factors, rows.shape)
    block_size = max(2**16 // rows.shape[1], 1)
    for start in range(0, len(rows), block_size):
        block = slice(start, start + block_size)
        sums[block] = (rows[block].astype(np.float64) * factors[block].astype(np.float64)).cumsum(1)[:, -1:]
    return sums


def compute_row_norms(rows: Array) -> Array:
    """Return float64 (C, 1), with 1 for a row of zeros."""
    norms = np.sqrt(_sum_columns(rows, rows))
    return np.where(norms > 0, norms, 1.0)


def normalize_rows(rows: Array, norms: Array | float = 1.0) -> Array:
    """Return float32 ``rows`` with the ``norms`` (C, 1). A row of zeros stays unchanged."""
    return np.multiply(rows, (norms / compute_row_norms(rows)).astype(np.float32), dtype=np.float32)


def decode_rows(head: HeadSpec, tensors: Mapping[str, Array]) -> Array:
    """Return the weight as (C, D), times its magnitude if it has one. Unit rows keep their stored norms."""
    weight = np.moveaxis(tensors[head.weight], head.class_axis, 0)
    rows = np.ascontiguousarray(weight.reshape(weight.shape[:2]))
    if head.magnitude is None:
        return rows
    return normalize_rows(rows, tensors[head.magnitude].reshape(-1, 1).astype(np.float64)).astype(rows.dtype)


def encode_rows(head: HeadSpec, rows: Array) -> dict[str, Array]:
    """Return the weight and the magnitude that ``decode_rows`` turns into ``rows``, as matrices."""
    tensors = {}
    if head.magnitude is not None:
        is_zero = ~rows.any(axis=1, keepdims=True)  # The model would divide by such a row's norm.
        tensors[head.magnitude] = np.where(is_zero, 0, compute_row_norms(rows))
        rows = np.where(is_zero, np.ones_like(rows[:1]), rows)
    return tensors | {head.weight: np.ascontiguousarray(np.moveaxis(rows, 0, head.class_axis))}


def equalize_row_norms(rows: Array, axis: Array) -> Array:
    """Return unit rows that differ as the centred ``rows`` (C, D) do, or less if a row is longer than 1.

    Each row's component along the unit vector ``axis`` (D,), in which the features must be nearly 0, becomes
    the one that completes its norm.
    """
    rows = rows - _sum_columns(rows, axis).astype(np.float32) * axis
    squared_norms = _sum_columns(rows, rows)
    complements = np.sqrt(max(squared_norms.max(), 1) - squared_norms)
    return normalize_rows(rows + complements.astype(np.float32) * axis)
