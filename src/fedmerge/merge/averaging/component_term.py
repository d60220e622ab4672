"""The term of J of a component that is averaged. Running statistics that are not folded into a layer, and
buffers, are outside J: they follow from the component's parameters, or from a vote."""

import math

import numpy as np

from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.batch_norm import (
    has_normalized_input,
    has_statistics,
    pool_statistics,
    refit_statistics,
    rescale_statistics,
    shift_pooled_statistics,
)
from fedmerge.merge.averaging.buffers import compute_singular_vectors, vote_on_buffer
from fedmerge.merge.averaging.components import Component
from fedmerge.merge.averaging.diagonal import DiagonalLayer
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.kronecker import KroneckerLayer
from fedmerge.merge.graph import BASE_INDEX, Arrays
from fedmerge.merge.importance import has_kronecker_factors
from fedmerge.merge.kernels.floats import sum_floats
from fedmerge.merge.omission import is_omitted_by_all
from fedmerge.merge.term import Term


class AveragedComponent:
    """The terms of the component's first layer and of the BatchNorms that are not folded into it."""

    def __init__(self, inputs: AlignedInputs, component: Component) -> None:
        self._inputs, self._component, parameters = inputs, component, inputs.parameters
        self._batch_norms = component.layers[1:]
        self._terms: list[Term] = []
        self._is_diagonal = True
        for layer in component.layers[:1]:
            if not has_kronecker_factors(inputs.plan, layer):
                has_norm = bool(self._batch_norms)
                damping = parameters.batch_norm_source_damping if has_norm else parameters.diagonal_damping
                self._terms.append(DiagonalLayer(inputs, layer, damping))
            elif all(is_omitted_by_all(inputs.plan, [n]) or inputs.is_frozen(n) for n in layer.tensor_names):
                self._terms.append(_FrozenLayer(inputs, layer))
            else:
                folded_norm, self._is_diagonal = None, False
                if [norm.is_only_consumer for norm in self._batch_norms] == [
                    True
                ] and not inputs.has_frozen_weight:
                    folded_norm, self._batch_norms = self._batch_norms[0], ()
                self._terms.append(KroneckerLayer(inputs, layer, folded_norm))
        self._terms += [
            DiagonalLayer(inputs, norm, parameters.diagonal_damping) for norm in self._batch_norms
        ]
        self._mean: Arrays | None = None

    def evaluate(self, tensors: Arrays) -> float:
        return math.fsum(term.evaluate(tensors) for term in self._terms)

    def compute_spread(self) -> float:
        return math.fsum(term.compute_spread() for term in self._terms)

    def compute_mean(self) -> Arrays:
        if self._mean is None:
            self._mean = self._complete_tensors([term.compute_mean() for term in self._terms])
        return self._mean

    def compute_solution(self) -> Arrays:
        if self._is_diagonal:
            return self.compute_mean()
        return self._complete_tensors([term.compute_solution() for term in self._terms])

    def _complete_tensors(self, layer_tensors: list[Arrays]) -> Arrays:
        inputs, component = self._inputs, self._component
        tensors = {name: array for item in layer_tensors for name, array in item.items()}
        for name, mask in inputs.withheld_rows.items():  # Unfolding changes their last bits.
            base = inputs.context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + name)
            shape = base.shape[:1] + (1,) * (base.ndim - 1)
            tensors[name] = np.where(mask.reshape(shape), base, tensors[name])
        for layer in component.layers[:1]:
            if has_statistics(inputs.plan.spec, layer):
                tensors |= pool_statistics(inputs, layer)
            for batch_norm in self._batch_norms:
                if inputs.has_frozen_weight:
                    tensors |= shift_pooled_statistics(inputs, layer, batch_norm, tensors)
                elif layer.supports_kronecker:
                    tensors |= refit_statistics(inputs, layer, batch_norm, tensors)
                elif inputs.parameters.rescales_grouped_statistics and has_normalized_input(
                    inputs.plan.spec, layer
                ):
                    tensors |= rescale_statistics(inputs, layer, batch_norm, tensors)
                else:
                    tensors |= pool_statistics(inputs, batch_norm)
        for norm in component.spectral_norms:
            tensors |= compute_singular_vectors(inputs, norm, tensors[norm.weight])
        return tensors | {n: vote_on_buffer(inputs, n) for n in component.tensor_names if n not in tensors}


class _FrozenLayer:
    """A layer that is equal in all inputs. They may omit its factors, so its term is the squared distance."""

    def __init__(self, inputs: AlignedInputs, layer: LayerSpec) -> None:
        self._tensors = {name: np.array(inputs.read_aligned(0, name)) for name in layer.tensor_names}

    def evaluate(self, tensors: Arrays) -> float:
        return math.fsum(
            sum_floats(np.square(tensors[name].astype(np.float64) - array))
            for name, array in self._tensors.items()
            if not np.array_equal(tensors[name], array)
        )

    def compute_mean(self) -> Arrays:
        return self._tensors

    compute_solution = compute_mean

    def compute_spread(self) -> float:
        return 0.0
