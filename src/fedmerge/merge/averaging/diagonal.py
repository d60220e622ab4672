"""Averaging weighted by a diagonal Fisher, and the plain mean of tensors without importance."""

import math
from collections.abc import Callable
from functools import cached_property, partial
from typing import Any

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import FISHER_PREFIX
from fedmerge.merge.averaging.inputs import AlignedInputs, get_matrix_shape, round_to_tensor
from fedmerge.merge.graph import Arrays
from fedmerge.merge.importance import list_parameter_names, read_fisher_scale
from fedmerge.merge.kernels.averaging import (
    WeightedMatrix,
    WeightedMoments,
    create_permuted_matrix,
)
from fedmerge.merge.parallel import map_in_parallel

BLOCK_ELEMENT_COUNT = 1 << 18
"""Elements averaged at a time. Their accumulators take 8 MiB, whatever the size of the tensor."""

UNIT_SCALE = np.ones(1)


def average_tensor(
    inputs: AlignedInputs,
    name: str,
    read_member: Callable[[int, slice], WeightedMatrix],
    dtype: np.dtype[Any],
    rows: slice = slice(None),
    scored: Array | None = None,
) -> tuple[Array, float]:
    """Return ``rows`` of the matrix θ = Σ h_k w_k / Σ h_k in ``dtype``, and their Σ_k Σ h_k (θ - w_k)².

    The sum is that of the rounded θ, or of ``scored``, which has as many elements. ``read_member`` takes an
    input index and a block of rows.
    """
    row_count, column_count = get_matrix_shape(inputs.get_tensor_spec(name))
    first_row, stop_row, _ = rows.indices(row_count)
    merged, objective = np.empty((stop_row - first_row, column_count), dtype), 0.0
    scored_matrix = merged if scored is None else scored.reshape(merged.shape)
    block_row_count = max(1, BLOCK_ELEMENT_COUNT // max(column_count, 1))

    def average_block(start: int) -> float:
        stop = min(start + block_row_count, stop_row)
        moments, block = (
            WeightedMoments(stop - start, column_count),
            slice(start - first_row, stop - first_row),
        )
        for batch in inputs.iterate_batches():
            moments.add_batch([read_member(index, slice(start, stop)) for index in batch])
        merged[block] = moments.compute_mean()
        return moments.compute_objective(scored_matrix[block])

    starts = range(first_row, stop_row if column_count else 0, block_row_count)
    for term in map_in_parallel(average_block, starts, BLOCK_ELEMENT_COUNT):
        objective += term
    return merged, objective


def read_fisher_scales(inputs: AlignedInputs, layer: LayerSpec) -> Array:
    """Return the factors (K,) that normalise the inputs' Fishers."""
    sources = (inputs.get_importance_source(index, layer.name) for index in inputs.indices)
    return np.array([read_fisher_scale(inputs.context, inputs.plan, source, layer) for source in sources])


class DiagonalLayer:
    """The term Σ n_k Σ H_k (θ - w_k)² of J, with H_k = F̂_k + ``damping``. The plain mean minimises it."""

    def __init__(
        self, inputs: AlignedInputs, layer: LayerSpec, damping: float, fisher_scales: Array | None = None
    ) -> None:
        self._inputs, self._layer, self._damping = inputs, layer, damping
        self._scales = read_fisher_scales(inputs, layer) if fisher_scales is None else fisher_scales

    def read_member(self, name: str, index: int, rows: slice) -> WeightedMatrix:
        inputs, scale, damping = self._inputs, self._scales[index], self._damping
        values, share = inputs.read_matrix(index, name, rows), inputs.shares[index]
        row_weights = inputs.read_row_weights(index, name, rows)
        if row_weights is not None:
            unscaled = inputs.read_aligned_rows(index, name, rows, FISHER_PREFIX).astype(np.float64)
            weights = create_permuted_matrix((scale * unscaled + damping) * row_weights)
            return WeightedMatrix(values, UNIT_SCALE, weights, np.array([share]), 0.0)
        source = inputs.get_importance_source(index, self._layer.name)
        fisher = inputs.read_matrix(source, name, rows, FISHER_PREFIX)
        return WeightedMatrix(values, UNIT_SCALE, fisher, np.array([share * scale]), share * damping)

    def _average_tensor(self, name: str, scored: Array | None = None) -> tuple[Array, float]:
        tensor, read_member = self._inputs.get_tensor_spec(name), partial(self.read_member, name)
        mean, value = average_tensor(
            self._inputs, name, read_member, NUMPY_DTYPES[tensor.dtype], scored=scored
        )
        return mean.reshape(tensor.shape), value

    @cached_property
    def _scored_means(self) -> dict[str, tuple[Array, float]]:
        return {n: self._average_tensor(n) for n in list_parameter_names(self._inputs.plan, self._layer)}

    def evaluate(self, tensors: Arrays) -> float:
        """A tensor that equals the mean needs no second pass over the inputs."""
        return math.fsum(
            value if np.array_equal(tensors[name], mean) else self._average_tensor(name, tensors[name])[1]
            for name, (mean, value) in self._scored_means.items()
        )

    def compute_mean(self) -> Arrays:
        return {name: mean for name, (mean, _) in self._scored_means.items()}

    compute_solution = compute_mean

    def compute_spread(self) -> float:
        return math.fsum(value for _, value in self._scored_means.values())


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
