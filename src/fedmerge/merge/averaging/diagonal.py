"""Averaging weighted by a diagonal Fisher, and the plain mean of tensors without importance."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.entries import FLOAT_DTYPES
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import FISHER_PREFIX
from fedmerge.merge.averaging.inputs import AlignedInputs, get_matrix_shape, round_to_tensor
from fedmerge.merge.averaging.rebasing import list_rebased_inputs
from fedmerge.merge.catalog import is_class_tensor, read_row_weights
from fedmerge.merge.graph import Arrays
from fedmerge.merge.importance import list_parameter_names, read_fisher_scale
from fedmerge.merge.kernels.averaging import (
    PermutedMatrix,
    WeightedMatrix,
    WeightedMoments,
    create_permuted_matrix,
)
from fedmerge.merge.parallel import map_in_parallel
from fedmerge.merge.permutation import permute_tensor

BLOCK_ELEMENT_COUNT = 1 << 18
"""Elements averaged at a time. Their accumulators take 8 MiB, whatever the size of the tensor."""

COPIED_BATCH_SIZE = 4
"""Members read at a time if reading copies the tensor. The batch size does not affect the result."""

UNIT_SCALE = np.ones(1)


def average_tensor(
    inputs: AlignedInputs, name: str, read_member: Callable[[int], WeightedMatrix], dtype: np.dtype[Any]
) -> tuple[Array, float]:
    """Return the matrix θ = Σ h_k w_k / Σ h_k in ``dtype``, and Σ_k Σ h_k (θ - w_k)² for that rounded θ."""
    row_count, column_count = get_matrix_shape(inputs.get_tensor_spec(name))
    merged, objective = np.empty((row_count, column_count), dtype), 0.0
    block_row_count = max(1, BLOCK_ELEMENT_COUNT // max(column_count, 1))

    def create_moments(start: int) -> WeightedMoments:
        return WeightedMoments(start, min(block_row_count, row_count - start), column_count)

    def average_block(start: int) -> float:
        block, moments = merged[start : start + block_row_count], accumulated.pop(start, None)
        if moments is None:
            moments = create_moments(start)
            for batch in inputs.iterate_batches():
                moments.add_batch([read_member(index) for index in batch])
        block[:] = moments.compute_mean()
        return moments.compute_objective(block)

    starts = range(0, row_count if column_count else 0, block_row_count)
    accumulated: dict[int, WeightedMoments] = {}
    if is_class_tensor(inputs.plan, name) or list_rebased_inputs(inputs.plan, inputs.parameters):
        # Each read copies the whole tensor, so all blocks share it.
        accumulated = {start: create_moments(start) for start in starts}
        for first in inputs.indices[::COPIED_BATCH_SIZE]:
            indices = inputs.indices[first : first + COPIED_BATCH_SIZE]
            members = map_in_parallel(read_member, indices, merged.size)
            add_batch = partial(WeightedMoments.add_batch, members=members)
            map_in_parallel(add_batch, [*accumulated.values()], BLOCK_ELEMENT_COUNT)
    for term in map_in_parallel(average_block, starts, BLOCK_ELEMENT_COUNT):
        objective += term
    return merged, objective


def merge_diagonal_layer(inputs: AlignedInputs, layer: LayerSpec, damping: float) -> tuple[Arrays, float]:
    """Return θ = Σ n_k H_k w_k / Σ n_k H_k in the spec's dtypes, and J = Σ n_k Σ H_k (θ - w_k)².

    H_k = F̂_k + damping. J is that of the rounded θ.
    """
    scales = [read_fisher_scale(inputs.context, inputs.plan, index, layer) for index in inputs.indices]

    def read_member(name: str, index: int) -> WeightedMatrix:
        values, fisher = inputs.read_matrix(index, name), inputs.read_matrix(index, name, FISHER_PREFIX)
        share = inputs.shares[index]
        if (row_weights := read_row_weights(inputs.context, inputs.plan, index, name)) is not None:
            weights = _compute_masked_weights(inputs, index, name, scales[index], damping, row_weights)
            return WeightedMatrix(values, UNIT_SCALE, weights, np.array([share]), 0.0)
        return WeightedMatrix(values, UNIT_SCALE, fisher, np.array([share * scales[index]]), share * damping)

    tensors, objective = {}, 0.0
    for name in list_parameter_names(inputs.plan, layer):
        tensor = inputs.get_tensor_spec(name)
        merged, term = average_tensor(inputs, name, partial(read_member, name), NUMPY_DTYPES[tensor.dtype])
        tensors[name] = merged.reshape(tensor.shape)
        objective += term
    return tensors, objective


def _compute_masked_weights(
    inputs: AlignedInputs, index: int, name: str, scale: float, damping: float, row_weights: Array
) -> PermutedMatrix:
    """Return row_weights[c] · (scale · F[c] + damping), aligned, for a tensor with one row per class."""
    tensor = inputs.get_tensor_spec(name)
    fisher = permute_tensor(
        inputs.context.read_tensor(index, FISHER_PREFIX + name), tensor, inputs.permutations[index]
    )
    weights = (scale * fisher.reshape(len(fisher), -1).astype(np.float64) + damping) * row_weights[:, None]
    return create_permuted_matrix(weights.reshape(get_matrix_shape(tensor)), None, None)


def compute_weighted_mean(inputs: AlignedInputs, name: str) -> Array:
    """Return Σ n_k w_k of a floating-point tensor, as a float64 matrix."""

    def read_member(index: int) -> WeightedMatrix:
        values = inputs.read_matrix(index, name)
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
