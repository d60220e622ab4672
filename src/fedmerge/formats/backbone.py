"""The backbone: the model's computation from its input to the classifier's features, as array operations.

It is data, not code: there are no loops, and parsing bounds the shape of every value.
"""

import base64
import math
import zlib
from collections.abc import Mapping, Sequence
from functools import cached_property
from itertools import zip_longest
from typing import TYPE_CHECKING, Self

from pydantic import Field, NonNegativeInt, PositiveInt

from fedmerge.formats.schema import Schema

if TYPE_CHECKING:  # Commands that only parse a spec start without NumPy.
    from fedmerge.formats.dtypes import Array

MAX_OPERATION_COUNT = 16_384
MAX_ELEMENT_COUNT = 1 << 27
"""Of a computed value, and of all constants together."""
MAX_CONSTANT_BYTES = 128 * 1024
"""Of all constants together, encoded. Every catalog change stores the spec again."""
_MAX_AXIS_COUNT = 16

UNARY_OPERATORS = ("sqrt", "exp", "log", "erf", "floor")
BINARY_OPERATORS = ("add", "subtract", "multiply", "divide", "maximum", "minimum", "greater", "equal")
_VIEW_OPERATORS = ("reshape", "broadcast", "permute", "slice", "windows")
_ELEMENT_COST = 32

Shape = tuple[int, ...]
Operation = tuple[str, tuple[NonNegativeInt, ...], tuple[NonNegativeInt, ...]]
"""The operator, the indices of the earlier operations that are its operands, and its integer attributes."""


class Constant(Schema):
    """``values`` is the Base64 of the zlib stream of little-endian float32 elements."""

    shape: tuple[PositiveInt, ...]
    values: str

    @classmethod
    def from_array(cls, array: "Array") -> Self:
        content = zlib.compress(array.astype("<f4").tobytes(), 9)
        return cls(shape=array.shape, values=base64.b64encode(content).decode())

    def decode_bytes(self) -> bytes:
        content = zlib.decompressobj().decompress(base64.b64decode(self.values), 4 * math.prod(self.shape))
        if len(content) != 4 * math.prod(self.shape):
            raise ValueError(f"it has {len(content)} bytes for the shape {self.shape}")
        return content


class FirstLayer(Schema):
    """The features depend on the input only through operation ``operand``, which the layer ``name`` reads.

    So do the layers ``other_names``, such as an adapter beside it.
    """

    name: str
    operand: NonNegativeInt
    other_names: tuple[str, ...] = Field(default=(), exclude_if=lambda value: not value)


class Backbone(Schema):
    """Operation 0 is a batch of ``input_shape``, and the last one its features. All values are float32.

    ``docs/reference/formats.md`` defines the operators.
    """

    input_shape: tuple[PositiveInt, ...] = Field(min_length=2)
    tensor_names: tuple[str, ...]
    constants: tuple[Constant, ...] = ()
    operations: tuple[Operation, ...] = Field(min_length=1, max_length=MAX_OPERATION_COUNT)
    first_layer: FirstLayer | None = None

    @property
    def batch_size(self) -> int:
        return self.input_shape[0]

    @cached_property
    def last_readers(self) -> dict[int, int]:
        return {operand: index for index, item in enumerate(self.operations) for operand in item[1]}

    def find_dependents(self, source: int, excluded: int | None = None) -> set[int]:
        """Return ``source``, and the operations that depend on it other than through ``excluded``."""
        dependents = {source} - {excluded}
        for index, (_, operands, _) in enumerate(self.operations):
            if index != excluded and not dependents.isdisjoint(operands):
                dependents.add(index)
        return dependents

    def infer_shapes(self, tensor_shapes: Mapping[str, Shape]) -> list[Shape]:
        """Return the shape of each operation's result. Raise ``ValueError`` if an operation is invalid."""
        sources = {
            "input": [self.input_shape],
            "tensor": [tensor_shapes[name] for name in self.tensor_names],
            "constant": [constant.shape for constant in self.constants],
        }
        shapes: list[Shape] = []
        for index, (operator, operands, attributes) in enumerate(self.operations):
            try:
                if operator in sources and not operands and len(attributes) == 1:
                    shapes.append(sources[operator][attributes[0]])
                else:
                    shapes.append(infer_shape(operator, [shapes[item] for item in operands], attributes))
            except (IndexError, ValueError) as error:
                raise ValueError(f"backbone operation {index} is invalid: {error}") from None
            if (operator == "input") != (index == 0):
                raise ValueError("backbone operation 0, and no other, must be the input")
        return shapes

    def estimate_cost(self, tensor_shapes: Mapping[str, Shape]) -> int:
        """Return the work for one sample, in multiply-adds of a matrix product."""
        shapes, cost = self.infer_shapes(tensor_shapes), 0
        for index in self.find_dependents(0):
            operator, operands, _ = self.operations[index]
            if operator not in _VIEW_OPERATORS:
                depth = shapes[operands[0]][-1] if operator == "matmul" else 0
                shape = shapes[operands[0] if operator in ("sum", "max") else index]
                cost += (_ELEMENT_COST + depth) * math.prod(shape)
        return cost // self.batch_size

    def validate_operations(self, tensor_shapes: Mapping[str, Shape], feature_count: int) -> None:
        """Raise ``ValueError`` unless the operations are valid and give ``feature_count`` features."""
        if unknown_names := [name for name in self.tensor_names if name not in tensor_shapes]:
            raise ValueError(f"the backbone reads {unknown_names[0]!r}, which is unknown or the classifier's")
        for shape in (self.input_shape, (1 + sum(math.prod(item.shape) for item in self.constants),)):
            _check_size(shape)
        if (size := sum(len(constant.values) for constant in self.constants)) > MAX_CONSTANT_BYTES:
            raise ValueError(f"the backbone's constants have {size} bytes; the limit is {MAX_CONSTANT_BYTES}")
        for index, constant in enumerate(self.constants):
            try:
                constant.decode_bytes()
            except (ValueError, zlib.error) as error:
                raise ValueError(f"backbone constant {index} is invalid: {error}") from None
        shapes, last = self.infer_shapes(tensor_shapes), len(self.operations) - 1
        if shapes[last] != (self.batch_size, feature_count) or last not in self.find_dependents(0):
            raise ValueError(
                f"the backbone's result has the shape {shapes[last]}; expected a function of the input with "
                f"the shape {(self.batch_size, feature_count)}"
            )
        if self.first_layer and last in self.find_dependents(0, self.first_layer.operand):
            raise ValueError("the backbone's result depends on the input other than through first_layer")


def infer_shape(
    operator: str, shapes: Sequence[Shape], attributes: Sequence[int], *, limits_size: bool = True
) -> Shape:
    """Return the result's shape for operands of ``shapes``. Raise ``ValueError`` if they do not fit."""
    shape = _apply_shape_rule(operator, shapes, attributes)
    if shape is None:
        raise ValueError(f"{operator!r} takes no operands {list(shapes)} with attributes {list(attributes)}")
    if limits_size:
        _check_size(shape)
    return shape


def _broadcast_shapes(*shapes: Sequence[int]) -> Shape:
    axes = [{*lengths} - {1} for lengths in zip_longest(*(shape[::-1] for shape in shapes), fillvalue=1)]
    if any(len(lengths) > 1 for lengths in axes):
        raise ValueError(f"the shapes {list(shapes)} do not broadcast")
    return tuple(max(lengths, default=1) for lengths in reversed(axes))


def _check_size(shape: Shape) -> None:
    if len(shape) > _MAX_AXIS_COUNT or not 0 < math.prod(shape) <= MAX_ELEMENT_COUNT:
        raise ValueError(f"a value has the shape {shape}; expected 1 to {MAX_ELEMENT_COUNT} elements")


def _apply_shape_rule(operator: str, shapes: Sequence[Shape], attributes: Sequence[int]) -> Shape | None:
    match operator, shapes, attributes:
        case _, [shape], [] if operator in UNARY_OPERATORS:
            return shape
        case _, [_, _], [] if operator in BINARY_OPERATORS:
            return _broadcast_shapes(*shapes)
        case "where", [_, _, _], []:
            return _broadcast_shapes(*shapes)
        case "reshape", [shape], _ if math.prod(shape) == math.prod(attributes):
            return tuple(attributes)
        case "broadcast", [shape], _ if _broadcast_shapes(shape, attributes) == tuple(attributes):
            return tuple(attributes)
        case "permute", [shape], _ if sorted(attributes) == list(range(len(shape))):
            return tuple(shape[axis] for axis in attributes)
        case "matmul", [left, right], [] if min(map(len, shapes)) > 1:
            return (*left[:-1], right[-1]) if (*left[:-2], left[-1]) == right[:-1] else None
        case _, [shape, *_], [axis, *_] if axis < len(shape):
            lengths = _apply_axis_rule(operator, shapes, axis, attributes[1:])
            return None if lengths is None else (*shape[:axis], *lengths, *shape[axis + 1 :])
    return None


def _apply_axis_rule(
    operator: str, shapes: Sequence[Shape], axis: int, attributes: Sequence[int]
) -> Shape | None:
    """Return the lengths that replace ``axis`` of the first operand."""
    length = shapes[0][axis]
    match operator, shapes, attributes:
        case "sum" | "max", [_], []:
            return (1,)
        case "slice", [_], [start, stop, step] if stop <= length and step <= length:
            return (len(range(start, stop, step)),)
        case "windows", [_], [size, step] if size <= length and 0 < step <= length:
            return (length - size) // step + 1, size
        case "take", [_, index_shape], []:
            return index_shape
        case "concatenate", _, [] if len({(shape[:axis], shape[axis + 1 :]) for shape in shapes}) == 1:
            return (sum(shape[axis] for shape in shapes),)
    return None
