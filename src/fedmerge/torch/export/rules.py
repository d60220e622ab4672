"""ATen operators as operations of a backbone.

A rule takes the shape of the operator's first output, then all arguments of its schema in their order. The
recorder reshapes the results to the outputs' shapes.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate, chain, pairwise
from typing import Any

import numpy as np

from fedmerge.formats.backbone import UNARY_OPERATORS, Shape
from fedmerge.torch.export import window_rules
from fedmerge.torch.export.graph import ExportError, Node, Operand

Rule = Callable[..., Node | Sequence[Node]]


def _apply_operator(operator: str, shape: Shape, *operands: Operand) -> Node:
    graph = next(operand.graph for operand in operands if isinstance(operand, Node))
    return graph.add_operation(operator, operands)


def _compute_sigmoid(values: Node) -> Node:
    return 1 / ((values * -1).apply("exp") + 1)


def _compute_gelu(shape: Shape, values: Node, approximation: str) -> Node:
    if approximation == "tanh":
        return values * _compute_sigmoid(values * (values * values * 0.044715 + 1) * math.sqrt(8 / math.pi))
    return values * 0.5 * ((values * math.sqrt(0.5)).apply("erf") + 1)


def _clamp_values(values: Node, low: Operand | None, high: Operand | None) -> Node:
    values = values if low is None else values.apply("maximum", low)
    return values if high is None else values.apply("minimum", high)


def _compute_power(shape: Shape, values: Operand, exponent: Operand) -> Node:
    if not isinstance(values, Node):
        raise ExportError("it raises a number to the power of a tensor")
    if isinstance(exponent, Node) or not (exponent in range(1, 9) or exponent == 0.5):
        return (values.apply("log") * exponent).apply("exp")
    if exponent <= 1:
        return values if exponent == 1 else values.apply("sqrt")
    return values * _compute_power(shape, values, exponent - 1)


def _divide_values(shape: Shape, left: Operand, right: Operand, rounding_mode: str | None = None) -> Node:
    if rounding_mode:
        raise ExportError(f"it divides with rounding_mode={rounding_mode!r}")
    return _apply_operator("divide", shape, left, right)


def _convert_dtype(shape: Shape, values: Node, dtype: Any, *options: Any) -> Node:
    if dtype is None or dtype.is_floating_point:
        return values
    if str(dtype) == "torch.bool":
        return 1 - values.apply("equal", 0)
    return values.apply("maximum", 0).apply("floor") - (values * -1).apply("maximum", 0).apply("floor")


def _list_axes(values: Node, axes: Any) -> Sequence[int]:
    """The overloads that reduce all axes have another argument, or none, in place of ``axes``."""
    return axes if isinstance(axes, Sequence) and axes else range(values.ndim)


def _reduce_axes(operator: str, shape: Shape, values: Node, axes: Any = None, *options: Any) -> Node:
    return values.reduce_axes(operator, [axes] if isinstance(axes, int) else _list_axes(values, axes))


def _compute_variance(shape: Shape, values: Node, axes: Any, correction: float | None, keepdim: bool) -> Node:
    centered = values - values.average_axes(_list_axes(values, axes))
    count = math.prod(values.shape) // math.prod(shape) - (1 if correction is None else correction)
    return _reduce_axes("sum", shape, centered * centered, axes) / count


def _compute_norm(shape: Shape, values: Node, order: float, axes: Any, *options: Any) -> Node:
    if order != 2:
        raise ExportError(f"it computes a norm of order {order}")
    return _reduce_axes("sum", shape, values * values, axes).apply("sqrt")


def _compute_softmax(values: Node, axis: int) -> Node:
    weights = (values - values.reduce_axes("max", [axis])).apply("exp")
    return weights / weights.reduce_axes("sum", [axis])


def _standardize_rows(values: Node, row_size: int, epsilon: float) -> Node:
    rows = values.reshape(-1, row_size)
    rows -= rows.average_axes([1])
    return (rows / ((rows * rows).average_axes([1]) + epsilon).apply("sqrt")).reshape(*values.shape)


def _scale_channels(values: Node, weight: Node | None, bias: Node | None, trailing_axis_count: int) -> Node:
    for operator, operand in (("multiply", weight), ("add", bias)):
        if operand is not None:
            values = values.apply(operator, operand.reshape(*operand.shape, *[1] * trailing_axis_count))
    return values


def _normalize_layer(
    shape: Shape, values: Node, row_shape: Shape, weight: Node | None, bias: Node | None, epsilon: float
) -> Node:
    return _scale_channels(_standardize_rows(values, math.prod(row_shape), epsilon), weight, bias, 0)


def _normalize_groups(
    shape: Shape, values: Node, weight: Node | None, bias: Node | None, *sizes: Any
) -> Node:
    _, channel_count, position_count, group_count, epsilon = sizes
    values = _standardize_rows(values, channel_count // group_count * position_count, epsilon)
    return _scale_channels(values, weight, bias, values.ndim - 2)


def _normalize_batch(
    shape: Shape, values: Node, weight: Node | None, bias: Node | None, *others: Any
) -> Node:
    mean, variance, uses_batch_statistics, _, epsilon = others
    if uses_batch_statistics:
        axes = [0, *range(2, values.ndim)]
        mean = values.average_axes(axes).reshape(-1)
        variance = _compute_variance(mean.shape, values, axes, 0, False).reshape(-1)
    scale = (weight or 1) / (variance + epsilon).apply("sqrt")
    return _scale_channels(values, scale, (bias or 0) - mean * scale, values.ndim - 2)


def _compute_attention(shape: Shape, query: Node, key: Node, value: Node, *options: Any) -> Node:
    dropout_rate, is_causal, mask, scale = options
    if dropout_rate:
        raise ExportError("its attention has dropout in eval mode")
    query *= 1 / math.sqrt(query.shape[-1]) if scale is None else scale
    scores = query.apply("matmul", key.move_axis(-1, -2))
    if is_causal:
        mask = query.graph.add_constant(np.triu(np.full(scores.shape[-2:], -np.inf), 1))
    return _compute_softmax(scores if mask is None else scores + mask, -1).apply("matmul", value)


def _add_product(shape: Shape, bias: Node, left: Node, right: Node, beta: float, alpha: float) -> Node:
    return left.apply("matmul", right) * alpha + bias * beta


def _swap_axes(shape: Shape, values: Node, first: int = 0, second: int = -1) -> Node:
    axes = list(range(values.ndim))
    axes[first], axes[second] = axes[second], axes[first]
    return values.permute(*axes)


def _split_axis(shape: Shape, values: Node, sizes: int | Sequence[int], axis: int) -> list[Node]:
    sizes = [sizes] * -(-values.shape[axis] // sizes) if isinstance(sizes, int) else sizes
    return [values.slice_axis(axis, *bounds) for bounds in pairwise(accumulate(sizes, initial=0))]


def _concatenate_parts(shape: Shape, parts: Sequence[Node | None], axis: int) -> Node:
    first, *others = filter(None, parts)
    return first.apply("concatenate", *others, attributes=[axis % len(shape)])


def _take_elements(values: Node, axis: int, indices: Node) -> Node:
    indices += (1 - indices.apply("greater", -1)) * values.shape[axis]
    return values.apply("take", indices, attributes=[axis % values.ndim])


def _index_axes(shape: Shape, values: Node, indices: Sequence[Node | None]) -> Node:
    """Adjacent index tensors select from their axes as if those were flattened."""
    nodes = list(filter(None, indices))
    start = indices.index(nodes[0])
    if list(indices[start : start + len(nodes)]) != nodes:
        raise ExportError("it indexes axes that are not adjacent")
    offsets = values.graph.add_constant(0)
    for node, length in zip(nodes, values.shape[start:], strict=False):
        offsets = (offsets + (1 - node.apply("greater", -1))) * length + node
    flat = values.reshape(*values.shape[:start], -1, *values.shape[start + len(nodes) :])
    return flat.apply("take", offsets, attributes=[start])


def _repeat_axes(shape: Shape, values: Node, counts: Sequence[int]) -> Node:
    lengths = [length // count for length, count in zip(shape, counts, strict=True)]
    values = values.reshape(*chain.from_iterable((1, length) for length in lengths))
    return values.broadcast(*chain.from_iterable(zip(counts, lengths, strict=True)))


def _flip_axes(shape: Shape, values: Node, axes: Sequence[int]) -> Node:
    for axis in axes:
        values = _take_elements(values, axis, values.graph.add_constant(np.arange(shape[axis])[::-1]))
    return values


def _pad_axes(shape: Shape, values: Node, widths: Sequence[int], fill: float) -> Node:
    for index in range(len(widths) // 2):
        values = values.pad_axis(-1 - index, widths[2 * index], widths[2 * index + 1], fill)
    return values


def _fill_values(shape: Shape, target: Node, value: Operand) -> Node:
    return (value if isinstance(value, Node) else target.graph.add_constant(value)).broadcast(*shape)


_RESHAPING_OPERATORS = ("view", "_unsafe_view", "squeeze", "unsqueeze", "alias", "clone", "detach")

RULES: dict[str, Rule] = {
    **dict.fromkeys(_RESHAPING_OPERATORS, lambda _, x, *options: x),
    **{name: partial(_apply_operator, name) for name in (*UNARY_OPERATORS, "maximum", "minimum", "where")},
    "_to_copy": _convert_dtype,
    "expand": lambda shape, x, *options: x.broadcast(*shape),
    "permute": lambda _, x, axes: x.permute(*axes),
    "t": _swap_axes,
    "transpose": _swap_axes,
    "slice": lambda _, x, *bounds: x.slice_axis(*bounds),
    "select": lambda _, x, axis, index: x.slice_axis(axis, index, index + 1 or None),
    "split": _split_axis,
    "split_with_sizes": _split_axis,
    "unbind": lambda shape, x, axis: _split_axis(shape, x, 1, axis),
    "repeat": _repeat_axes,
    "flip": _flip_axes,
    "copy": lambda shape, target, x, option: x.broadcast(*shape),
    "zero": lambda shape, x: x.graph.add_constant(0).broadcast(*shape),
    "fill": _fill_values,
    "cat": _concatenate_parts,
    "constant_pad_nd": _pad_axes,
    "index": _index_axes,
    "_unsafe_index": _index_axes,
    "index_select": lambda _, x, axis, indices: _take_elements(x, axis, indices),
    "embedding": lambda _, x, indices, *options: _take_elements(x, 0, indices),
    "add": lambda shape, x, y, alpha: _apply_operator("add", shape, x, y * alpha),
    "sub": lambda _, x, y, alpha: x - y * alpha,
    "rsub": lambda _, x, y, alpha: y - x * alpha,
    "mul": partial(_apply_operator, "multiply"),
    "div": _divide_values,
    "neg": lambda _, x: x * -1,
    "abs": lambda _, x: x.apply("maximum", x * -1),
    "reciprocal": lambda _, x: 1 / x,
    "rsqrt": lambda _, x: 1 / x.apply("sqrt"),
    "pow": _compute_power,
    "expm1": lambda _, x: x.apply("exp") - 1,
    "log1p": lambda _, x: (x + 1).apply("log"),
    "eq": partial(_apply_operator, "equal"),
    "ne": lambda _, x, y: 1 - x.apply("equal", y),
    "gt": partial(_apply_operator, "greater"),
    "le": lambda _, x, y: 1 - x.apply("greater", y),
    "lt": lambda shape, x, y: _apply_operator("greater", shape, y, x),
    "ge": lambda shape, x, y: 1 - _apply_operator("greater", shape, y, x),
    "masked_fill": lambda _, x, mask, fill: mask.apply("where", fill, x),
    "clamp": lambda _, *operands: _clamp_values(*operands),
    "hardtanh": lambda _, *operands: _clamp_values(*operands),
    "clamp_min": partial(_apply_operator, "maximum"),
    "clamp_max": partial(_apply_operator, "minimum"),
    "relu": lambda _, x: x.apply("maximum", 0),
    "sigmoid": lambda _, x: _compute_sigmoid(x),
    "tanh": lambda _, x: _compute_sigmoid(x * 2) * 2 - 1,
    "gelu": _compute_gelu,
    "silu": lambda _, x: x * _compute_sigmoid(x),
    "leaky_relu": lambda _, x, slope: x.apply("maximum", 0) + x.apply("minimum", 0) * slope,
    "hardsigmoid": lambda _, x: _clamp_values(x / 6 + 0.5, 0, 1),
    "hardswish": lambda _, x: x * _clamp_values(x / 6 + 0.5, 0, 1),
    "sum": partial(_reduce_axes, "sum"),
    "max": partial(_reduce_axes, "max"),
    "amax": partial(_reduce_axes, "max"),
    "mean": lambda _, x, axes, *options: x.average_axes(_list_axes(x, axes)),
    "var": _compute_variance,
    "std": lambda *arguments: _compute_variance(*arguments).apply("sqrt"),
    "linalg_vector_norm": _compute_norm,
    **dict.fromkeys(("_softmax", "_safe_softmax"), lambda _, x, axis, option: _compute_softmax(x, axis)),
    **dict.fromkeys(("mm", "bmm"), partial(_apply_operator, "matmul")),
    **dict.fromkeys(("addmm", "baddbmm"), _add_product),
    "_scaled_dot_product_flash_attention_for_cpu": _compute_attention,
    "native_layer_norm": _normalize_layer,
    "native_group_norm": _normalize_groups,
    **dict.fromkeys(("native_batch_norm", "cudnn_batch_norm"), _normalize_batch),
    "convolution": window_rules.convolve_windows,
    **dict.fromkeys(("max_pool2d_with_indices", "max_pool3d_with_indices"), window_rules.pool_maxima),
    **dict.fromkeys(("avg_pool2d", "avg_pool3d"), window_rules.pool_averages),
    "_adaptive_avg_pool2d": partial(window_rules.pool_adaptively, True),
    "adaptive_max_pool2d": partial(window_rules.pool_adaptively, False),
}
