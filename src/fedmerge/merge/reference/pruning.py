"""Moves slices toward the input, so that elements that nothing reads are not computed.

A transformer whose head reads the class token then runs most of its last block on that token alone. Every
remaining element has the same operands as before, and so the same bits.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from fedmerge.formats.backbone import BINARY_OPERATORS, UNARY_OPERATORS, Operation, Shape, infer_shape

_BROADCASTING_OPERATORS = (*UNARY_OPERATORS, *BINARY_OPERATORS, "where", "sum", "max")


class _Selection(NamedTuple):
    """The elements ``value.reshape(-1, length, stride)[:, start:stop]``."""

    length: int
    stride: int
    start: int
    stop: int

    def find_axis(self, shape: Shape) -> int | None:
        """Return the axis that has the selected one as a factor."""
        for axis in range(len(shape)):
            stride = math.prod(shape[axis + 1 :])
            if self.stride % stride == 0 and stride * shape[axis] % (self.length * self.stride) == 0:
                return axis
        return None

    def reduce_shape(self, shape: Shape) -> Shape:
        if (axis := self.find_axis(shape)) is None:
            return (math.prod(shape) // self.length * (self.stop - self.start),)
        return (*shape[:axis], shape[axis] // self.length * (self.stop - self.start), *shape[axis + 1 :])


def prune_operations(
    operations: Mapping[int, Operation], input_shapes: Mapping[int, Shape]
) -> tuple[dict[int, Operation], dict[int, Shape]]:
    """Return operations with the same last result, in topological order, and the shapes of all values.

    ``input_shapes`` describes the operands that are not in ``operations``. New values have negative indices.
    """
    shapes = dict(input_shapes)
    for index, (operator, operands, attributes) in operations.items():
        shapes[index] = infer_shape(operator, [shapes[item] for item in operands], attributes)
    selections, operand_selections = _assign_selections(operations, shapes)
    pruned, pruned_shapes = dict[int, Operation](), dict(input_shapes)

    def add_operation(operator: str, *operands: int, attributes: Shape, index: int | None = None) -> int:
        index = -1 - len(pruned) if index is None else index
        pruned[index] = operator, operands, attributes
        pruned_shapes[index] = infer_shape(operator, [pruned_shapes[item] for item in operands], attributes)
        return index

    def select_operand(index: int, selection: _Selection | None) -> int:
        if selection is None or index in selections:
            return index
        length, stride, start, stop = selection
        shape = (math.prod(shapes[index]) // (length * stride), length, stride)
        whole = add_operation("reshape", index, attributes=shape)
        part = add_operation("slice", whole, attributes=(1, start, stop, 1))
        return add_operation("reshape", part, attributes=selection.reduce_shape(shapes[index]))

    for index, (operator, operands, attributes) in operations.items():
        if index in selections:
            operands = tuple(map(select_operand, operands, operand_selections[index]))
            attributes = (
                selections[index].reduce_shape(shapes[index]) if operator == "reshape" else attributes
            )
        elif operator == "slice" and operands[0] in selections:
            operator, attributes = "reshape", shapes[index]
        add_operation(operator, *operands, attributes=attributes, index=index)
    return pruned, pruned_shapes


def _assign_selections(
    operations: Mapping[int, Operation], shapes: Mapping[int, Shape]
) -> tuple[dict[int, _Selection], dict[int, Sequence[_Selection | None]]]:
    """Return the part that each pruned operation computes, and the parts of its operands that it reads."""
    selections, operand_selections = dict[int, _Selection](), dict[int, Sequence[_Selection | None]]()
    requests: defaultdict[int, set[_Selection | None]] = defaultdict(set)
    for index, operation in reversed(list(operations.items())):
        operator, operands, attributes = operation
        parts: Sequence[_Selection | None] = [None] * len(operands)
        selection = next(iter(requests[index])) if len(requests[index]) == 1 else None
        if selection and (selected := _select_operands(operation, shapes[index], shapes, selection)):
            selections[index] = selection
            parts = operand_selections[index] = selected
        elif operator == "slice" and attributes[3] == 1 and shapes[index] != (shape := shapes[operands[0]]):
            axis, start, stop, _ = attributes
            parts = [_Selection(shape[axis], math.prod(shape[axis + 1 :]), start, stop)]
        for operand, part in zip(operands, parts, strict=True):
            requests[operand].add(part)
    return selections, operand_selections


def _select_operands(
    operation: Operation, shape: Shape, shapes: Mapping[int, Shape], selection: _Selection
) -> list[_Selection | None]:
    """Return the part of each operand that ``selection`` of the result needs; none if that is unknown."""
    operator, operands, attributes = operation
    if (axis := selection.find_axis(shape)) is None:
        return []
    stride = selection.stride // math.prod(shape[axis + 1 :])

    def select_axis(operand: int, operand_axis: int) -> _Selection | None:
        if operand_axis < 0 or shapes[operand][operand_axis] == 1:
            return None
        return selection._replace(stride=stride * math.prod(shapes[operand][operand_axis + 1 :]))

    if operator == "reshape":
        return [selection]
    if operator == "permute":
        return [select_axis(operands[0], attributes[axis])]
    if operator == "matmul" and axis == len(shape) - 2:
        return [select_axis(operands[0], axis), None]
    if operator in _BROADCASTING_OPERATORS or (operator == "matmul" and axis < len(shape) - 2):
        return [select_axis(operand, axis + len(shapes[operand]) - len(shape)) for operand in operands]
    return []
