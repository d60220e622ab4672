"""A layer, its bias and the BatchNorm that alone reads it, as one matrix [W', b'], and the way back."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.batch_norm import get_statistic_names, hide_predicted_mean
from fedmerge.merge.averaging.degenerate_rows import find_degenerate_rows
from fedmerge.merge.averaging.diagonal import average_tensor, compute_weighted_mean
from fedmerge.merge.averaging.inputs import AlignedInputs, get_matrix_shape, round_to_tensor
from fedmerge.merge.graph import BASE_INDEX, Arrays
from fedmerge.merge.kernels.averaging import WeightedMatrix, create_permuted_matrix
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import (
    dot_rows,
    multiply_vector,
    sum_floats,
    sum_rows,
    sum_weighted_squares,
)
from fedmerge.merge.parallel import list_streaming_blocks, map_in_parallel, map_row_blocks

_MAX_SHIFT = 16.0


def divide_or_default(numerator: Array, denominator: Array, default: Array | float) -> Array:
    """Return numerator / denominator, or ``default`` where the denominator is 0."""
    is_defined = denominator != 0
    return np.where(is_defined, numerator / np.where(is_defined, denominator, 1), default)


class MemberProjection(NamedTuple):
    """For a member's folded matrix W: float32 W Vᵀ and U W, and the float64 row sums of W² ⊙ a."""

    right: Array
    left: Array
    squares: Array


class FoldedLayer:
    """With s = γ / √(var + ε), [W', b'] = [s W, β + s (b - μ)]. Without a BatchNorm it is [W, b].

    Matrices are float32 (O, D + 1), or (O, D) if there is neither a bias nor a BatchNorm.
    """

    def __init__(self, inputs: AlignedInputs, layer: LayerSpec, batch_norm: LayerSpec | None) -> None:
        assert layer.weight is not None
        self.inputs, self._batch_norm = inputs, batch_norm
        self._weight_name, self._bias_name = layer.weight, layer.bias
        self.row_count, self.input_count = get_matrix_shape(inputs.get_tensor_spec(layer.weight))
        self.has_bias = layer.bias is not None or batch_norm is not None
        names = (*layer.tensor_names, *(batch_norm.tensor_names if batch_norm else ()))
        self.frozen_names = {name for name in names if inputs.is_frozen(name)}
        self._vectors = {
            name: inputs.stack_vectors(name, self.row_count) for name in names if name != layer.weight
        }
        shape = (len(inputs.shares), self.row_count)
        self._scales, self._biases = (
            np.broadcast_to(v, shape).copy() for v in self._fold_vectors(self._vectors)
        )
        self._squared_row_norms = self._compute_squared_row_norms()
        self.fixed_rows, self.fixed_biases = (
            inputs.withheld_rows.get(name or "", np.zeros(self.row_count, bool))
            for name in (layer.weight, None if batch_norm else layer.bias)
        )

    def _is_free(self, name: str | None) -> bool:
        return name is not None and name not in self.frozen_names

    @property
    def has_free_weight(self) -> bool:
        return self._is_free(self._weight_name)

    @property
    def has_free_bias(self) -> bool:
        """Whether ``unfold`` can realise any b'."""
        shifts = (self._batch_norm.bias, self._batch_norm.running_mean) if self._batch_norm else ()
        return any(self._is_free(name) for name in (self._bias_name, *shifts))

    def clear_fixed_elements(self, offset: Array) -> None:
        """Set ``offset`` to 0 in the withheld rows and in a bias that is frozen."""
        offset[self.fixed_rows, : self.input_count] = 0
        offset[self.fixed_biases | (not self.has_free_bias), self.input_count :] = 0

    def _get_vector(self, vectors: Arrays, name: str | None, default: float = 0.0) -> Array:
        return np.full(self.row_count, default) if name is None else vectors[name]

    def _fold_vectors(self, vectors: Arrays) -> tuple[Array, Array]:
        """Return s and b' from float64 tensors by name, which may have a leading axis of members."""
        get_vector: Callable[..., Array] = partial(self._get_vector, vectors)
        bias, norm = get_vector(self._bias_name), self._batch_norm
        if norm is None:
            return np.ones(self.row_count), bias
        deviation = np.sqrt(get_vector(norm.running_var) + norm.epsilon)
        scale = divide_or_default(get_vector(norm.weight, 1.0), deviation, 0.0)
        return scale, get_vector(norm.bias) + scale * (bias - get_vector(norm.running_mean))

    def _assemble(self, weight: Array, scale: Array | None, bias: Array) -> Array:
        matrix = np.empty((self.row_count, self.input_count + self.has_bias), np.float32)
        weight = weight.reshape(self.row_count, self.input_count)

        def assemble_rows(rows: slice) -> None:
            matrix[rows, : self.input_count] = (
                weight[rows] if scale is None else weight[rows] * scale[rows, None]
            )
            matrix[rows, self.input_count :] = bias[rows, None]

        map_row_blocks(assemble_rows, matrix.shape)
        return matrix

    def project_member(
        self, index: int, output_basis: Array, input_basis: Array, input_diagonal: Array
    ) -> MemberProjection:
        """Return the products of one input's [W', b'] with its factors. The matrix itself is never formed."""
        scale, bias = self._scales[index].astype(np.float32), self._biases[index].astype(np.float32)
        transposed_basis = input_basis[:, : self.input_count].T.copy()
        right, squares = np.empty((self.row_count, len(input_basis)), np.float32), np.empty(self.row_count)
        left = np.zeros((len(output_basis), self.input_count), np.float32)
        for rows, weight in self._iterate_weight_blocks(index):
            right[rows] = multiply_matrices(weight, transposed_basis) * scale[rows, None]
            multiply_matrices(output_basis[:, rows] * scale[rows], weight, add_to=left)
            squares[rows] = sum_weighted_squares(weight, input_diagonal[: self.input_count])
        if self.has_bias:
            right += bias[:, None] * input_basis[:, -1]
            left = np.column_stack([left, multiply_vector(output_basis, bias).astype(np.float32)])
        return MemberProjection(right, left, np.square(self._scales[index]) * squares)

    def _iterate_weight_blocks(self, index: int) -> Iterator[tuple[slice, Array]]:
        for rows in list_streaming_blocks(self.row_count, self.input_count):
            yield rows, self.inputs.read_float32_matrix(index, self._weight_name, rows)

    def fold_tensors(self, tensors: Arrays) -> Array:
        scale, bias = self._fold_vectors({name: tensors[name].astype(np.float64) for name in self._vectors})
        return self._assemble(tensors[self._weight_name], scale if self._batch_norm else None, bias)

    def average(self, row_weights: Array, column_weights: Array) -> tuple[Array, float]:
        """Return the mean of the inputs' [W', b'] with the weights row_weights[k] ⊗ column_weights[k].

        The second result is the weighted sum of the squared differences from it.
        """

        columns = [create_permuted_matrix(weights[None, : self.input_count]) for weights in column_weights]

        def read_member(index: int, rows: slice) -> WeightedMatrix:
            values = self.inputs.read_matrix(index, self._weight_name, rows)
            return WeightedMatrix(
                values, self._scales[index, rows], columns[index], row_weights[index, rows], 0.0
            )

        weight, objective = average_tensor(self.inputs, self._weight_name, read_member, np.dtype(np.float32))
        bias_weights = row_weights * column_weights[:, -1:]
        offsets = self._biases - self._biases[0]
        bias = (self._biases[0] + sum_rows(bias_weights * offsets) / sum_rows(bias_weights)).astype(
            np.float32
        )
        objective += sum_floats(bias_weights * np.square(self._biases - bias))
        return self._assemble(weight, None, bias), objective

    def unfold(self, matrix: Array, input_mean: Array) -> Arrays:
        """Return published tensors that fold to ``matrix``. Frozen tensors keep their bits."""
        weight, bias = matrix[:, : self.input_count], matrix[:, -1].astype(np.float64)
        values = {self._weight_name: weight}
        if self._batch_norm:
            values = self._unfold_batch_norm(self._batch_norm, weight, bias, input_mean)
        elif self._bias_name:
            values[self._bias_name] = bias
        tensors = {name: round_to_tensor(v, self.inputs.get_tensor_spec(name)) for name, v in values.items()}
        return tensors | {name: np.array(self.inputs.read_aligned(0, name)) for name in self.frozen_names}

    def _read_base_rows(self, rows: slice) -> Array:
        return self.inputs.read_stored_rows(BASE_INDEX, self._weight_name, rows).astype(np.float32)

    def compute_norm_ratio(self) -> float:
        """Return Σ n_k ‖W_k‖² / ‖W_base‖² for the unfolded weights, limited to the range from 1 to K."""
        blocks = map(self._read_base_rows, list_streaming_blocks(self.row_count, self.input_count))
        base_norm = sum_floats(np.concatenate([dot_rows(block, block) for block in blocks]))
        norm, limit = sum_floats(self.inputs.average(self._squared_row_norms)), len(self.inputs.shares)
        return max(norm / base_norm, 1.0) if norm < limit * base_norm else float(limit)

    def subtract_base_weight(self, matrix: Array, input_mean: Array) -> Array:
        """Return [W' - s W_base, 0], with the s of the tensors that ``unfold`` gives for ``matrix``."""
        scale = np.ones(self.row_count)
        if self._batch_norm:
            tensors = self.unfold(matrix, input_mean)
            scale, _ = self._fold_vectors({name: tensors[name].astype(np.float64) for name in self._vectors})
        change, columns = np.zeros_like(matrix), slice(self.input_count)

        def subtract_rows(rows: slice) -> None:
            change[rows, columns] = matrix[rows, columns] - scale[rows, None] * self._read_base_rows(rows)

        map_row_blocks(subtract_rows, matrix.shape)
        return change

    def _compute_squared_row_norms(self) -> Array:
        """Return the float64 squared norms (K, O) of the rows of the unfolded weights."""

        def compute_norms(index: int) -> Array:
            norms = np.empty(self.row_count)
            for rows, weight in self._iterate_weight_blocks(index):
                norms[rows] = dot_rows(weight, weight)
            return norms

        return np.array(
            map_in_parallel(compute_norms, self.inputs.indices, self.row_count * self.input_count)
        )

    def find_degenerate_rows(self, squared_norms: Array) -> Array:
        """Return a mask (O,), from the squared row norms of a merged W', without its bias."""
        return find_degenerate_rows(squared_norms, np.square(self._scales) * self._squared_row_norms)

    def compute_weight_norms(self, matrix: Array) -> Array:
        """Return the squared row norms (O,) of the W' in the folded ``matrix``."""
        return sum_weighted_squares(
            matrix, (np.arange(matrix.shape[1]) < self.input_count).astype(np.float64)
        )

    def _unfold_batch_norm(
        self, norm: LayerSpec, folded: Array, folded_bias: Array, input_mean: Array
    ) -> Arrays:
        """Per row: |γ| = mean |γ_k|, s = sign(mean γ) ‖W'‖ / mean ‖W_k‖, W = W' / s and μ = W m + b.

        var and β then follow from the definition of the fold. The next round trains with batch statistics, in
        which γ alone sets the scale, so γ must not absorb the error of a predicted variance. Where a tensor
        is frozen or absent, the next free one takes its role: W for var, and μ and then b for β.
        A degenerate row keeps the inputs' mean W and var, and takes only its output mean from the solution.
        """
        mean_name, variance_name = get_statistic_names(norm)
        values = {name: self.inputs.average(stacked) for name, stacked in self._vectors.items()}
        if norm.weight:
            magnitudes = self.inputs.average(np.abs(self._vectors[norm.weight]))
            values[norm.weight] = np.where(values[norm.weight] < 0, -magnitudes, magnitudes)
        squared_norms = dot_rows(folded, folded)
        is_degenerate = self.find_degenerate_rows(squared_norms)
        if self._is_free(variance_name):
            mean_norms = self.inputs.average(np.sqrt(self._squared_row_norms))
            gains = self._get_vector(values, norm.weight, 1.0)
            deviations = divide_or_default(gains * mean_norms, np.sqrt(squared_norms), 0.0)
            variances = np.square(deviations) - norm.epsilon
            values[variance_name] = np.where(
                (variances > 0) & ~is_degenerate, variances, values[variance_name]
            )
        for name in filter(None, (norm.weight, variance_name)):  # W and β compensate for their rounding.
            values[name] = round_to_tensor(values[name], self.inputs.get_tensor_spec(name)).astype(np.float64)
        scale = self._fold_vectors(values)[0]
        weight = divide_or_default(folded, scale[:, None], 0.0)
        if (is_averaged := is_degenerate | (scale == 0)).any():
            weight[is_averaged] = compute_weighted_mean(self.inputs, self._weight_name)[is_averaged]
        output_mean = multiply_vector(weight, input_mean[: self.input_count])
        if is_degenerate.any():
            solved_mean = multiply_vector(folded[is_degenerate], input_mean[: self.input_count])
            folded_bias[is_degenerate] += solved_mean - (scale * output_mean)[is_degenerate]
        if self._is_free(mean_name):
            mean = output_mean + self._get_vector(values, self._bias_name)
            values[mean_name] = hide_predicted_mean(self.inputs, mean, values[variance_name])
        error = folded_bias - self._fold_vectors(values)[1]
        if norm.bias and self._is_free(norm.bias):
            values[norm.bias] += error
        elif self._is_free(mean_name):
            values[mean_name] -= self._unfold_shift(error, scale, values[variance_name] + norm.epsilon)
        elif self._bias_name:
            values[self._bias_name] += self._unfold_shift(error, scale, values[variance_name] + norm.epsilon)
        return values | {self._weight_name: weight}

    def _unfold_shift(self, folded_shift: Array, scale: Array, variance: Array) -> Array:
        """Return ``folded_shift`` / s, or 0 where a dead γ makes that exceed ``_MAX_SHIFT`` deviations."""
        shift = divide_or_default(folded_shift, scale, 0.0)
        return np.where(np.abs(shift) > _MAX_SHIFT * np.sqrt(variance), 0.0, shift)
