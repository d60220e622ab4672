"""Averaging weighted by a diagonal Fisher, and the plain mean of tensors without importance."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.entries import FLOAT_DTYPES
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import FISHER_PREFIX
from fedmerge.merge.graph import Arrays
from fedmerge.merge.kernels.averaging import (
    WeightedMatrix,
    WeightedMoments,
    create_permuted_matrix,
)
from fedmerge.merge.parallel import map_in_parallel
from fedmerge.merge.released.averaging.inputs import AlignedInputs, get_matrix_shape, round_to_tensor
from fedmerge.merge.released.importance import list_parameter_names, read_fisher_scale

BLOCK_ELEMENT_COUNT = 1 << 18
"""Elements averaged at a time. Their accumulators take 8 MiB, whatever the size of the tensor."""

UNIT_SCALE = np.ones(1)


def average_tensor(
    inputs: AlignedInputs,
    name: str,
    read_member: Callable[[int, slice], WeightedMatrix],
    dtype: np.dtype[Any],
) -> tuple[Array, float]:
    """Return the matrix θ = Σ h_k w_k / Σ h_k in ``dtype``, and Σ_k Σ h_k (θ - w_k)² for that rounded θ.

    ``read_member`` takes an input index and a block of rows.
    """
    row_count, column_count = get_matrix_shape(inputs.get_tensor_spec(name))
    merged, objective = np.empty((row_count, column_count), dtype), 0.0
    block_row_count = max(1, BLOCK_ELEMENT_COUNT // max(column_count, 1))

    def average_block(start: int) -> float:
        rows = slice(start, min(start + block_row_count, row_count))
        block = merged[rows]
        moments = WeightedMoments(*block.shape)
        for batch in inputs.iterate_batches():
            moments.add_batch([read_member(index, rows) for index in batch])
        block[:] = moments.compute_mean()
        return moments.compute_objective(block)

    starts = range(0, row_count if column_count else 0, block_row_count)
    for term in map_in_parallel(average_block, starts, BLOCK_ELEMENT_COUNT):
        objective += term
    return merged, objective


def merge_diagonal_layer(inputs: AlignedInputs, layer: LayerSpec, damping: float) -> tuple[Arrays, float]:
    """Return θ = Σ n_k H_k w_k / Σ n_k H_k in the spec's dtypes, and J = Σ n_k Σ H_k (θ - w_k)².

    H_k = F̂_k + damping. J is that of the rounded θ.
    """
    sources = [inputs.get_importance_source(index, layer.name) for index in inputs.indices]
    scales = [read_fisher_scale(inputs.context, inputs.plan, source, layer) for source in sources]

    def read_member(name: str, index: int, rows: slice) -> WeightedMatrix:
        values, share = inputs.read_matrix(index, name, rows), inputs.shares[index]
        row_weights = inputs.read_row_weights(index, name, rows)
        if row_weights is not None:
            unscaled = inputs.read_aligned_rows(index, name, rows, FISHER_PREFIX).astype(np.float64)
            weights = create_permuted_matrix((scales[index] * unscaled + damping) * row_weights)
            return WeightedMatrix(values, UNIT_SCALE, weights, np.array([share]), 0.0)
        fisher = inputs.read_matrix(sources[index], name, rows, FISHER_PREFIX)
        return WeightedMatrix(values, UNIT_SCALE, fisher, np.array([share * scales[index]]), share * damping)

    tensors, objective = {}, 0.0
    for name in list_parameter_names(inputs.plan, layer):
        tensor = inputs.get_tensor_spec(name)
        merged, term = average_tensor(inputs, name, partial(read_member, name), NUMPY_DTYPES[tensor.dtype])
        tensors[name] = merged.reshape(tensor.shape)
        objective += term
    return tensors, objective


def compute_weighted_mean(inputs: AlignedInputs, name: str) -> Array:
    """Return Σ n_k w_k of a floating-point tensor, as a float64 matrix."""

    def read_member(index: int, rows: slice) -> WeightedMatrix:
        values = inputs.read_matrix(index, name, rows)
        return WeightedMatrix(values, UNIT_SCALE, values, np.zeros(1), inputs.shares[index])

    return average_tensor(inputs, name, read_member, np.dtype(np.float64))[0]


def average_finite_values(inputs: AlignedInputs, name: str) -> Array:
    """Return Σ n_k w_k / Σ n_k over the finite w_k of each element, or the first input's value if none is.

    So a mask keeps the infinities on which all members agree, and no single member can add one.
    """
    tensor = inputs.get_tensor_spec(name)
    weighted_sum, share_sum = np.zeros(tensor.shape), np.zeros(tensor.shape)
    for index, share in enumerate(inputs.shares):
        values = inputs.read_aligned(index, name).astype(np.float64)
        weighted_sum += share * np.where(np.isfinite(values), values, 0)
        share_sum += share * np.isfinite(values)
    mean = round_to_tensor(weighted_sum / np.where(share_sum > 0, share_sum, 1), tensor)
    return np.where(share_sum > 0, mean, inputs.read_aligned(0, name))


def merge_buffer(inputs: AlignedInputs, name: str) -> Array:
    """Return the sample-weighted mean of a tensor without importance; integers and booleans are rounded."""
    tensor = inputs.get_tensor_spec(name)
    if inputs.is_frozen(name):
        return np.array(inputs.read_aligned(0, name))
    if tensor.dtype in FLOAT_DTYPES:
        if any(np.isinf(inputs.read_aligned(index, name)).any() for index in inputs.indices):
            return average_finite_values(inputs, name)
        return round_to_tensor(compute_weighted_mean(inputs, name), tensor)
    lowest = highest = inputs.read_aligned(0, name)
    mean = np.zeros(tensor.shape)
    for index, share in enumerate(inputs.shares):
        values = inputs.read_aligned(index, name)
        lowest, highest = np.minimum(lowest, values), np.maximum(highest, values)
        mean += share * values
    # Float64 cannot hold every int64, so the limits are applied again to the integers.
    rounded = np.clip(np.rint(mean), -(2.0**63), np.nextafter(2.0**63, 0)).astype(lowest.dtype)
    return np.asarray(np.minimum(np.maximum(rounded, lowest), highest))
