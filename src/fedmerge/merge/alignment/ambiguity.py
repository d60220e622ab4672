"""Decides whether the inputs need matching to each other after each was matched to its base.

A match is *ambiguous* if another unit of the base is nearer than the assigned one. Unlike the number of moved
units, that does not depend on the order in which a member stored them.
"""

from collections.abc import Mapping

import numpy as np

from fedmerge.merge.alignment.attachments import Step
from fedmerge.merge.alignment.matching import InputReader, compute_margins
from fedmerge.merge.alignment.pinning import (
    are_units_distinct,
    get_classes_key,
    get_movable_key,
    get_own_base_index,
)
from fedmerge.merge.alignment.tasks import AMBIGUITY_KEY, MOVABLE_KEY, Locations, read_permutations
from fedmerge.merge.graph import Arrays, MergePlan, TaskContext
from fedmerge.merge.kernels.matching import gather_units

_SAMPLED_UNIT_COUNT = 32


def find_ambiguous_units(
    plan: MergePlan, step: Step, inputs: Mapping[int, Locations], context: TaskContext
) -> Arrays:
    """Return bool ``is_ambiguous`` (inputs, units), for evenly spaced units of the base."""
    units = np.arange(0, step.size, -(-step.size // _SAMPLED_UNIT_COUNT))
    is_ambiguous = np.zeros((len(plan.inputs), units.size), np.bool_)
    movable = context.get_result(MOVABLE_KEY)
    if (key := get_classes_key(step.group)) in movable and are_units_distinct(movable[key]):
        return {"is_ambiguous": is_ambiguous}
    for index in np.flatnonzero(movable.get(get_movable_key(step.group), ())).tolist():
        reader, base = (InputReader(context, plan, i) for i in (index, get_own_base_index(plan, index)))
        permutations = read_permutations(context, inputs[index])
        sources = permutations[step.group][units].astype(np.int64)
        features = [
            gather_units(
                reader.read_weights(attachment.tensor.name),
                sources * attachment.unit_stride,
                attachment.compute_offsets(permutations),
            )
            for attachment in step.attachments
        ]
        is_ambiguous[index] = compute_margins(step, base, units, features) < 0
    return {"is_ambiguous": is_ambiguous}


def find_ambiguous_inputs(keys: Mapping[str, str], min_fraction: float, context: TaskContext) -> Arrays:
    """Mark the inputs with more than ``min_fraction`` of ambiguous units; return nothing if there is none.

    ``keys`` is by group. In the later stages, an input is movable in each group that has an ambiguous unit.
    """
    masks = {group: context.get_result(key)["is_ambiguous"] for group, key in keys.items()}
    mask = np.concatenate(list(masks.values()), axis=1)
    is_ambiguous = mask.sum(axis=1) > min_fraction * mask.shape[1]
    movable = {get_movable_key(g): np.asarray(item.any(axis=1)) for g, item in masks.items() if item.any()}
    return {"is_ambiguous": is_ambiguous, **movable} if is_ambiguous.any() else {}


def decide_realignment(min_fraction: float, context: TaskContext) -> Arrays:
    """Return an empty result unless ``min_fraction`` of the inputs have many ambiguous units."""
    is_ambiguous = context.get_result(AMBIGUITY_KEY).get("is_ambiguous", np.zeros(1, np.bool_))
    return {"is_ambiguous": is_ambiguous} if is_ambiguous.sum() >= min_fraction * is_ambiguous.size else {}
