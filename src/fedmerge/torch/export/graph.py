"""Builds the operations of a backbone, with the arithmetic of arrays."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike

from fedmerge.formats.backbone import Backbone, Constant, FirstLayer, Operation, Shape, infer_shape


class ExportError(Exception):
    """The model does something that a backbone cannot express. The message says what."""


@dataclass(frozen=True, eq=False)
class Node:
    """The result of operation ``index``. Methods accept negative axes, and numbers in place of nodes."""

    graph: "Graph"
    index: int
    shape: Shape

    @property
    def ndim(self) -> int:
        return len(self.shape)

    def apply(self, operator: str, *others: "Operand", attributes: Iterable[int] = ()) -> "Node":
        return self.graph.add_operation(operator, (self, *others), attributes)

    def __add__(self, other: "Operand") -> "Node":
        return self.apply("add", other)

    def __sub__(self, other: "Operand") -> "Node":
        return self.apply("subtract", other)

    def __rsub__(self, other: float) -> "Node":
        return self.graph.add_operation("subtract", (other, self))

    def __mul__(self, other: "Operand") -> "Node":
        return self if other == 1 else self.apply("multiply", other)

    def __truediv__(self, other: "Operand") -> "Node":
        return self.apply("divide", other)

    def __rtruediv__(self, other: float) -> "Node":
        return self.graph.add_operation("divide", (other, self))

    def reshape(self, *shape: int) -> "Node":
        """One length may be -1."""
        shape = tuple(math.prod(self.shape) // -math.prod(shape) if size < 0 else size for size in shape)
        operator, operands, _ = self.graph.operations[self.index]
        source = self.graph.nodes[operands[0]] if operator == "reshape" else self
        return source if shape == source.shape else source.apply("reshape", attributes=shape)

    def broadcast(self, *shape: int) -> "Node":
        return self if shape == self.shape else self.apply("broadcast", attributes=shape)

    def permute(self, *axes: int) -> "Node":
        return self.apply("permute", attributes=[axis % self.ndim for axis in axes])

    def move_axis(self, source: int, target: int) -> "Node":
        axes = list(range(self.ndim))
        axes.insert(target % self.ndim, axes.pop(source))
        return self.permute(*axes)

    def slice_axis(self, axis: int, start: int | None, stop: int | None, step: int = 1) -> "Node":
        length = self.shape[axis]
        bounds = slice(start, stop, min(step, length)).indices(length)
        return (
            self if bounds == (0, length, 1) else self.apply("slice", attributes=(axis % self.ndim, *bounds))
        )

    def reduce_axes(self, operator: str, axes: Iterable[int]) -> "Node":
        """The ``axes`` remain, with the length 1."""
        node = self
        for axis in sorted(axis % self.ndim for axis in axes if self.shape[axis] > 1):
            node = node.apply(operator, attributes=[axis])
        return node

    def average_axes(self, axes: Iterable[int]) -> "Node":
        total = self.reduce_axes("sum", axes)
        return total * (math.prod(total.shape) / math.prod(self.shape))

    def pad_axis(self, axis: int, before: int, after: int, value: float = 0.0) -> "Node":
        """A negative width removes elements."""
        axis %= self.ndim
        parts = [self.slice_axis(axis, max(-before, 0), self.shape[axis] + min(after, 0))]
        for position, width in ((1, after), (0, before)):
            if width > 0:
                shape = (*self.shape[:axis], width, *self.shape[axis + 1 :])
                parts.insert(position, self.graph.add_constant(value).broadcast(*shape))
        return self.graph.add_operation("concatenate", parts, [axis]) if len(parts) > 1 else parts[0]


Operand = Node | float


class Graph:
    """Equal operations share one node. ``nodes[0]`` is the input."""

    def __init__(self, input_shape: Shape) -> None:
        self.operations: list[Operation] = []
        self.nodes: list[Node] = []
        self._indices: dict[Operation, int] = {}
        self._sources: dict[Constant | str, int] = {}
        self._add_node(("input", (), (0,)), input_shape)

    def _add_node(self, operation: Operation, shape: Shape) -> Node:
        if self._indices.setdefault(operation, len(self.nodes)) == len(self.nodes):
            self.operations.append(operation)
            self.nodes.append(Node(self, len(self.nodes), shape))
        return self.nodes[self._indices[operation]]

    def _add_source(self, operator: str, source: Constant | str, shape: Shape) -> Node:
        return self._add_node((operator, (), (self._sources.setdefault(source, len(self._sources)),)), shape)

    def add_tensor(self, name: str, shape: Shape) -> Node:
        return self._add_source("tensor", name, shape)

    def add_constant(self, values: ArrayLike) -> Node:
        """An axis along which ``values`` repeats is stored once."""
        with np.errstate(over="ignore"):
            array = np.asarray(values, np.float32)
        shape = array.shape
        for axis in range(array.ndim):
            first = array.take([0], axis)
            array = first if (array == first).all() else array
        return self._add_source("constant", Constant.from_array(array), array.shape).broadcast(*shape)

    def add_operation(
        self, operator: str, operands: Sequence[Operand], attributes: Iterable[int] = ()
    ) -> Node:
        nodes = [item if isinstance(item, Node) else self.add_constant(item) for item in operands]
        operation = operator, tuple(node.index for node in nodes), tuple(attributes)
        # The limit applies to the finished backbone, which omits the operations of a large head.
        shape = infer_shape(operator, [node.shape for node in nodes], operation[2], limits_size=False)
        return self._add_node(operation, shape)

    def find_ancestors(self, node: Node) -> set[int]:
        """Return the operations that ``node`` needs, its own included."""
        ancestors = {node.index}
        for index in range(node.index, 0, -1):
            ancestors.update(self.operations[index][1] if index in ancestors else ())
        return ancestors

    def create_backbone(self, features: Node, first_layer: tuple[list[str], Node] | None) -> Backbone:
        """Keep what ``features`` needs. ``first_layer`` is dropped if a path bypasses its input."""
        indices = {old: new for new, old in enumerate(sorted({0} | self.find_ancestors(features)))}
        sources = list(self._sources)
        used_sources: dict[str, list[Constant | str]] = {"tensor": [], "constant": []}
        operations = []
        for operator, operands, attributes in map(self.operations.__getitem__, indices):
            if operator in used_sources:
                used_sources[operator].append(sources[attributes[0]])
                attributes = (len(used_sources[operator]) - 1,)
            operations.append((operator, tuple(indices[operand] for operand in operands), attributes))
        backbone = Backbone.model_validate(
            {
                "input_shape": self.nodes[0].shape,
                "tensor_names": used_sources["tensor"],
                "constants": used_sources["constant"],
                "operations": operations,
            }
        )
        if first_layer is None or (operand := indices.get(first_layer[1].index)) is None:
            return backbone
        if len(operations) - 1 in backbone.find_dependents(0, operand):
            return backbone
        name, *other_names = first_layer[0]
        layer = FirstLayer(name=name, operand=operand, other_names=tuple(other_names))
        return backbone.model_copy(update={"first_layer": layer})
