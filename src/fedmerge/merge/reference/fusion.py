"""Joins consecutive operations that treat each row alone, such as a softmax, into one pass over memory."""

import math
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from fedmerge.formats.backbone import Operation, Shape
from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.row_programs import OPERATORS, run_row_program

_MIN_COLUMN_COUNT = 64  # For shorter rows, the dispatch of an instruction takes longer than its arithmetic.
_LANE_COUNT = 16  # Temporary rows start a whole number of cache lines apart.


class FusedOperations:
    """The ``operations`` compute values of ``row_count`` rows, of which later ones read ``outputs``."""

    def __init__(
        self,
        operations: Mapping[int, Operation],
        shapes: Mapping[int, Shape],
        row_count: int,
        outputs: Sequence[int],
    ) -> None:
        origins: dict[int, int] = {}  # A reshape has the memory of its operand.
        last_readers: dict[int, int] = {}
        for index, (operator, operands, _) in operations.items():
            last_readers |= {origins.setdefault(operand, operand): index for operand in operands}
            origins[index] = origins[operands[0]] if operator == "reshape" else index
        self.inputs = [index for index in origins if index not in operations]
        stored = dict.fromkeys(origins[index] for index in outputs if origins[index] in operations)
        slots = {index: slot for slot, index in enumerate([*self.inputs, *stored])}
        layouts = [_get_layout(shapes[index]) for index in slots]
        self._row_count, self._stored_shapes = row_count, [shapes[index] for index in stored]
        self._outputs = [(index, slots[origins[index]], shapes[index]) for index in outputs]
        array_count, free_slots, instructions = len(slots), list[int](), []

        def allocate_row(width: int) -> int:
            for slot in free_slots:
                if layouts[slot][1] == width:
                    free_slots.remove(slot)
                    return slot
            layouts.append((1, width))
            return len(layouts) - 1

        for index, (operator, operands, _) in operations.items():
            if operator == "reshape":
                continue
            sources = [origins[operand] for operand in operands]
            if index not in slots:  # It never overlaps an operand, or the loops would not be vectorised.
                slots[index] = allocate_row(shapes[index][-1])
            left, right = slots[sources[0]], slots[sources[-1]]
            if operator in ("sum", "max"):
                free_slots.append(right := allocate_row(layouts[left][1]))
            instructions.append((OPERATORS.index(operator), left, right, slots[index]))
            free_slots += {slots[i] for i in sources if last_readers[i] == index and slots[i] >= array_count}
        self._instructions = np.array(instructions, np.int64).reshape(-1, 4)
        self._layouts = np.array(layouts, np.int64)
        sizes = -(-self._layouts[array_count:, 1] // _LANE_COUNT) * _LANE_COUNT
        self._scratch_size, self._scratch_offsets = int(sizes.sum()), 4 * (np.cumsum(sizes) - sizes)

    def compute_outputs(self, inputs: Sequence[Array]) -> dict[int, Array]:
        """``inputs`` are the C-contiguous float32 values of ``self.inputs``."""
        arrays = [*inputs, *(np.empty(shape, np.float32) for shape in self._stored_shapes)]
        scratch = np.empty(self._scratch_size + _LANE_COUNT, np.float32)
        start = scratch.ctypes.data + -scratch.ctypes.data % (4 * _LANE_COUNT)
        addresses = np.concatenate([[array.ctypes.data for array in arrays], start + self._scratch_offsets])
        run_row_program(self._instructions, self._layouts, addresses, self._row_count)
        return {index: arrays[slot].reshape(shape) for index, slot, shape in self._outputs}


def group_operations(
    operations: Mapping[int, Operation], shapes: Mapping[int, Shape], last_readers: Mapping[int, int]
) -> Iterator[tuple[Sequence[int], FusedOperations | None]]:
    """Yield the indices of ``operations`` in order, in groups that are fused where that is possible."""
    indices, start = list(operations), 0
    while start < len(indices):
        stop, (operator, operands, _) = start, operations[indices[start]]
        layout = _get_layout(shapes[operands[0] if operator in ("sum", "max") else indices[start]])
        if operator != "reshape" and layout[1] >= _MIN_COLUMN_COUNT:
            while stop < len(indices) and _is_fusable(
                operations[indices[stop]], indices[stop], shapes, layout
            ):
                stop += 1
        group = {index: operations[index] for index in indices[start:stop]}
        outputs = [index for index in group if last_readers.get(index) not in group]
        yield (
            (list(group), FusedOperations(group, shapes, layout[0], outputs))
            if group
            else ([indices[start]], None)
        )
        start += len(group) or 1


def _get_layout(shape: Shape) -> tuple[int, int]:
    """Return the numbers of rows and of columns."""
    return math.prod(shape[:-1]), math.prod(shape[-1:])


def _is_fusable(
    operation: Operation, index: int, shapes: Mapping[int, Shape], layout: tuple[int, int]
) -> bool:
    """Return whether row i of the result needs only row i of each operand, where shorter operands repeat."""
    (operator, operands, attributes), shape = operation, shapes[index]
    if not shape or _get_layout(shape) not in (layout, (layout[0], 1)):
        return False
    if operator == "reshape":
        return _get_layout(shapes[operands[0]]) == _get_layout(shape)
    if operator in ("sum", "max"):
        return attributes[0] == len(shape) - 1 and _get_layout(shapes[operands[0]]) == layout
    return operator in OPERATORS and all(_has_periodic_rows(shapes[item], shape) for item in operands)


def _has_periodic_rows(shape: Shape, result_shape: Shape) -> bool:
    """Return whether broadcasting ``shape`` to ``result_shape`` repeats only the whole sequence of rows."""
    first_axis = next((axis for axis, length in enumerate(shape) if length > 1), len(shape))
    return shape[first_axis:-1] == result_shape[len(result_shape) - len(shape) + first_axis : -1]
