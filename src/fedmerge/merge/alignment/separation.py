"""The separation test, which proves for most inputs of a shared start that no unit should move.

Let s_u be the distance from unit u of the anchor (the base, or else the first input) to the anchor's nearest
other unit. If an input's unit u is closer than s_u / 2 to the anchor's unit u, then by the triangle
inequality no other unit of the anchor is as close. The few units that fail this test are *uncertain*, and are
compared with every unit of the anchor. If each unit's nearest is its own, the identity is the only optimal
Euclidean assignment. The separations cost one GEMM for all inputs together, and each input one streaming
pass.

    inspect/<layer>  ->  uncertain/<group>  ->  gather/<group>/<layer>  ->  movable/<group>

A group's layers lie on different nodes, so the uncertain units are gathered where their layer is stored.
"""

from collections.abc import Sequence

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.alignment.attachments import Step
from fedmerge.merge.alignment.matching import InputReader, compute_margins
from fedmerge.merge.alignment.pinning import (
    are_units_distinct,
    find_reordered_inputs,
    find_restrictions,
    get_anchor_index,
    get_classes_key,
    get_movable_key,
)
from fedmerge.merge.graph import Arrays, MergePlan, TaskContext
from fedmerge.merge.kernels.matching import flatten_tensor, gather_units

MIN_FEATURE_COUNT = 32
"""With fewer features per unit, one large Fisher value can overturn the Euclidean assignment."""

MAX_UNCERTAIN_FRACTION = 0.5
"""An input with a larger fraction of units beyond half their separation is matched without further checks."""

MAX_GATHERED_BYTES = 256 * 2**20
"""Per group. ``find_movable_inputs`` reads the uncertain units of the remaining inputs itself."""


def measure_separations(plan: MergePlan, step: Step, context: TaskContext) -> Arrays:
    anchor = InputReader(context, plan, get_anchor_index(plan))
    return {"squared_separations": compute_margins(step, anchor, np.arange(step.size), None)}


def find_uncertain_units(
    plan: MergePlan,
    step: Step,
    inspection_keys: Sequence[str],
    separation_key: str | None,
    context: TaskContext,
) -> Arrays:
    """Return bool ``is_movable`` (inputs,), ``units/<input>`` for the other inputs with uncertain units, and
    the group's restrictions. Return nothing if no input can need matching."""
    inspections = [context.get_result(key) for key in inspection_keys]
    restrictions = find_restrictions(step, inspections)
    if restrictions is None:
        return {}
    classes = restrictions.get(get_classes_key(step.group))
    is_reordered = np.zeros(1, np.bool_) if classes is None else find_reordered_inputs(classes)
    if classes is not None and are_units_distinct(classes):
        return {"is_movable": is_reordered, **restrictions}
    if step.feature_count < MIN_FEATURE_COUNT:
        return {"is_movable": np.ones(len(plan.inputs), np.bool_), **restrictions}
    distances = np.asarray(sum(inspection.get(f"distances/{step.group}", 0) for inspection in inspections))
    separations = (
        context.get_result(separation_key) if separation_key else measure_separations(plan, step, context)
    )
    is_uncertain = 4 * distances >= separations["squared_separations"]
    counts = is_uncertain.sum(axis=1)
    is_movable = (counts > MAX_UNCERTAIN_FRACTION * step.size) | is_reordered
    units = {
        f"units/{index}": np.flatnonzero(is_uncertain[index]).astype(np.int32)
        for index in np.flatnonzero((counts > 0) & ~is_movable)
    }
    return {"is_movable": is_movable, **units, **restrictions} if units or is_movable.any() else {}


def _list_uncertain_units(result: Arrays) -> dict[int, Array]:
    keys = {index: f"units/{index}" for index in range(len(result["is_movable"]))}
    return {index: result[key] for index, key in keys.items() if key in result}


def _read_units(context: TaskContext, step: Step, attachment_index: int, index: int, units: Array) -> Array:
    attachment = step.attachments[attachment_index]
    weights = flatten_tensor(context.read_tensor(index, WEIGHT_PREFIX + attachment.tensor.name))
    return gather_units(
        weights, units.astype(np.int64) * attachment.unit_stride, attachment.compute_offsets({})
    )


def gather_uncertain_units(
    step: Step, attachment_indices: Sequence[int], uncertain_key: str, context: TaskContext
) -> Arrays:
    """Return the features (units, features) of the uncertain units, as ``<input>/<attachment>``."""
    uncertain = context.get_result(uncertain_key)
    result: Arrays = {}
    byte_count = 0
    for index, units in _list_uncertain_units(uncertain).items() if uncertain else ():
        byte_count += 4 * units.size * step.feature_count
        if byte_count > MAX_GATHERED_BYTES:
            break
        result |= {f"{index}/{i}": _read_units(context, step, i, index, units) for i in attachment_indices}
    return result


def find_movable_inputs(
    plan: MergePlan, step: Step, uncertain_key: str, gather_keys: Sequence[str], context: TaskContext
) -> Arrays:
    """Return bool (inputs,) under the group's name, true where matching is needed; nothing if it never is.

    If frozen tensors restrict the matching, the result also has the group's classes.
    """
    uncertain = context.get_result(uncertain_key)
    if not uncertain:
        return {}
    is_movable, units = uncertain["is_movable"].copy(), _list_uncertain_units(uncertain)
    gathered = {name: array for key in gather_keys for name, array in context.get_result(key).items()}
    anchor = InputReader(context, plan, get_anchor_index(plan))

    def read_features(attachment_index: int, index: int) -> Array:
        features = gathered.get(f"{index}/{attachment_index}")
        return (
            _read_units(context, step, attachment_index, index, units[index])
            if features is None
            else features
        )

    indices, counts = np.array([*units], np.int64), np.array([item.size for item in units.values()], np.int64)
    # A batch has about as many units as the group, which bounds its memory and amortises packing the anchor.
    batch_numbers = np.cumsum(counts) // step.size
    for number in np.unique(batch_numbers):
        batch = indices[batch_numbers == number].tolist()
        features = [
            np.concatenate([read_features(attachment_index, index) for index in batch])
            for attachment_index in range(len(step.attachments))
        ]
        margins = compute_margins(step, anchor, np.concatenate([units[index] for index in batch]), features)
        is_movable[np.repeat(batch, counts[batch_numbers == number])[margins <= 0]] = True
    if not plan.has_base and step.feature_count >= MIN_FEATURE_COUNT:
        is_movable[0] = is_movable[1:].any()  # The anchor's own test says nothing.
    restrictions = {key: array for key, array in uncertain.items() if key == get_classes_key(step.group)}
    return {get_movable_key(step.group): is_movable, **restrictions} if is_movable.any() else {}
