"""Finds a head that is not a plain linear layer: the trace proposes tensors, and a fit verifies them."""

import math
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Literal

from torch import Tensor, nn

from fedmerge.formats.head import HeadSpec
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import MAX_FEATURE_COUNT
from fedmerge.torch.model.head import fit_head_function
from fedmerge.torch.model.operations import PRODUCTS
from fedmerge.torch.spec.tracing import Operation, Trace, Value

_CLASS_AXES: tuple[Literal[0, 1], ...] = (0, 1)


def add_head(
    layout: ModelSpec, model: nn.Module, tensors: Mapping[str, Tensor], trace: Trace, inputs: Any
) -> ModelSpec:
    """Return ``layout`` with a ``head``, if it has no classifier and the logits of ``trace`` are a head's."""
    if layout.classifier is None:
        for head in _propose_heads(layout, trace):
            if layout.can_hold_head(head) and fit_head_function(model, head, tensors, inputs):
                name = next(layer.name for layer in layout.layers if layer.weight == head.weight)
                return layout.model_copy(update={"classifier": name, "head": head})
    return layout


def _find_constant_values(trace: Trace) -> dict[Value, set[str]]:
    """Return the names of the state tensors behind each value that does not depend on the model's input."""
    sources = {value: {name} for name, value in trace.state_values.items()}
    for operation in trace.operations:
        inputs = operation.inputs[:1] if operation.call.name in ("to", "type_as") else operation.inputs
        if all(value in sources or not (value.producer or value.is_model_input) for value in inputs):
            names = set[str]().union(*(sources.get(value, ()) for value in inputs))
            sources.update(dict.fromkeys(operation.outputs, names))
    return sources


def _list_head_operations(trace: Trace) -> list[Operation]:
    """Return the operations behind the logits, from the last one back to a matrix product; or none."""
    needed, operations = {trace.logits}, []
    for operation in reversed(trace.operations):
        if not needed.isdisjoint(operation.outputs):
            operations.append(operation)
            needed.update(operation.inputs)
            if operation.call.name in PRODUCTS:
                return operations
    return []


def _determines_logits(constants: Iterable[Value], product: Operation, trace: Trace) -> bool:
    """A fit on two samples cannot detect another path to the logits: a routed expert, or a second head."""
    values = {*constants, *product.inputs}
    for operation in trace.operations:
        is_other_product = operation.call.name in PRODUCTS and operation is not product
        if values.issuperset(operation.inputs) and not is_other_product:
            values.update(operation.outputs)
    return trace.logits in values


def _propose_heads(layout: ModelSpec, trace: Trace) -> Iterator[HeadSpec]:
    class_count, sources = math.prod(trace.logits.shape[1:]), _find_constant_values(trace)
    operations = _list_head_operations(trace)
    if class_count < 2 or not operations or not _determines_logits(sources, operations[-1], trace):
        return

    def list_shapes(selected: list[Operation]) -> dict[str, tuple[int, ...]]:
        names = {
            name for operation in selected for value in operation.inputs for name in sources.get(value, ())
        }
        return {
            item.name: item.shape for item in layout.tensors if item.name in names and item.has_importance
        }

    factor_shapes = list_shapes(operations[-1:])
    vectors = [name for name, shape in list_shapes(operations).items() if math.prod(shape) == class_count]
    for weight, shape in factor_shapes.items():
        others: list[str | None] = [name for name in vectors if name != weight]
        if len(others) > 2 or math.prod(shape) > class_count * MAX_FEATURE_COUNT:
            continue
        first, second = (*others, None, None)[:2]
        for axis in (axis for axis in _CLASS_AXES if shape[axis : axis + 1] == (class_count,)):
            for bias, magnitude in dict.fromkeys([(first, second), (second, first)]):
                for normalizes_rows in (True,) if magnitude else (False, True):
                    yield HeadSpec(
                        weight=weight,
                        bias=bias,
                        magnitude=magnitude,
                        normalizes_rows=normalizes_rows,
                        class_axis=axis,
                    )
