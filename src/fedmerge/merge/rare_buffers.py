"""Withholds the elements of buffers and running statistics that fewer than three inputs changed.

An input that leaves an element unchanged hides nothing, because every member knows the base.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.graph import BASE_INDEX, TensorReference
from fedmerge.merge.permutation import permute_tensor
from fedmerge.merge.shares import MIN_CONTRIBUTOR_COUNT, find_hiding_inputs
from fedmerge.merge.views import OverridingContext


def withhold_rare_buffers(inputs: AlignedInputs, names: Sequence[str]) -> AlignedInputs:
    """Return the rebased ``inputs``, which read as the base in the rare elements of the tensors ``names``.

    Fewer than three inputs need ``allow_small_quorum``, which waives the protection.
    """
    if not inputs.plan.has_base or len(inputs.indices) < MIN_CONTRIBUTOR_COUNT:
        return inputs
    arrays = {}
    for tensor in map(inputs.get_tensor_spec, names):
        if tensor.has_importance or not tensor.element_count or inputs.is_frozen(tensor.name):
            continue
        key, is_rare = WEIGHT_PREFIX + tensor.name, _find_rare_elements(inputs, tensor.name)
        for index in inputs.indices if is_rare.any() else ():
            values = inputs.read_aligned(index, tensor.name).copy()
            np.copyto(values, inputs.context.read_tensor(BASE_INDEX, key), where=is_rare)
            orders = {g: np.argsort(order, kind="stable") for g, order in inputs.permutations[index].items()}
            arrays[TensorReference(index, key)] = permute_tensor(values, tensor, orders)
    return replace(inputs, context=OverridingContext(inputs.context, arrays)) if arrays else inputs


def _find_rare_elements(inputs: AlignedInputs, name: str) -> Array:
    """Return a mask of the aligned elements that need more changes, in the tensor's shape.

    Three changes must come from inputs without a strong discount. If the round has fewer such inputs, all of
    them must have changed the element, and ``hide_rare_changes`` rounds it. The value of a late input's own
    base is no change either, because that version was published.
    """
    is_hiding, key = find_hiding_inputs(inputs.shares), WEIGHT_PREFIX + name
    base, min_hiding_count = (
        inputs.context.read_tensor(BASE_INDEX, key),
        min(sum(is_hiding), MIN_CONTRIBUTOR_COUNT),
    )
    counts, hiding_counts = np.zeros(base.shape, np.int32), np.zeros(base.shape, np.int32)
    is_rare = np.ones(base.shape, bool)
    for index in inputs.indices:
        values, own_index = inputs.read_aligned(index, name), inputs.plan.get_base_index(index)
        is_changed = values != base
        if own_index not in (None, BASE_INDEX):
            is_changed &= values != inputs.context.read_tensor(own_index, key)
        counts += is_changed
        hiding_counts += is_changed & is_hiding[index]
        is_rare &= (counts < MIN_CONTRIBUTOR_COUNT) | (hiding_counts < min_hiding_count)
        if not is_rare.any():  # Usually three inputs decide every element.
            break
    return is_rare
