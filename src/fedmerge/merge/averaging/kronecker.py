"""The term of J of one layer with Kronecker importance, for W = [weight, bias] with its BatchNorm folded in:

    Σ n_k (‖W - W_k‖²_k + β ‖W - B‖²_k) + the activation penalty

with ‖X‖²_k = tr(G_k X A_k Xᵀ). B has the base's weight, and β is 0 unless the inputs' changes are mostly
noise. The term holds no result of the solver. The solution is not its minimum: the *trust* ρ shortens the
solver's offset from the plain mean, and the extrapolation uses the margin that remains below that mean.
"""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.activation_scale import ActivationTarget
from fedmerge.merge.averaging.extrapolation import (
    compute_admissible_fraction,
    compute_extrapolation,
    estimate_noise_share,
)
from fedmerge.merge.averaging.factors import Factor, InverseFactor
from fedmerge.merge.averaging.folding import FoldedLayer
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.layer_factors import LayerFactors
from fedmerge.merge.averaging.solver import KroneckerObjective, subtract_matrices
from fedmerge.merge.graph import BASE_INDEX, Arrays
from fedmerge.merge.kernels.floats import dot_rows, sum_rows


class KroneckerLayer:
    """One layer of all inputs, with the BatchNorm that alone reads it."""

    def __init__(self, inputs: AlignedInputs, layer: LayerSpec, batch_norm: LayerSpec | None) -> None:
        self._inputs, self._layer, self._batch_norm = inputs, layer, batch_norm
        self._folded = folded = FoldedLayer(inputs, layer, batch_norm)
        is_hidden = folded.has_free_weight and layer.name != inputs.plan.spec.classifier
        has_shared_base = is_hidden and inputs.plan.has_base
        is_first = layer.name == next(
            item.name for item in inputs.plan.spec.layers if item.supports_kronecker
        )
        # λ: members far from the base have different features, so their factors are not comparable, and the
        # merge approaches the plain mean. The first layer reads the data. See journal/design/solver-step.md.
        norm_ratio = folded.compute_norm_ratio() if has_shared_base and not is_first else 1.0
        damping_factor = norm_ratio * norm_ratio
        self._parameters = parameters = inputs.parameters.adapt_to_shared_base(damping_factor)
        self._factors = factors = LayerFactors(inputs, layer, folded.has_bias, parameters)

        self._mean, elementwise_value = folded.average(factors.row_weights, factors.column_weights)
        self._is_large = min(self._mean.shape) >= parameters.min_large_layer_size
        self._output_means, self._output_variances = np.empty((2, len(inputs.indices), folded.row_count))
        self._objective = KroneckerObjective(
            factors.output_factors,
            factors.input_factors,
            factors.output_basis,
            self._mean,
            elementwise_value,
            self._project_member,
            is_quantized=self._is_large and len(factors.output_basis) >= parameters.min_large_layer_size,
        )
        self._offset, self._trust = (
            self._solve_offset(has_shared_base)
            if folded.has_free_weight
            else (self._solve_bias_offset(), 1.0)
        )
        noise_share = estimate_noise_share(inputs, layer) if has_shared_base and is_first else 0.0
        # The BatchNorm of a member with one class subtracts that class's mean, so a fit to the members'
        # outputs would map all classes to one point.
        removes_classes = has_shared_base and batch_norm is not None and inputs.has_single_classes
        self._trust *= 0 if removes_classes else 1 - noise_share
        self._offset *= np.float32(self._trust)
        self._target, self._is_hidden = self._mean, is_hidden
        self._base_weight = max(2 * noise_share - 1, 0.0)
        has_activation_term = (
            is_hidden and parameters.activation_scale and (batch_norm or not has_shared_base)
        )
        self._activations = self._pool_activations() if has_activation_term and not removes_classes else None
        if has_shared_base:
            factor = parameters.extrapolation_factor * (1 - 2 * noise_share) / damping_factor
            self._target = compute_extrapolation(
                folded, self._mean + self._offset, factors.pooled_moments, factor
            )
            if factor > 0 and parameters.limits_extrapolation:
                self._limit_extrapolation(self._target)
            self._target += self._mean

    def evaluate(self, tensors: Arrays) -> float:
        matrix, objective = self._folded.fold_tensors(tensors), self._objective
        if not self._parameters.scores_uploads:
            return self._evaluate_targets(matrix)
        value = objective.evaluate(subtract_matrices(matrix, self._mean), 1.0) + self._compute_penalty(matrix)
        if self._base_weight:
            name = str(self._layer.weight)
            base = {name: self._inputs.context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + name)}
            difference = subtract_matrices(matrix, self._folded.fold_tensors(self.compute_mean() | base))
            value += self._base_weight * objective.compute_squared_norm(difference)
        return value

    def _evaluate_targets(self, matrix: Array) -> float:
        """Return the term of algorithm 4, whose targets include the extrapolation and the trust."""
        constant = self._trust * self._objective.compute_gain(self._offset) if self._is_hidden else 0.0
        value = self._objective.evaluate(subtract_matrices(matrix, self._target), self._trust)
        return constant + value + self._compute_penalty(matrix)

    def compute_spread(self) -> float:
        return self._objective.center_value

    def compute_mean(self) -> Arrays:
        return self._folded.unfold(self._mean, self._factors.pooled_moments.mean)

    def compute_solution(self) -> Arrays:
        folded, matrix = self._folded, self._target + self._offset
        if self._layer.name != self._inputs.plan.spec.classifier and folded.has_free_weight:
            is_degenerate = folded.find_degenerate_rows(folded.compute_weight_norms(matrix))
            matrix[is_degenerate] = self._mean[is_degenerate]
        if self._activations:
            matrix = self._activations.match(matrix, folded)
        return folded.unfold(matrix, self._factors.pooled_moments.mean)

    def _compute_penalty(self, matrix: Array) -> float:
        weight = self._parameters.activation_penalty
        return self._activations.compute_penalty(matrix, self._folded, weight) if self._activations else 0.0

    def _limit_extrapolation(self, extrapolation: Array) -> None:
        """Shorten E in place, so that the solution stays as near to the uploads as their plain mean is.

        The solver's X has H X = B, so J₀(W̄ + ρ X + t E) - J₀(W̄) = t² ⟨E, H E⟩ - 2 t (1 - ρ) ⟨E, B⟩ - (2 - ρ)
        ⟨ρ X, B⟩. The solution also saves the plain mean's activation penalty.
        """
        objective, trust, penalty = self._objective, self._trust, self._compute_penalty(self._mean)
        curvature, gain = objective.compute_squared_norm(extrapolation), objective.compute_gain(extrapolation)
        margin = (2 - trust) * objective.compute_gain(self._offset) + penalty
        extrapolation *= np.float32(compute_admissible_fraction(curvature, (1 - trust) * gain, margin))

    def _project_member(self, index: int) -> tuple[Array, Array]:
        """Return W_k V_kᵀ and U_k W_k, and record the member's output statistics from the same products."""
        member, output_basis = self._factors.moments[index], self._factors.output_factors[index].basis
        right, left, squares = self._folded.project_member(
            index, output_basis, member.second_moment.basis, member.covariance.diagonal
        )
        # The last row of a second moment's basis is the mean.
        self._output_means[index] = right[:, -1]
        self._output_variances[index] = dot_rows(right[:, :-1], right[:, :-1]) + squares
        return (right * np.sqrt(self._factors.input_scales[index])).astype(np.float32), left

    def _pool_activations(self) -> ActivationTarget:
        mean = self._inputs.average(self._output_means)
        variance = self._inputs.average(self._output_variances + np.square(self._output_means - mean))
        return ActivationTarget(mean, np.sqrt(variance), self._factors.pooled_moments)

    def _solve_offset(self, is_limited: bool) -> tuple[Array, float]:
        """Return the offset from the plain mean that minimises Σ n_k ‖W - W_k‖²_k, and the trust ρ.

        That sum describes a member's loss only near its weights, so an offset that ``is_limited`` must be no
        longer than the members are apart. A part of a longer one is kept only with a BatchNorm, whose
        activation scale restores the outputs, or in a model without a classifier. Elsewhere the first such
        iterate ends the solver. See journal/bugs/k23-approximate-minimum.md.
        """
        parameters, objective = self._parameters, self._objective
        limit = parameters.max_offset_ratio * objective.member_variance
        keeps_long_offset = self._batch_norm is not None or self._inputs.plan.spec.classifier is None
        offset = np.zeros_like(self._mean)
        for _ in objective.iterate_solver_steps(
            offset,
            InverseFactor(self._factors.sum_output_factors()),
            InverseFactor(self._factors.average_input_factors()),
            parameters.large_layer_step_count if self._is_large else parameters.max_solver_step_count,
            parameters.solver_tolerance,
            self._folded.clear_fixed_elements,
        ):
            if is_limited and not keeps_long_offset and objective.compute_elementwise_norm(offset) > limit:
                return offset, 0.0
        norm = objective.compute_elementwise_norm(offset) if is_limited and keeps_long_offset else 0.0
        return offset, limit / norm if norm > limit else 1.0

    def _solve_bias_offset(self) -> Array:
        """Minimise Σ n_k a_k (b - b_k)ᵀ G_k (b - b_k), where a_k is the last diagonal entry of A_k."""
        offset, output_factors = np.zeros_like(self._mean), self._factors.output_factors
        if self._batch_norm or not self._folded.has_free_bias:
            return offset
        scales = np.add(self._factors.input_scales, self._parameters.input_damping)
        differences = self._inputs.stack_vectors(self._layer.bias, len(offset)) - self._mean[:, -1]
        differences = (scales[:, None] * differences).astype(np.float32)
        gradient = sum_rows(np.array(list(map(Factor.multiply_right, output_factors, differences[:, None]))))
        hessian, is_free = Factor.average(output_factors, scales.tolist()), ~self._folded.fixed_biases
        inverse = InverseFactor(Factor(hessian.basis * is_free, hessian.diagonal))
        offset[:, -1] = inverse.multiply_right((gradient * is_free).astype(np.float32))[0]
        return offset
