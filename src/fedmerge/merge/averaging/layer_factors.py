"""All inputs' Kronecker factors of one layer, as they appear in the objective."""

from functools import cached_property, partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.factors import (
    Factor,
    Moments,
    estimate_factor_size,
    list_rank_slices,
    pool_moments,
    read_factors,
)
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.catalog import read_row_weights
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.parallel import map_in_parallel

_MIN_RELATIVE_DIAGONAL = 1e-9
"""Keeps the preconditioner bounded in a row that no input holds."""


def _compute_row_weights(
    inputs: AlignedInputs, layer: LayerSpec, index: int, diagonal: Array, parameters: AveragingParameters
) -> Array:
    """Return the damped diagonal of n_k G_k from the normalised ``diagonal`` of G_k."""
    row_weights = (diagonal + parameters.output_damping) * inputs.shares[index]
    factors = read_row_weights(inputs.context, inputs.plan, index, layer.weight)
    return np.asarray(row_weights if factors is None else row_weights * factors)


def read_mean_weights(inputs: AlignedInputs, layer: LayerSpec) -> tuple[Array, Array]:
    """Return ``LayerFactors.row_weights`` and ``column_weights``, with one input's bases per thread."""

    def read_weights(index: int) -> tuple[Array, Array]:
        moments, gradients = read_factors(inputs, index, layer, layer.bias is not None)
        diagonal = gradients.diagonal * gradients.compute_inverse_mean()
        columns = moments.second_moment.normalize().add_damping(inputs.parameters.input_damping).diagonal
        return _compute_row_weights(inputs, layer, index, diagonal, inputs.parameters), columns

    element_count = inputs.get_tensor_spec(str(layer.weight)).element_count
    rows, columns = zip(*map_in_parallel(read_weights, inputs.indices, element_count), strict=True)
    return np.array(rows), np.array(columns)


class LayerFactors:
    """``input_factors`` are the damped A_k, and ``output_factors`` the damped n_k G_k.

    ``moments`` are the uploaded ones, and ``input_scales`` the multipliers that normalise them.
    """

    def __init__(
        self, inputs: AlignedInputs, layer: LayerSpec, has_bias: bool, parameters: AveragingParameters
    ) -> None:
        self._inputs = inputs
        read_member = partial(read_factors, inputs, layer=layer, has_bias=has_bias)
        element_count = estimate_factor_size(inputs, layer)
        self.moments, gradients = zip(
            *map_in_parallel(read_member, inputs.indices, element_count), strict=True
        )
        second_moments = [member.second_moment for member in self.moments]
        self.input_scales = [moment.compute_inverse_mean() for moment in second_moments]
        self.input_factors = [
            factor.add_damping(parameters.input_damping)
            for factor in map(Factor.scale, second_moments, self.input_scales)
        ]
        normalized = map_in_parallel(Factor.normalize, gradients, gradients[0].basis.size)
        self.output_basis = Factor.average(normalized, inputs.shares).basis
        self.output_factors = []
        for index, rows in enumerate(list_rank_slices(normalized)):
            diagonal = _compute_row_weights(inputs, layer, index, normalized[index].diagonal, parameters)
            self.output_factors.append(Factor(self.output_basis[rows], diagonal))

    @property
    def row_weights(self) -> Array:
        """The plain mean weights element (o, d) of input k by row_weights[k, o] · column_weights[k, d]."""
        return np.array([factor.diagonal for factor in self.output_factors])

    @property
    def column_weights(self) -> Array:
        return np.array([factor.diagonal for factor in self.input_factors])

    @cached_property
    def pooled_moments(self) -> Moments:
        return pool_moments(self._inputs, self.moments)

    def average_input_factors(self) -> Factor:
        return Factor.average(self.input_factors, self._inputs.shares)

    def sum_output_factors(self) -> Factor:
        diagonal = sum_rows(self.row_weights)
        return Factor(self.output_basis, np.maximum(diagonal, _MIN_RELATIVE_DIAGONAL * diagonal.max()))
