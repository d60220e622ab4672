"""Tensors that share a storage. An assignment to one of them changes the value of the others."""

from dataclasses import dataclass
from typing import NamedTuple

from fedmerge.formats.backbone import Shape
from fedmerge.torch.export.graph import ExportError, Node


@dataclass
class _Storage:
    node: Node


class _Step(NamedTuple):
    """Reshapes a value to ``shape``, and applies ``operator``."""

    shape: Shape
    operator: str
    attributes: tuple[int, ...]

    def select_elements(self, whole: Node) -> Node:
        return whole.reshape(*self.shape).apply(self.operator, attributes=self.attributes)

    def replace_elements(self, whole: Node, part: Node) -> Node:
        """Return ``whole`` with ``part`` in place of the result of ``select_elements``."""
        if self.operator == "permute":
            return part.permute(*map(self.attributes.index, range(part.ndim)))
        if self.operator != "slice" or self.attributes[3] != 1:
            raise ExportError("it assigns to an expanded view, or to a slice with a step")
        (axis, start, stop, _), whole = self.attributes, whole.reshape(*self.shape)
        before = [whole.slice_axis(axis, 0, start)] if start else []
        after = [whole.slice_axis(axis, stop, None)] if stop < self.shape[axis] else []
        return whole.graph.add_operation("concatenate", [*before, part, *after], [axis])


@dataclass(frozen=True)
class View:
    """The elements that ``steps`` select from the current value of ``storage``, with the ``shape``."""

    storage: _Storage
    steps: tuple[_Step, ...]
    shape: Shape

    @classmethod
    def create_storage(cls, node: Node) -> "View":
        return cls(_Storage(node), (), node.shape)

    def derive_view(self, node: Node) -> "View":
        """``node`` must follow from the result of ``read_node`` by operators that only select elements."""
        source, shape, steps = _skip_reshape(self.read_node()), node.shape, []
        while (node := _skip_reshape(node)) is not source:
            operator, (operand,), attributes = node.graph.operations[node.index]
            node = node.graph.nodes[operand]
            steps.append(_Step(node.shape, operator, attributes))
        return View(self.storage, (*self.steps, *reversed(steps)), shape)

    def read_node(self) -> Node:
        return self._list_values()[-1].reshape(*self.shape)

    def write_node(self, node: Node) -> None:
        values = self._list_values()
        for step in reversed(self.steps):
            node = node.reshape(*values.pop().shape)
            node = step.replace_elements(values[-1], node)
        self.storage.node = node.reshape(*self.storage.node.shape)

    def _list_values(self) -> list[Node]:
        """Return the storage's value, and the result of each step."""
        values = [self.storage.node]
        for step in self.steps:
            values.append(step.select_elements(values[-1]))
        return values


def _skip_reshape(node: Node) -> Node:
    operator, operands, _ = node.graph.operations[node.index]
    return node.graph.nodes[operands[0]] if operator == "reshape" else node
