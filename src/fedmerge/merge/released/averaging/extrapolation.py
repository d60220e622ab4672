"""Continues a hidden layer's merged change along the inputs that vary little.

Local training converges along inputs of high variance, and stops early along the others. The merge cancels
the members' noise, so it can go further there than any member could. See journal/design/extrapolation.md.
"""

from functools import cached_property

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, TensorReference
from fedmerge.merge.kernels.floats import dot_rows, multiply_vector, sum_rows
from fedmerge.merge.released.averaging.components import Component
from fedmerge.merge.released.averaging.factors import Factor, InverseFactor
from fedmerge.merge.released.averaging.kronecker import Correction, KroneckerLayer
from fedmerge.merge.released.averaging.parameters import AveragingParameters
from fedmerge.merge.released.averaging.solver import subtract_matrices
from fedmerge.merge.released.importance import has_kronecker_factors

_MIN_RELATIVE_DIAGONAL = 1e-9
"""Keeps the preconditioner bounded in a row that no input holds."""


def list_extrapolation_reads(plan: MergePlan, component: Component) -> list[TensorReference]:
    return [
        TensorReference(BASE_INDEX, WEIGHT_PREFIX + layer.weight)
        for layer in component.layers
        if plan.has_base
        and layer.weight
        and layer.name != plan.spec.classifier
        and has_kronecker_factors(plan, layer)
    ]


class ExtrapolatedLayer(KroneckerLayer):
    @cached_property
    def _damping_factor(self) -> float:
        """Return λ ≥ 1. As it grows, the layer's merge approaches the plain mean.

        Members far from the base have different features, so their factors are not comparable. The first
        layer is exempt, because its inputs are the data.
        """
        first_layer = next(layer for layer in self._inputs.plan.spec.layers if layer.supports_kronecker)
        ratio = 1.0 if self._layer.name == first_layer.name else self._folded.compute_norm_ratio()
        return ratio * ratio

    def _adapt_parameters(self) -> AveragingParameters:
        if not self._inputs.plan.has_base or self._layer.name == self._inputs.plan.spec.classifier:
            return self._parameters
        return self._parameters.adapt_to_shared_base(self._damping_factor)

    def merge(self) -> tuple[Arrays, float]:
        self._elementwise_mean = self._objective.copy_center()
        return super().merge()

    def _sum_output_factors(self) -> Factor:
        """The damping of a classifier row counts only for its holders."""
        diagonal = sum_rows(np.array([factor.diagonal for factor in self._output_factors]))
        return Factor(self._mean_output.basis, np.maximum(diagonal, _MIN_RELATIVE_DIAGONAL * diagonal.max()))

    def _merge_around_frozen_weight(self) -> tuple[Arrays, float]:
        """Minimise J = Σ n_k a_k (b - b_k)ᵀ G_k (b - b_k), where a_k is the last diagonal entry of A_k."""
        if self._batch_norm or not self._folded.has_free_bias:
            return super()._merge_around_frozen_weight()
        matrix, scales = self._elementwise_mean, np.add(self._input_scales, self._parameters.input_damping)
        offsets = self._inputs.stack_vectors(self._layer.bias, len(matrix)) - matrix[:, -1]
        offsets = (scales[:, None] * offsets).astype(np.float32)
        gradient = sum_rows(
            np.array(list(map(Factor.multiply_right, self._output_factors, offsets[:, None])))
        )
        inverse = InverseFactor(Factor.average(self._output_factors, scales.tolist()))
        matrix[:, -1] += inverse.multiply_right(gradient.astype(np.float32))[0]
        tensors = self._folded.unfold(matrix, self._pooled.mean)
        return tensors, self._objective.evaluate(self._folded.fold_tensors(tensors))

    def _correct_hidden_layer(self, plain: Array, plain_value: float) -> Correction:
        """Every W_k in J advances by the step from ``plain`` to the result, which keeps the minimum of J.

        The activation scale follows for a BatchNorm, and without a base.
        """
        folded, has_base = self._folded, self._inputs.plan.has_base
        corrected = self._shrink_solution(plain) if has_base else plain.copy()
        if has_base:
            corrected += self._compute_extrapolation(corrected)
        is_degenerate = folded.find_degenerate_rows(folded.compute_weight_norms(corrected))
        corrected[is_degenerate] = self._elementwise_mean[is_degenerate]
        del self._elementwise_mean
        step = subtract_matrices(corrected, plain)
        correction = corrected, lambda matrix: self._objective.evaluate(subtract_matrices(matrix, step))
        return self._scale_activations(*correction) if self._batch_norm or not has_base else correction

    def _shrink_solution(self, plain: Array) -> Array:
        """Return ``plain``, moved toward the members' mean if it is further from it than they are apart.

        J approximates a member's loss only near that member's weights. A part of such an offset is kept only
        with a BatchNorm, whose activation scale restores the outputs, or in a model without a linear
        classifier.
        See journal/bugs/k23-approximate-minimum.md and journal/bugs/shrinkage-without-discriminant.md.
        """
        offset = subtract_matrices(plain, self._elementwise_mean)
        # The mean squared distance between two members is twice their variance.
        norm, limit = self._objective.compute_elementwise_norm(offset), 2 * self._objective.member_variance
        if norm > limit:
            keeps_offset = self._batch_norm is not None or self._inputs.plan.spec.classifier is None
            offset *= np.float32(limit / norm if keeps_offset else 0)
        offset += self._elementwise_mean
        return offset

    def _compute_extrapolation(self, plain: Array) -> Array:
        """Return (W - W_base)(I + C)⁻¹ / λ as a folded matrix, with a bias that keeps the outputs' mean.

        C is the pooled input covariance, divided by its mean variance. The whole change is less than twice
        the members' along every direction, so the rounds converge even if each member trains to convergence.
        """
        # Without a free bias, the inputs' mean must count as variance, since nothing can cancel its effect.
        moment = self._pooled.covariance if self._folded.has_free_bias else self._pooled.second_moment
        inverse = InverseFactor(moment.normalize().add_damping(1.0))
        step = inverse.multiply_right(self._folded.subtract_base_weight(plain, self._pooled.mean))
        step /= np.float32(self._damping_factor)
        # A row that weight decay shrank would otherwise cancel, or return with the opposite sign.
        step[:, self._folded.input_count :] = 0
        step[2 * dot_rows(step, plain) < -self._folded.compute_weight_norms(plain)] = 0
        if self._folded.has_free_bias:
            step[:, -1] = -multiply_vector(step, self._pooled.mean)
        return step
