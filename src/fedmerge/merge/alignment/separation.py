"""The separation test, which proves for most inputs of a shared start that no unit should move.

Let s_u be the distance from unit u of the anchor (the base, or else the first input) to the anchor's nearest
other unit. If an input's unit u is closer than s_u / 2 to the anchor's unit u, then by the triangle
inequality no other unit of the anchor is as close. The few units that fail this test are *uncertain*, and are
compared with every unit of the anchor. If each unit's nearest is its own, the identity is the only optimal
Euclidean assignment. The separations cost one GEMM for all inputs together, and each input one streaming
pass.

    inspect/<layer>  ->  uncertain/<group>  ->  gather/<group>/<layer>  ->  movable/<group>

A group's layers lie on different nodes, so the uncertain units are gathered where their layer is stored. The
squared separations in disjoint parts of the features add up to a lower bound of s_u², which also serves. So a
group of many layers measures them by layer, and a classifier on the rows that each input holds.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import TensorSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.alignment.attachments import Attachment, Step
from fedmerge.merge.alignment.matching import InputReader, compute_margins
from fedmerge.merge.alignment.pinning import (
    HELD_ROWS_KEY,
    are_units_distinct,
    find_reordered_inputs,
    find_restrictions,
    get_anchor_index,
    get_classes_key,
    get_movable_key,
    get_partial_tensor,
    inspect_tensors,
)
from fedmerge.merge.graph import Arrays, MergePlan, TaskContext
from fedmerge.merge.kernels.matching import flatten_tensor, gather_units

MIN_FEATURE_COUNT = 32
"""With fewer features per unit, one large Fisher value can overturn the Euclidean assignment."""

MAX_UNCERTAIN_FRACTION = 0.5
"""An input with a larger fraction of units beyond half their separation is matched without further checks."""

MAX_GATHERED_BYTES = 256 * 2**20
"""Per group. ``find_movable_inputs`` reads the uncertain units of the remaining inputs itself."""


MAX_JOINT_LAYER_COUNT = 8
"""One task measures the separations of so many layers, which it may have to fetch."""


def list_separation_steps(plan: MergePlan, step: Step, may_split: bool) -> list[Step]:
    """Return the parts of ``step`` for ``measure_separations``. ``inspect_layer`` has the classifier."""
    attachments = [item for item in step.attachments if item.tensor.name != get_partial_tensor(plan)]
    layers: dict[str, list[Attachment]] = {}
    for attachment in attachments:
        layers.setdefault(attachment.layer.name, []).append(attachment)
    parts = [replace(step, attachments=tuple(items)) for items in layers.values()]
    parts = [part for part in parts if part.feature_count >= MIN_FEATURE_COUNT]  # Others separate hardly any.
    if may_split and len(parts) > MAX_JOINT_LAYER_COUNT:
        return parts
    return [replace(step, attachments=tuple(attachments))] if attachments else []


def _get_separations_key(step: Step) -> str:
    return f"separations/{step.group}"


def measure_separations(plan: MergePlan, step: Step, context: TaskContext) -> Arrays:
    anchor = InputReader(context, plan, get_anchor_index(plan))
    return {_get_separations_key(step): compute_margins(step, anchor, np.arange(step.size), None)}


def inspect_layer(
    plan: MergePlan, tensors: Sequence[TensorSpec], steps: Sequence[Step], context: TaskContext
) -> Arrays:
    """Return the result of ``inspect_tensors``, with the classifier's separations (inputs, units).

    ``partial/<group>`` (inputs,) marks the inputs that lack some of its rows.
    """
    result = inspect_tensors(plan, tensors, context)
    if (held_rows := result.pop(HELD_ROWS_KEY, None)) is None:
        return result
    anchor, name = InputReader(context, plan, get_anchor_index(plan)), get_partial_tensor(plan)
    masks = {mask.tobytes(): mask for mask in held_rows}

    def measure_rows(step: Step, mask: Array) -> Array:
        if not (rows := np.flatnonzero(mask)).size:
            return np.zeros(step.size, np.float32)
        attachments = tuple(replace(item, indices=(rows, *item.indices[1:])) for item in step.attachments)
        return compute_margins(replace(step, attachments=attachments), anchor, np.arange(step.size), None)

    for step in steps:
        if attachments := tuple(item for item in step.attachments if item.tensor.name == name):
            part = replace(step, attachments=attachments)
            separations = {key: measure_rows(part, mask) for key, mask in masks.items()}
            result[_get_separations_key(step)] = np.array([separations[mask.tobytes()] for mask in held_rows])
            result[f"partial/{step.group}"] = np.asarray(~held_rows.all(axis=1))
    return result


def find_uncertain_units(
    plan: MergePlan,
    step: Step,
    inspection_keys: Sequence[str],
    separation_keys: Sequence[str] | None,
    context: TaskContext,
) -> Arrays:
    """Return bool ``is_movable`` (inputs,), ``units/<input>`` for the other inputs with uncertain units, and
    the group's restrictions. Return nothing if no input can need matching.

    Without ``separation_keys``, it measures the separations itself.
    """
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
    if separation_keys is None:
        parts = list_separation_steps(plan, step, may_split=False)
        inspections += [measure_separations(plan, part, context) for part in parts]
    inspections += map(context.get_result, separation_keys or ())
    distances, separations, is_partial = (
        np.asarray(sum(inspection.get(f"{name}/{step.group}", 0) for inspection in inspections))
        for name in ("distances", "separations", "partial")
    )
    is_uncertain = 4 * distances >= separations
    counts = is_uncertain.sum(axis=1)
    # The comparison of uncertain units would count the rows that an input lacks.
    is_movable = (counts > np.where(is_partial, 0, MAX_UNCERTAIN_FRACTION * step.size)) | is_reordered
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
