"""Discounts a late input whose own base θ' the merge lacks, unless its weights are an independent start.

Its distance from the round's base θ is its change w - θ' minus the newer rounds' change θ - θ'. Without θ'
the two cannot be separated, so any fraction of that distance would undo the same fraction of those rounds.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.averaging.class_statistics import has_fitted_classifier
from fedmerge.merge.averaging.components import Component
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan
from fedmerge.merge.importance import list_parameter_names
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.outliers.distances import BASE_NORM, DISTANCE, NORM, measure_in_nearer_order
from fedmerge.merge.outliers.faults import Fault

MISSING_BASE_FACTOR = 2.0**-20
_DISCOUNTED_ROUND_STEP = 2.0**-10
_SQUARES_KEY = "missing_base_squares"
_MIN_RELATED_COSINE = 0.9
"""Alignment raises the cosine of an independent start, above all in a narrow network."""


def _find_missing_bases(plan: MergePlan) -> Array:
    return np.array([plan.has_base and item.base_index is None for item in plan.inputs])


def compare_with_round_base(inputs: AlignedInputs, component: Component) -> Arrays:
    """Return the squared norms (L, K, 4) of ``distances.py`` for each averaged matrix, against θ.

    They use the nearer unit order. The result is empty unless an input lacks its base.
    """
    plan = inputs.plan
    if not _find_missing_bases(plan).any():
        return {}
    summaries = tuple(replace(item, base_index=BASE_INDEX) for item in plan.inputs)
    inputs = replace(inputs, plan=replace(plan, inputs=summaries))
    squares = [
        tensor.element_count * np.square(measure_in_nearer_order(inputs, [tensor.name]))
        for layer in component.layers
        if layer.name != plan.spec.classifier or not has_fitted_classifier(plan)
        for tensor in map(inputs.get_tensor_spec, list_parameter_names(plan, layer))
        if len(tensor.shape) > 1 and tensor.element_count
    ]
    return {_SQUARES_KEY: np.array(squares)} if squares else {}


def discount_missing_bases(
    plan: MergePlan, results: Sequence[Arrays], factors: Array, faults: Array
) -> float:
    """Update ``factors`` and ``faults`` in place, and return the factor of the round's step.

    ``results`` include those of ``compare_with_round_base``. Shares are normalised, so the step is 1 unless
    the discount leaves such an input with the largest weight factor.
    """
    if not (parts := [result[_SQUARES_KEY] for result in results if _SQUARES_KEY in result]):
        return 1.0
    squares = sum_rows(np.concatenate(parts))
    products = (squares[:, NORM] + squares[:, BASE_NORM] - squares[:, DISTANCE]) / 2
    is_related = products > _MIN_RELATED_COSINE * np.sqrt(squares[:, NORM] * squares[:, BASE_NORM])
    is_related |= [item.has_published_base for item in plan.inputs]
    is_discounted = _find_missing_bases(plan) & is_related & (squares[:, DISTANCE] > 0)
    faults[is_discounted & (factors > MISSING_BASE_FACTOR)] = Fault.MISSING_BASE
    factors[is_discounted] = np.minimum(factors[is_discounted], MISSING_BASE_FACTOR)
    has_full_share = 0 < factors[is_discounted].max(initial=0) == factors.max()
    return _DISCOUNTED_ROUND_STEP if has_full_share else 1.0
