"""Decides, before any matching, which inputs keep the order of a group.

A tensor that is identical in every input must be published bit for bit, but matching could
swap two nearly dead units to suit the next layer. So units whose frozen slices are equal form a class,
and a unit moves only to an index of its class. That also restores the anchor's order in a frozen tensor
that a member has reordered, however far the other tensors have moved.

A group's *classes* are an integer array (1, units) if every input has the frozen tensors in one order.
Otherwise they are (inputs + 1, units), with the anchor in the last row.

The same pass measures the distances that ``separation.py`` needs.
"""

import math
from collections.abc import Iterable, Sequence

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import Segment, TensorSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.alignment.attachments import Step
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, TaskContext
from fedmerge.merge.kernels.matching import flatten_tensor, sum_squared_differences
from fedmerge.merge.omission import is_omitted_by_all
from fedmerge.merge.parallel import list_streaming_blocks, map_in_parallel

HELD_ROWS_KEY = "held_rows"
_PREFIX_LENGTH = 1024  # Trained tensors differ within their first elements, so the rest is never compared.


def get_classes_key(group: str) -> str:
    return f"classes/{group}"


def get_movable_key(group: str) -> str:
    return f"movable/{group}"


def get_anchor_index(plan: MergePlan) -> int:
    return BASE_INDEX if plan.has_base else 0


def get_own_base_index(plan: MergePlan, input_index: int) -> int:
    """Return the index of the model that the input was trained from, or else that of the round's base."""
    base_index = plan.get_base_index(input_index)
    return BASE_INDEX if base_index is None else base_index


def get_partial_tensor(plan: MergePlan) -> str | None:
    """Return the name of the classifier's weight, if an input may lack some of the rows that the base has.

    Alignment reads those rows as 0. They add the same cost to every assignment, so tests ignore them.
    """
    if not plan.has_base or plan.spec.class_names is None:
        return None
    weight = plan.spec.tensors_by_name[plan.spec.class_tensor_names[0]]
    return None if any(weight.axes[:1]) else weight.name


def inspect_tensors(plan: MergePlan, tensors: Iterable[TensorSpec], context: TaskContext) -> Arrays:
    """Return ``classes/<group>``, ``trained/<group>``, and ``distances/<group>`` (inputs, units).

    Units of different classes must not be exchanged. A group is trained if a parameter of it is not frozen.
    The distances are the part that ``tensors`` contribute to each unit's squared distance from the anchor.
    Of ``get_partial_tensor``, they cover only the rows that ``HELD_ROWS_KEY`` (inputs, rows) marks.
    """
    result: Arrays = {}
    for tensor in tensors:
        arrays = _read_frozen_arrays(plan, tensor, context)
        for axis, segment in _list_segments(tensor):
            size, key = plan.spec.group_sizes[segment.group], get_classes_key(segment.group)
            if arrays:
                classes = _classify_units(arrays, axis, segment, size)
                if classes.any():
                    result[key] = _intersect_classes([classes, result.get(key, classes)])
            elif tensor.has_importance:
                result[f"trained/{segment.group}"] = np.array(True)
        if tensor.has_importance:
            _add_distances(plan, tensor, context, result)
    return result


def find_restrictions(step: Step, inspections: Sequence[Arrays]) -> Arrays | None:
    """Return the group's classes if frozen tensors restrict the matching, or None if they forbid it."""
    key = get_classes_key(step.group)
    partitions = [inspection[key] for inspection in inspections if key in inspection]
    if not partitions:
        return {}
    classes = _intersect_classes(partitions)
    # Tensors that disagree on an input's order were not reordered by one permutation of this group.
    classes[(np.sort(classes) != np.sort(classes[-1])).any(axis=1)] = classes[-1]
    if find_reordered_inputs(classes).any():
        return {key: classes}
    is_trained = any(f"trained/{step.group}" in inspection for inspection in inspections)
    return {key: classes[-1:]} if is_trained and not are_units_distinct(classes) else None


def find_reordered_inputs(classes: Array) -> Array:
    """Return bool (inputs,), or (1,) for all: whether an input's classes are not in the anchor's order."""
    return np.asarray((classes[: max(len(classes) - 1, 1)] != classes[-1]).any(axis=1))


def are_units_distinct(classes: Array) -> bool:
    """Return whether each unit has its own class, so that the classes determine every permutation."""
    return bool(np.unique(classes[-1]).size == classes.shape[1])


def select_classes(classes: Array, input_index: int) -> tuple[Array, Array]:
    """Return the class of each unit of an input, and that of each unit of the anchor."""
    return classes[min(input_index, len(classes) - 1)], classes[-1]


def _list_segments(tensor: TensorSpec) -> list[tuple[int, Segment]]:
    return [(axis, segment) for axis, segments in enumerate(tensor.axes) for segment in segments]


def _add_distances(plan: MergePlan, tensor: TensorSpec, context: TaskContext, result: Arrays) -> None:
    key, row_count, column_count = WEIGHT_PREFIX + tensor.name, tensor.shape[0], math.prod(tensor.shape[1:])
    targets = []
    for axis, segment in _list_segments(tensor):
        size = plan.spec.group_sizes[segment.group]
        # The unit that owns each row (axis 0) or column of the matrix; ``size`` stands for none.
        positions = np.indices(tensor.shape[1:])[axis - 1].reshape(-1) if axis else np.arange(row_count)
        units = (positions - segment.offset) // segment.block_size
        units[(units < 0) | (units >= size)] = size
        distances = result.setdefault(
            f"distances/{segment.group}", np.zeros((len(plan.inputs), size), np.float32)
        )
        targets.append((min(axis, 1), units, distances))
    blocks = list_streaming_blocks(row_count, column_count)
    anchors = [context.read_tensor(get_anchor_index(plan), key, rows) for rows in blocks]
    if is_partial := tensor.name == get_partial_tensor(plan):
        result[HELD_ROWS_KEY] = np.ones((len(plan.inputs), row_count), np.bool_)

    def add_input_distances(index: int) -> None:
        sums = np.zeros(row_count, np.float32), np.zeros(column_count, np.float32)
        for rows, anchor in zip(blocks, anchors, strict=True):
            weights = context.read_tensor(index, key, rows)
            if is_partial and not (is_held := weights.reshape(len(weights), -1).any(axis=1)).all():
                result[HELD_ROWS_KEY][index, rows] = is_held
                weights, anchor = weights[is_held], anchor[is_held]
            row_sums = sums[0][rows][: len(weights)]
            sum_squared_differences(flatten_tensor(weights), flatten_tensor(anchor), row_sums, sums[1])
        for side, units, distances in targets:
            distances[index] += np.bincount(units, sums[side])[: distances.shape[1]]  # Adds in index order.

    map_in_parallel(add_input_distances, range(len(plan.inputs)), tensor.element_count)


def _read_frozen_arrays(plan: MergePlan, tensor: TensorSpec, context: TaskContext) -> list[Array]:
    """Return one array for each row of the classes of ``tensor``, or none if it is trained.

    It is frozen if all inputs hold the anchor's values in any order, or several inputs hold the same tensor.
    """

    def read_array(index: int) -> Array:
        return context.read_tensor(index, WEIGHT_PREFIX + tensor.name)

    indices, anchor = range(len(plan.inputs)), read_array(get_anchor_index(plan))
    if is_omitted_by_all(plan, [tensor.name]) or all(_is_equal(anchor, read_array(i)) for i in indices):
        return [anchor]
    checksum = _sum_bits(anchor)
    if all(_sum_bits(read_array(index)) == checksum for index in indices):
        arrays, values = list(map(read_array, indices)), np.sort(anchor, None)
        if all(_is_equal(anchor, array) or np.array_equal(np.sort(array, None), values) for array in arrays):
            return [*arrays, anchor]
    first = read_array(0)
    return [first] if len(indices) > 1 and all(_is_equal(first, read_array(i)) for i in indices[1:]) else []


def _sum_bits(array: Array) -> int:
    """Return a checksum that does not depend on the order of the elements."""
    dtype = np.dtype(f"u{array.itemsize}")
    return int(array.view(dtype).sum(dtype=dtype))


def _is_equal(first: Array, second: Array) -> bool:
    is_prefix_equal = np.array_equal(first.flat[:_PREFIX_LENGTH], second.flat[:_PREFIX_LENGTH])
    return is_prefix_equal and np.array_equal(first, second)


def _classify_units(arrays: Sequence[Array], axis: int, segment: Segment, unit_count: int) -> Array:
    """Return (arrays, units) class numbers from 0, which are equal for units with equal slices.

    The other axes of several ``arrays`` may be reordered too, so their slices are compared as sorted values.
    """
    indices = slice(segment.offset, segment.offset + unit_count * segment.block_size)
    matrices = (np.moveaxis(array, axis, 0)[indices].reshape(unit_count, -1) for array in arrays)
    if len(arrays) > 1:
        return _number_keys(unit for matrix in matrices for unit in np.sort(matrix)).reshape(-1, unit_count)
    units = next(matrices)
    classes = _number_keys(unit[:_PREFIX_LENGTH] for unit in units)
    return (classes if classes.max() == unit_count - 1 else _number_keys(units))[None]


def _intersect_classes(partitions: Sequence[Array]) -> Array:
    keys = np.stack(np.broadcast_arrays(*partitions), axis=-1)
    return _number_keys(keys.reshape(-1, len(partitions))).reshape(keys.shape[:2])


def _number_keys(keys: Iterable[Array]) -> Array:
    numbers: dict[bytes, int] = {}
    # Adding 0 gives -0.0 the bytes of 0.0.
    return np.array([numbers.setdefault((key + 0).tobytes(), len(numbers)) for key in keys])
