"""How each torch operation constrains the order of units.

A rule returns the axes of the operation's outputs, or None if it does not know this form of the call. An
operation without a rule freezes every unit that it reads or writes.
"""

import math
from collections.abc import Callable, Sequence
from itertools import accumulate, pairwise

import numpy as np
import torch

from fedmerge.formats.dtypes import Array
from fedmerge.torch.model.operations import CONVOLUTIONS
from fedmerge.torch.spec.tracing import Operation, Trace, Value
from fedmerge.torch.spec.units import Axes, UnitGraph

_POSITION_REASON = "the units are used as positions"
_RESHAPE_REASON = "a reshape nests the units inside another axis"
# An outer axis of at most this length, in a split into three or more, selects among query, key and value.
_MAX_SELECTOR_LENGTH = 3


class UnitFlow(UnitGraph):
    """The unit ids of every value in a trace."""

    def __init__(self, trace: Trace) -> None:
        super().__init__()
        self._value_axes: dict[Value, Axes] = {}
        self.state_axes = {
            name: [self.create_axis(length) for length in value.shape]
            for name, value in trace.state_values.items()
        }
        self.add_trace(trace)

    def add_trace(self, trace: Trace) -> None:
        """Add the constraints of a pass of the same model."""
        for name, value in trace.state_values.items():
            self._set_axes(value, self.state_axes[name])
        for operation in trace.operations:
            name = operation.call.name.removesuffix("_")
            rule = _RULES.get(name)
            is_positional = bool(operation.call.args) and bool(operation.outputs)
            results = rule(self, operation) if rule and is_positional else None
            if results is None or [tuple(map(len, axes)) for axes in results] != [
                output.shape for output in operation.outputs
            ]:
                results = self._freeze_operation(operation, f"operation {name!r} is not supported")
            for output, axes in zip(operation.outputs, results, strict=True):
                self._set_axes(output, axes)
        for axis in self.get_axes(trace.logits):
            self.freeze(axis, "the units are outputs of the model")

    def get_axes(self, value: Value) -> Axes:
        if value not in self._value_axes:
            source = "the model's input" if value.is_model_input else "a tensor outside the state dictionary"
            self._value_axes[value] = self.create_fixed_axes(value.shape, f"the units are tied to {source}")
        return self._value_axes[value]

    def create_fixed_axes(self, shape: Sequence[int], reason: str) -> Axes:
        return [self.create_fixed_axis(length, reason) for length in shape]

    def freeze_axes(self, axes: Axes, reason: str) -> None:
        for axis in axes:
            self.freeze(axis, reason)

    def broadcast_axes(self, operands: Sequence[Axes], shape: Sequence[int]) -> Axes:
        """Unite the operands' axes, aligned at the last, and return the axes of a result of ``shape``."""
        result = []
        for index, length in enumerate(shape, -len(shape)):
            axes = [axes[index] for axes in operands if -index <= len(axes) and len(axes[index]) == length]
            result.append(axes[0] if axes else self.create_fixed_axis(length, _POSITION_REASON))
            for axis in axes[1:]:
                self.unite(axes[0], axis)
        return result

    def _set_axes(self, value: Value, axes: Axes) -> None:
        self._value_axes[value] = axes
        self.add_axes(axes)

    def _freeze_operation(self, operation: Operation, reason: str) -> list[Axes]:
        for value in operation.inputs:
            self.freeze_axes(self.get_axes(value), reason)
        return [self.create_fixed_axes(output.shape, reason) for output in operation.outputs]


Result = list[Axes] | None
Rule = Callable[[UnitFlow, Operation], Result]
_RULES: dict[str, Rule] = {}


def _register_rule(names: str) -> Callable[[Rule], Rule]:
    def register(rule: Rule) -> Rule:
        _RULES.update(dict.fromkeys(names.split(), rule))
        return rule

    return register


def _get_input_axes(flow: UnitFlow, operation: Operation) -> Axes:
    return list(flow.get_axes(operation.inputs[0]))


@_register_rule(
    "abs add addcmul celu clamp clamp_max clamp_min clip cos div elu eq erf exp ge gelu gt hardsigmoid "
    "hardswish hardtanh layer_norm le leaky_relu lerp log log1p log_sigmoid lt masked_fill maximum minimum "
    "mish mul ne neg pow radd rdiv reciprocal relu relu6 rms_norm rmul rsqrt rsub selu sigmoid sign silu sin "
    "softplus softsign sqrt square sub tanh threshold truediv where"
)
def _propagate_elementwise(flow: UnitFlow, operation: Operation) -> Result:
    return [
        flow.broadcast_axes([flow.get_axes(value) for value in operation.inputs], operation.outputs[0].shape)
    ]


@_register_rule(
    "alpha_dropout bfloat16 broadcast_to clone contiguous data detach double dropout dropout1d dropout2d "
    "dropout3d expand expand_as float half log_softmax normalize ones_like softmax to type type_as zeros_like"
)
def _propagate_first_input(flow: UnitFlow, operation: Operation) -> Result:
    return [flow.broadcast_axes([_get_input_axes(flow, operation)], operation.outputs[0].shape)]


@_register_rule("new_full new_ones new_zeros")
def _propagate_constant(flow: UnitFlow, operation: Operation) -> Result:
    return [flow.create_fixed_axes(operation.outputs[0].shape, _POSITION_REASON)]


@_register_rule("repeat")
def _propagate_repeat(flow: UnitFlow, operation: Operation) -> Result:
    axes, shape = _get_input_axes(flow, operation), operation.outputs[0].shape
    for index, axis in enumerate(axes, -len(axes)):
        if len(axis) > 1:
            axes[index] = np.resize(axis, shape[index])
    return [flow.broadcast_axes([axes], shape)]


@_register_rule("amax amin linalg_vector_norm logsumexp max mean min norm std sum var")
def _propagate_reduction(flow: UnitFlow, operation: Operation) -> Result:
    if len(operation.inputs) == 2:  # max(a, b) and min(a, b)
        return _propagate_elementwise(flow, operation)
    axes, output = _get_input_axes(flow, operation), operation.outputs[0]
    dimensions = operation.call.get_argument(2 if "norm" in operation.call.name else 1, "dim")
    dimensions = operation.call.kwargs.get("axis", dimensions)
    if output.ndim == 0 or dimensions is None:
        return [flow.create_fixed_axes(output.shape, _POSITION_REASON)]
    if len(operation.outputs) == 2 and operation.outputs[1].consumers:  # The indices depend on the order.
        return None
    reduced = set((np.atleast_1d(dimensions) % len(axes)).tolist())
    for index in reduced:
        axes[index] = flow.create_fixed_axis(1, _POSITION_REASON)
    if output.ndim < len(axes):
        axes = [axis for index, axis in enumerate(axes) if index not in reduced]
    return [axes] * len(operation.outputs)


def _unite_parameters(flow: UnitFlow, axis: Array, parameters: Sequence[Value]) -> None:
    for parameter in parameters:
        if parameter.shape == axis.shape:
            flow.unite(axis, flow.get_axes(parameter)[0])


@_register_rule("linear")
def _propagate_linear(flow: UnitFlow, operation: Operation) -> Result:
    axes, weight = _get_input_axes(flow, operation), flow.get_axes(operation.call.get_argument(1, "weight"))
    if len(weight) != 2:
        return None
    flow.unite(axes[-1], weight[1])
    _unite_parameters(flow, weight[0], operation.inputs[2:])
    return [[*axes[:-1], weight[0]]]


@_register_rule(" ".join(CONVOLUTIONS) + " conv_transpose1d conv_transpose2d conv_transpose3d")
def _propagate_convolution(flow: UnitFlow, operation: Operation) -> Result:
    axes, weight = _get_input_axes(flow, operation), flow.get_axes(operation.call.get_argument(1, "weight"))
    group_count = operation.call.get_argument(6, "groups", 1)
    is_transposed = "transpose" in operation.call.name
    if len(axes) != len(weight) or (is_transposed and group_count > 1):
        return None
    outputs, inputs = (weight[1], weight[0]) if is_transposed else weight[:2]
    if group_count == 1:
        flow.unite(axes[1], inputs)
    else:  # The convolution's groups share the weight's input axis, so only whole groups can move.
        flow.unite(flow.unite_blocks(axes[1], group_count), flow.unite_blocks(outputs, group_count))
        flow.freeze(inputs, _POSITION_REASON)
    _unite_parameters(flow, outputs, operation.inputs[2:])
    flow.freeze_axes(axes[2:] + weight[2:], _POSITION_REASON)
    return [[axes[0], outputs, *flow.create_fixed_axes(operation.outputs[0].shape[2:], _POSITION_REASON)]]


@_register_rule("embedding")
def _propagate_embedding(flow: UnitFlow, operation: Operation) -> Result:
    rows, columns = flow.get_axes(operation.call.get_argument(1, "weight"))
    flow.freeze(rows, _POSITION_REASON)
    return [[*_get_input_axes(flow, operation), columns]]


@_register_rule("batch_norm batch_statistics_norm instance_norm prelu")
def _propagate_channel_operation(flow: UnitFlow, operation: Operation) -> Result:
    axes = _get_input_axes(flow, operation)
    parameter_start = 3 if operation.call.name == "batch_statistics_norm" else 1
    _unite_parameters(flow, axes[1], operation.inputs[parameter_start:])
    return [axes]


@_register_rule("group_norm")
def _propagate_group_norm(flow: UnitFlow, operation: Operation) -> Result:
    channels, group_count = _get_input_axes(flow, operation)[1], operation.call.get_argument(1, "num_groups")
    # A spec cannot nest permutations, so either whole groups move, or the channels inside each group.
    if group_count**2 > len(channels):
        flow.unite_blocks(channels, group_count)
    else:
        flow.add_axes(np.split(channels, group_count))
    return _propagate_channel_operation(flow, operation)


@_register_rule(
    " ".join(
        f"{adaptive}{kind}_pool{rank}d"
        for adaptive in ("", "adaptive_")
        for kind in ("avg", "max")
        for rank in "123"
    )
    + " interpolate"
)
def _propagate_resampling(flow: UnitFlow, operation: Operation) -> Result:
    axes, name = _get_input_axes(flow, operation), operation.call.name
    start = 2 if name == "interpolate" else -int(name[-2])
    flow.freeze_axes(axes[start:], _POSITION_REASON)
    return [axes[:start] + flow.create_fixed_axes(operation.outputs[0].shape[start:], _POSITION_REASON)]


def _shift_axes(flow: UnitFlow, operation: Operation, shifted_indices: Sequence[int]) -> Result:
    axes = _get_input_axes(flow, operation)
    for index in shifted_indices:
        flow.freeze(axes[index], f"operation {operation.call.name!r} shifts the units")
        axes[index] = flow.create_fixed_axis(operation.outputs[0].shape[index], _POSITION_REASON)
    return [axes]


@_register_rule("pad")
def _propagate_padding(flow: UnitFlow, operation: Operation) -> Result:
    amounts = operation.call.get_argument(1, "pad")
    return _shift_axes(flow, operation, [-1 - index // 2 for index, amount in enumerate(amounts) if amount])


@_register_rule("roll")
def _propagate_roll(flow: UnitFlow, operation: Operation) -> Result:
    dimensions = operation.call.get_argument(2, "dims")
    return None if dimensions is None else _shift_axes(flow, operation, np.atleast_1d(dimensions).tolist())


@_register_rule("T mT movedim moveaxis permute swapaxes t transpose")
def _propagate_transposition(flow: UnitFlow, operation: Operation) -> Result:
    axes, call = _get_input_axes(flow, operation), operation.call
    # Apply the call to a tensor whose axis lengths are the axis indices.
    order = call.function(torch.empty(tuple(range(len(axes)))), *call.args[1:], **call.kwargs).shape
    return [[axes[index] for index in order]]


@_register_rule("flatten reshape reshape_as squeeze unflatten unsqueeze view view_as")
def _propagate_reshape(flow: UnitFlow, operation: Operation) -> Result:
    source, shape = operation.inputs[0], operation.outputs[0].shape
    if 0 in shape or math.prod(shape) != math.prod(source.shape):
        return None
    inputs = [axis for axis in flow.get_axes(source) if len(axis) > 1]
    outputs: Axes = []
    merged: Axes = []
    split_lengths: list[int] = []
    for length in shape:  # Pair the shortest runs of input and of output axes that have equal products.
        if length > 1:
            split_lengths.append(length)
            while math.prod(map(len, merged)) < math.prod(split_lengths):
                merged.append(inputs.pop(0))
            if math.prod(map(len, merged)) == math.prod(split_lengths):
                outputs += _split_axis(flow, _merge_axes(flow, merged), split_lengths)
                merged, split_lengths = [], []
    return [
        [outputs.pop(0) if length > 1 else flow.create_fixed_axis(1, _RESHAPE_REASON) for length in shape]
    ]


def _merge_axes(flow: UnitFlow, axes: Axes) -> Array:
    """Flatten ``axes`` into one. The outermost movable axis keeps its units."""
    if len(axes) == 1:
        return axes[0]
    kept = next((index for index, axis in enumerate(axes) if not flow.is_fixed(axis)), 0)
    flow.freeze_axes(axes[:kept] + axes[kept + 1 :], _RESHAPE_REASON)
    outer_count, inner_count = math.prod(map(len, axes[:kept])), math.prod(map(len, axes[kept + 1 :]))
    return np.tile(np.repeat(axes[kept], inner_count), outer_count)


def _split_axis(flow: UnitFlow, axis: Array, lengths: list[int]) -> Axes:
    """Split ``axis`` into axes of ``lengths``. One keeps the units; each of its indices becomes one unit."""
    if len(lengths) == 1:
        return [axis]
    grid = axis.reshape(lengths)
    varying = [index for index in range(grid.ndim) if np.diff(grid, axis=index).any()] or [0]
    kept = varying[1] if len(varying) >= 3 and lengths[varying[0]] <= _MAX_SELECTOR_LENGTH else varying[0]
    axes = flow.create_fixed_axes(lengths, _RESHAPE_REASON)
    axes[kept] = flow.unite_blocks(np.moveaxis(grid, kept, 0).ravel(), lengths[kept])
    return axes


@_register_rule("getitem")
def _propagate_indexing(flow: UnitFlow, operation: Operation) -> Result:
    axes, key = _get_input_axes(flow, operation), operation.call.args[1]
    items = list(key) if isinstance(key, tuple) else [key]
    if not all(item is None or item is Ellipsis or type(item) in (int, slice) for item in items):
        return None
    if any(
        isinstance(bound, Value) for item in items if type(item) is slice for bound in (item.start, item.stop)
    ):
        return None
    skipped_count = len(axes) - sum(type(item) in (int, slice) for item in items)
    result = []
    for item in items:
        if item is None:
            result.append(flow.create_fixed_axis(1, _POSITION_REASON))
        elif item is Ellipsis:
            result += [axes.pop(0) for _ in range(skipped_count)]
        elif isinstance(item, slice):
            result.append(axes.pop(0)[item])
        else:
            flow.freeze_units(axes.pop(0)[[item]], "the unit is selected by its index")
    return [result + axes]


@_register_rule("chunk split split_with_sizes")
def _propagate_split(flow: UnitFlow, operation: Operation) -> Result:
    axes = _get_input_axes(flow, operation)
    index = operation.call.get_argument(2, "dim", 0) % len(axes)
    bounds = accumulate((output.shape[index] for output in operation.outputs), initial=0)
    return [[*axes[:index], axes[index][start:end], *axes[index + 1 :]] for start, end in pairwise(bounds)]


@_register_rule("glu")
def _propagate_gated_unit(flow: UnitFlow, operation: Operation) -> Result:
    axes, index = _get_input_axes(flow, operation), operation.call.get_argument(1, "dim", -1)
    axes[index], gates = np.split(axes[index], 2)
    flow.unite(axes[index], gates)
    return [axes]


@_register_rule("unbind")
def _propagate_unbind(flow: UnitFlow, operation: Operation) -> Result:
    axes = _get_input_axes(flow, operation)
    flow.freeze(axes.pop(operation.call.get_argument(1, "dim", 0)), "the unit is selected by its index")
    return [axes] * len(operation.outputs)


@_register_rule("cat concat concatenate stack")
def _propagate_concatenation(flow: UnitFlow, operation: Operation) -> Result:
    shape = operation.outputs[0].shape
    index = operation.call.get_argument(1, "dim", operation.call.kwargs.get("axis", 0)) % len(shape)
    operands = [list(flow.get_axes(value)) for value in operation.inputs if 0 not in value.shape]
    if operation.call.name == "stack" or not operands:
        joined = flow.create_fixed_axis(shape[index], _POSITION_REASON)
    else:
        joined = np.concatenate([axes.pop(index) for axes in operands])
    result = flow.broadcast_axes(operands, shape[:index] + shape[index + 1 :])
    return [[*result[:index], joined, *result[index:]]]


@_register_rule("addmm bmm matmul mm")
def _propagate_matrix_product(flow: UnitFlow, operation: Operation) -> Result:
    *addends, left, right = (flow.get_axes(value) for value in operation.inputs)
    if min(len(left), len(right)) < 2:
        return None
    flow.unite(left[-1], right[-2])
    shape = operation.outputs[0].shape
    product = [*flow.broadcast_axes([left[:-2], right[:-2]], shape[:-2]), left[-2], right[-1]]
    return [flow.broadcast_axes([product, *addends], shape)]


@_register_rule("scaled_dot_product_attention")
def _propagate_attention(flow: UnitFlow, operation: Operation) -> Result:
    query, key, value, *masks = (flow.get_axes(value) for value in operation.inputs)
    if operation.call.kwargs.get("enable_gqa"):
        flow.unite(flow.unite_blocks(query[-3], len(key[-3])), key[-3])
    flow.unite(query[-1], key[-1])
    flow.freeze_axes([query[-2], key[-2], value[-2]], _POSITION_REASON)
    shape = operation.outputs[0].shape
    heads = flow.broadcast_axes([axes[:-2] for axes in (query, key, value, *masks)], shape[:-2])
    for axes in masks:
        flow.freeze_axes(axes[-2:], _POSITION_REASON)
    return [[*heads, query[-2], value[-1]]]


@_register_rule("attend")
def _propagate_multi_head_attention(flow: UnitFlow, operation: Operation) -> Result:
    query, key, value, *masks = (flow.get_axes(value) for value in operation.inputs)
    head_count = operation.call.args[3]
    if head_count == 1:
        flow.unite(query[-1], key[-1])
    else:
        heads = flow.unite_blocks(query[-1], head_count)
        for axes in (key, value):
            flow.unite(heads, flow.unite_blocks(axes[-1], head_count))
        if any(len(axes) == 3 for axes in masks):
            flow.freeze(heads, "the attention mask differs between heads")
    flow.freeze_axes(query[:-1] + key[:-1] + value[:-1], _POSITION_REASON)
    weights = [flow.create_fixed_axes(output.shape, _POSITION_REASON) for output in operation.outputs[1:]]
    return [[*query[:-1], value[-1]], *weights]
