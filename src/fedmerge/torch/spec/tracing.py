"""Recording one forward pass as a graph of operations on tensor shapes."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves, tree_map_only

from fedmerge.errors import InvalidInputError
from fedmerge.torch.data.batches import LOSS_FUNCTION_HINT
from fedmerge.torch.data.copying import copy_item
from fedmerge.torch.model.gradient_graph import create_leaves, find_reached_leaves
from fedmerge.torch.model.inference import Arguments, ModelFunction, prepare_arguments, run_model
from fedmerge.torch.model.operations import Call, OperationMode
from fedmerge.torch.model.snapshots import preserve_attributes
from fedmerge.torch.model.state import index_tensor_names

_RESHAPING_CALLS = ("squeeze", "unsqueeze", "flatten", "view", "reshape")
_VALUE_READERS = frozenset({"array", "numpy", "tolist"})


@dataclass(eq=False)
class Value:
    """A tensor between two writes. ``tensor_name`` is set for the entries of the state dictionary."""

    shape: tuple[int, ...]
    tensor_name: str | None = None
    is_model_input: bool = False
    producer: "Operation | None" = None
    consumers: "list[Operation]" = field(default_factory=list)

    @property
    def ndim(self) -> int:
        return len(self.shape)


@dataclass(eq=False)
class Operation:
    """``call`` has a ``Value`` in place of each tensor argument."""

    call: Call
    inputs: list[Value]
    outputs: list[Value]


@dataclass(frozen=True)
class Trace:
    """``untraced_names`` lists the parameters that reach the logits outside ``operations``.

    That happens in a custom autograd function, a TorchScript function or a C++ extension.
    """

    operations: list[Operation]
    state_values: dict[str, Value]
    logits: Value
    untraced_names: set[str]

    @property
    def reached_names(self) -> list[str]:
        return [name for name, value in self.state_values.items() if value.consumers]

    def list_output_sources(self) -> list[set[str]]:
        """Return the names of the state tensors behind each output that ``collect_outputs`` concatenated."""
        sources = {value: {name} for name, value in self.state_values.items()}
        for operation in self.operations:
            names = set[str]().union(*(sources.get(value, ()) for value in operation.inputs))
            sources.update(dict.fromkeys(operation.outputs, names))
        assert self.logits.producer is not None
        return [sources.get(value, set()) for value in self.logits.producer.inputs]


class _Recorder(OperationMode):
    def __init__(self, tensors: Mapping[str, Tensor]) -> None:
        super().__init__()
        self.operations: list[Operation] = []
        self.state_values = {
            name: Value(tuple(tensors[name].shape), name) for name in index_tensor_names(tensors).values()
        }
        self._state_ids = {id(tensor) for tensor in tensors.values()}
        # Each entry keeps its tensor alive, so that no id is reused.
        self._values = {
            id(tensors[name]): (tensors[name], value) for name, value in self.state_values.items()
        }

    def get_value(self, tensor: Tensor) -> Value:
        if id(tensor) not in self._values:
            self._values[id(tensor)] = tensor, Value(tuple(tensor.shape))
        return self._values[id(tensor)][1]

    def _run_detached(self, call: Call) -> Any:
        """Run ``call`` on detached state tensors, so that only untraced uses enter the autograd graph."""
        args, kwargs = tree_map_only(
            Tensor,
            lambda tensor: tensor.detach() if id(tensor) in self._state_ids else tensor,
            (call.args, call.kwargs),
        )
        result = replace(call, args=args, kwargs=kwargs).run()
        return call.args[0] if args and result is args[0] else result

    def handle_call(self, call: Call) -> Any:
        args, kwargs = tree_map_only(Tensor, self.get_value, (call.args, call.kwargs))
        first = call.args[0] if call.args and isinstance(call.args[0], Tensor) else None
        version = None if first is None or first.is_inference() else first._version
        result = self._run_detached(call)
        if first is not None and version is not None and result is first and first._version == version:
            return result  # For example, dropout in eval mode.
        written = first if call.name == "setitem" else result
        tensors = [leaf for leaf in tree_leaves(written) if isinstance(leaf, Tensor)]
        if tensors or call.name in _VALUE_READERS:
            inputs = [leaf for leaf in tree_leaves((args, kwargs)) if isinstance(leaf, Value)]
            operation = Operation(replace(call, args=args, kwargs=kwargs), inputs, [])
            for value in inputs:
                value.consumers.append(operation)
            for tensor in tensors:
                operation.outputs.append(Value(tuple(tensor.shape), producer=operation))
                self._values[id(tensor)] = tensor, operation.outputs[-1]
            self.operations.append(operation)
        return result


def trace_model(
    model: nn.Module, tensors: Mapping[str, Tensor], inputs: Any, function: ModelFunction | None = None
) -> Trace:
    """Run an isolated model once. ``tensors`` is its state dictionary.

    With ``function``, that is traced instead, and ``inputs`` holds its ``Arguments``.
    """
    arguments = copy_item(inputs) if function else prepare_arguments(model, inputs)
    first_names = index_tensor_names(tensors)
    leaves = create_leaves(
        {
            name: tensors[name]
            for name in first_names.values()
            if isinstance(tensors[name], nn.Parameter) and tensors[name].is_floating_point()
        }
    )
    recorder = _Recorder({name: leaves.get(name, tensors[name]) for name in first_names.values()})
    for leaf in tree_leaves(arguments):
        if isinstance(leaf, Tensor):
            recorder.get_value(leaf).is_model_input = True
    with torch.enable_grad():
        output = run_model(model, arguments, recorder, leaves, function)
    logits = recorder.get_value(output)
    _check_not_probabilities(logits)
    return Trace(recorder.operations, recorder.state_values, logits, find_reached_leaves(output, leaves))


def trace_training_pass(
    model: nn.Module, tensors: Mapping[str, Tensor], arguments: Arguments, function: ModelFunction
) -> Trace | None:
    """Trace ``function`` in training mode. Return None if that mode needs other arguments, such as targets.

    Modules with running statistics stay in eval mode, in which they accept a batch of one sample.
    """
    with preserve_attributes(model):
        for module in model.modules():
            module.training = not hasattr(module, "running_mean")
        try:
            return trace_model(model, tensors, arguments, function)
        except Exception:  # The model's own code can raise any type.
            return None


def find_producer(value: Value, skipped_calls: Collection[str] = ()) -> Operation | None:
    """Return the operation that computed ``value``, before any reshaping and any of ``skipped_calls``."""
    operation = value.producer
    while operation is not None and operation.call.name in (*_RESHAPING_CALLS, *skipped_calls):
        operation = operation.inputs[0].producer
    return operation


def _check_not_probabilities(output: Value) -> None:
    """Refuse a final softmax or sigmoid: the importance estimate would apply a second one to it."""
    operation = find_producer(output)
    if operation is not None and operation.call.name in ("softmax", "sigmoid"):
        raise InvalidInputError(
            "unsupported_output",
            f"The model's output comes from {operation.call.name}; expected logits. "
            f"Apply {operation.call.name} outside the model. {LOSS_FUNCTION_HINT}",
        )
