"""The merge of one layer with Kronecker importance, including the corrections and their terms of J."""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.graph import Arrays
from fedmerge.merge.kernels.float_gemm import DEPTH_BLOCK
from fedmerge.merge.kernels.floats import dot_rows
from fedmerge.merge.parallel import map_in_parallel
from fedmerge.merge.released.averaging.activation_scale import ActivationTarget
from fedmerge.merge.released.averaging.batch_norm import pool_statistics
from fedmerge.merge.released.averaging.diagonal import merge_buffer
from fedmerge.merge.released.averaging.factors import (
    Factor,
    InverseFactor,
    list_rank_slices,
    pool_moments,
    read_factors,
)
from fedmerge.merge.released.averaging.folding import FoldedLayer
from fedmerge.merge.released.averaging.inputs import AlignedInputs
from fedmerge.merge.released.averaging.parameters import AveragingParameters
from fedmerge.merge.released.averaging.solver import KroneckerObjective
from fedmerge.merge.released.catalog import read_row_weights
from fedmerge.merge.released.importance import compute_inverse_mean

Correction = tuple[Array, Callable[[Array], float]]
"""The corrected folded matrix, and the whole J of the layer as a function of a folded matrix."""


def merge_layer_vectors(inputs: AlignedInputs, layer: LayerSpec, batch_norm: LayerSpec | None) -> Arrays:
    """Return the tensors of a layer whose weight is the same in all inputs.

    The solution's rows would not be multiples of the frozen ones, so the vectors take their means.
    """
    tensors = pool_statistics(inputs, batch_norm) if batch_norm else {}
    tensors[str(layer.weight)] = np.array(inputs.read_aligned(0, str(layer.weight)))
    names = (*layer.tensor_names, *(batch_norm.tensor_names if batch_norm else ()))
    return tensors | {name: merge_buffer(inputs, name) for name in names if name not in tensors}


class KroneckerLayer:
    """One layer of all inputs, with the BatchNorm that alone reads it, and the importance term of its J."""

    _objective_type = KroneckerObjective
    _folded_type = FoldedLayer

    def __init__(self, inputs: AlignedInputs, layer: LayerSpec, batch_norm: LayerSpec | None) -> None:
        self._layer, self._batch_norm, self._parameters = layer, batch_norm, inputs.parameters
        self._folded = folded = self._folded_type(inputs, layer, batch_norm)
        self._moments, gradients = zip(
            *(read_factors(inputs, i, layer, folded.has_bias) for i in inputs.indices), strict=True
        )
        second_moments = [member.second_moment for member in self._moments]
        traces = [moment.compute_trace() for moment in second_moments]
        self._inputs = folded.inputs = inputs = self._adjust_shares(inputs, traces)
        self._parameters = self._adapt_parameters()
        self._pooled = pool_moments(inputs, self._moments)
        self._output_means, self._output_variances = np.empty((2, len(gradients), folded.row_count))

        self._input_scales = [compute_inverse_mean(trace, self._pooled.mean.size) for trace in traces]
        normalized_inputs = list(map(Factor.scale, second_moments, self._input_scales))
        self._mean_input = Factor.average(normalized_inputs, inputs.shares)
        input_factors = [factor.add_damping(self._parameters.input_damping) for factor in normalized_inputs]
        self._mean_output, output_factors = self._weight_output_factors(gradients)
        for index, factor in enumerate(output_factors):
            if (weights := read_row_weights(inputs.context, inputs.plan, index, layer.weight)) is not None:
                output_factors[index] = Factor(factor.basis, factor.diagonal * weights)
        self._output_factors = output_factors
        center, elementwise_value = folded.average(
            np.array([factor.diagonal for factor in output_factors]),
            np.array([factor.diagonal for factor in input_factors]),
        )
        # Below one block in each dimension, packing the operands costs as much as int16 products save.
        is_quantized = (
            self._parameters.quantize_products
            and min(*center.shape, len(self._mean_output.basis)) >= DEPTH_BLOCK
        )
        self._objective = self._objective_type(
            output_factors,
            input_factors,
            self._mean_output.basis,
            center,
            elementwise_value,
            partial(self._project_member, output_factors),
            is_quantized,
        )

    def _weight_output_factors(self, gradients: Sequence[Factor]) -> tuple[Factor, list[Factor]]:
        """Return the mean of the normalised factors, and its damped terms, which share its basis."""
        shares, damping = self._inputs.shares, self._parameters.output_damping
        normalized = map_in_parallel(Factor.normalize, gradients, gradients[0].basis.size)
        mean = Factor.average(normalized, shares)
        terms = zip(list_rank_slices(normalized), normalized, shares, strict=True)
        return mean, [Factor(mean.basis[rows], (f.diagonal + damping) * share) for rows, f, share in terms]

    def _project_member(self, output_factors: list[Factor], index: int) -> tuple[Array, Array]:
        """Return W_k V_kᵀ and U_k W_k, and record the member's output statistics from the same products."""
        member = self._moments[index]
        right, left, squares = self._folded.project_member(
            index, output_factors[index].basis, member.second_moment.basis, member.covariance.diagonal
        )
        # The last row of a second moment's basis is the mean.
        self._output_means[index] = right[:, -1]
        self._output_variances[index] = dot_rows(right[:, :-1], right[:, :-1]) + squares
        return (right * np.sqrt(self._input_scales[index])).astype(np.float32), left

    def merge(self) -> tuple[Arrays, float]:
        """Return the published tensors and their term of J.

        The plain solution competes with the corrected one, on the whole J and as published, so the result is
        never worse than the plain importance-weighted merge under the same permutations.
        """
        if not self._folded.has_free_weight:
            return self._merge_around_frozen_weight()
        plain, plain_value = self._objective.minimize(
            InverseFactor(self._sum_output_factors()),
            InverseFactor(self._mean_input.add_damping(self._parameters.input_damping)),
            *self._parameters.get_solver_limits(self._folded.row_count * self._folded.input_count),
            self._folded.free_column_count,
        )
        if self._layer.name == self._inputs.plan.spec.classifier:
            corrected, evaluate = self._correct_classifier(plain)
        else:
            corrected, evaluate = self._correct_hidden_layer(plain, plain_value)
        matrices = [plain] if corrected is plain else [plain, corrected]
        unfold = partial(self._folded.unfold, input_mean=self._pooled.mean)
        # Unfolding the better candidate again is cheap, and saves the memory of both candidates' tensors.
        values = [evaluate(self._folded.fold_tensors(unfold(matrix))) for matrix in matrices]
        index = min(range(len(values)), key=values.__getitem__)
        return unfold(matrices[index]), values[index]

    def _sum_output_factors(self) -> Factor:
        return self._mean_output.add_damping(self._parameters.output_damping)

    def _merge_around_frozen_weight(self) -> tuple[Arrays, float]:
        tensors = merge_layer_vectors(self._inputs, self._layer, self._batch_norm)
        return tensors, self._objective.evaluate(self._folded.fold_tensors(tensors))

    def _adjust_shares(self, inputs: AlignedInputs, input_traces: Sequence[float]) -> AlignedInputs:
        """Return ``inputs`` with the shares for this layer, given the trace of each input's second moment."""
        return inputs

    def _adapt_parameters(self) -> AveragingParameters:
        return self._parameters

    def _correct_classifier(self, plain: Array) -> Correction:
        return plain, self._objective.evaluate

    def _correct_hidden_layer(self, plain: Array, plain_value: float) -> Correction:
        return self._scale_activations(plain, self._objective.evaluate)

    def _scale_activations(self, solution: Array, evaluate: Callable[[Array], float]) -> Correction:
        """J gains the activation penalty."""
        if not self._parameters.activation_scale:
            return solution, evaluate
        mean = self._inputs.average(self._output_means)
        variance = self._inputs.average(self._output_variances + np.square(self._output_means - mean))
        target = ActivationTarget(mean, np.sqrt(variance), self._pooled)
        return (
            target.match(solution, self._folded),
            lambda matrix: (
                evaluate(matrix) + target.compute_penalty(matrix, self._parameters.activation_penalty)
            ),
        )
