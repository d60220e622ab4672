"""The Kronecker layers of algorithms 1 and 2, which discount large inputs and correct the classifier."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.parallel import map_row_blocks
from fedmerge.merge.released.algorithms_1_2.classifier import compute_classifier_target
from fedmerge.merge.released.algorithms_1_2.discriminant import compute_discriminant_target
from fedmerge.merge.released.algorithms_1_2.gradient_step import compute_descent_direction
from fedmerge.merge.released.algorithms_1_2.outliers import discount_outliers
from fedmerge.merge.released.algorithms_1_2.parameters import get_parameters
from fedmerge.merge.released.averaging.factors import InverseFactor
from fedmerge.merge.released.averaging.folding import FoldedLayer, divide_or_default
from fedmerge.merge.released.averaging.inputs import AlignedInputs
from fedmerge.merge.released.averaging.kronecker import Correction, KroneckerLayer
from fedmerge.merge.released.averaging.solver import KroneckerObjective, subtract_matrices


class _UnboundedFoldedLayer(FoldedLayer):
    """Divides by every scale that is not exactly 0."""

    def find_degenerate_rows(self, squared_norms: Array) -> Array:
        return np.zeros(self.row_count, bool)

    def _unfold_shift(self, folded_shift: Array, scale: Array, variance: Array) -> Array:
        return divide_or_default(folded_shift, scale, 0.0)


class _ReleasedLayer(KroneckerLayer, ABC):
    _folded_type = _UnboundedFoldedLayer

    def _adjust_shares(self, inputs: AlignedInputs, input_traces: Sequence[float]) -> AlignedInputs:
        inputs = discount_outliers(inputs, input_traces)
        return discount_outliers(inputs, self._folded.compute_squared_norms())

    @abstractmethod
    def _compute_target(self, plain: Array) -> tuple[Array, float] | None:
        """Return the classifier's target V and its weight c; None without class statistics."""

    def _correct_classifier(self, plain: Array) -> Correction:
        """J gains c ⟨W - V, H (W - V)⟩ for the target V, and is least at (plain + c V) / (1 + c)."""
        objective = self._objective
        blend = self._compute_target(plain) if get_parameters(self._inputs).classifier_weight else None
        if blend is None:
            return plain, objective.evaluate
        (target, weight), corrected = blend, np.empty_like(plain)
        map_row_blocks(
            lambda rows: np.divide(plain[rows] + weight * target[rows], 1 + weight, out=corrected[rows]),
            plain.shape,
        )
        return (
            corrected,
            lambda matrix: (
                objective.evaluate(matrix)
                + weight * objective.compute_squared_norm(subtract_matrices(matrix, target))
            ),
        )


class _FixedCenterObjective(KroneckerObjective):
    """Keeps the members' mean as its center, and sums over whole matrices. Only its rounding differs."""

    def _sum_over_rows(self, compute_term: Callable[[slice], float]) -> float:
        return compute_term(slice(0, len(self._center)))

    def minimize(
        self,
        output_inverse: InverseFactor,
        input_inverse: InverseFactor,
        max_step_count: int,
        tolerance: float,
        free_column_count: int,
    ) -> tuple[Array, float]:
        expansion = self._center.copy(), self._right_side.copy(), self._center_value
        result = super().minimize(output_inverse, input_inverse, max_step_count, tolerance, free_column_count)
        self._center, self._right_side, self._center_value = expansion
        return result


class Algorithm1Layer(_ReleasedLayer):
    _objective_type = _FixedCenterObjective

    def _compute_target(self, plain: Array) -> tuple[Array, float] | None:
        target = compute_classifier_target(self._inputs, self._layer, plain, self._pooled.mean)
        return None if target is None else (target, get_parameters(self._inputs).classifier_weight)

    def _correct_hidden_layer(self, plain: Array, plain_value: float) -> Correction:
        """Every W_k in J advances by the gradient step."""
        step = self._compute_gradient_step(plain_value)
        if step is None:
            return super()._correct_hidden_layer(plain, plain_value)
        return self._scale_activations(plain + step, lambda matrix: self._objective.evaluate(matrix - step))

    def _compute_gradient_step(self, plain_value: float) -> Array | None:
        """Return the descent direction D, scaled so that ⟨D, H D⟩ = gradient_step² · J(plain).

        The server cannot evaluate the loss, so the members' disagreement sets the length.
        """
        parameters = get_parameters(self._inputs)
        if not parameters.gradient_step:
            return None
        factors = (f.add_damping(parameters.gradient_damping) for f in (self._mean_output, self._mean_input))
        direction = compute_descent_direction(self._inputs, self._layer, self._folded, *factors)
        squared_norm = 0.0 if direction is None else self._objective.compute_squared_norm(direction)
        if direction is None or not 0 < squared_norm < math.inf:
            return None
        return direction * np.float32(parameters.gradient_step * math.sqrt(plain_value / squared_norm))


class Algorithm2Layer(_ReleasedLayer):
    def _compute_target(self, plain: Array) -> tuple[Array, float] | None:
        input_means = np.array([member.mean[: self._folded.input_count] for member in self._moments])
        return compute_discriminant_target(self._inputs, self._layer, plain, input_means)
