"""Continues a hidden layer's merged change along the inputs that vary little.

Local training converges along inputs of high variance, and stops early along the others. The merge cancels
the members' noise, so it can go further there than any member could. See journal/extrapolation.md.
"""

from functools import cached_property

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.components import Component
from fedmerge.merge.averaging.factors import InverseFactor
from fedmerge.merge.averaging.kronecker import Correction, KroneckerLayer
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.averaging.solver import subtract_matrices
from fedmerge.merge.graph import BASE_INDEX, MergePlan, TensorReference
from fedmerge.merge.importance import has_kronecker_factors
from fedmerge.merge.kernels.floats import multiply_vector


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

    def _correct_hidden_layer(self, plain: Array, plain_value: float) -> Correction:
        """Every W_k in J advances by the extrapolation. A BatchNorm also gets the activation scale."""
        if not self._inputs.plan.has_base:
            return super()._correct_hidden_layer(plain, plain_value)
        step = self._compute_extrapolation(plain)
        correction = plain + step, lambda matrix: self._objective.evaluate(subtract_matrices(matrix, step))
        return self._scale_activations(*correction) if self._batch_norm else correction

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
        if self._folded.has_free_bias:
            step[:, -1] = -multiply_vector(step, self._pooled.mean)
        return step
