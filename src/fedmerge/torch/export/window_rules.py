"""Convolution and pooling as operations on sliding windows. The signatures are those of ATen."""

import math
from collections.abc import Sequence

import numpy as np

from fedmerge.formats.backbone import Shape
from fedmerge.torch.export.graph import ExportError, Node

Sizes = Sequence[int]


def _extract_windows(
    values: Node,
    counts: Sizes,
    kernel: Sizes,
    stride: Sizes,
    padding: Sizes,
    dilation: Sizes,
    fill: float = 0,
) -> Node:
    """Return the windows (N, *counts, *kernel, C) of ``values`` (N, C, *lengths)."""
    settings = [np.broadcast_to(item, len(counts)).tolist() for item in (kernel, stride, padding, dilation)]
    axes = list(enumerate(zip(counts, *settings, strict=True), 1))
    values = values.move_axis(1, -1)
    for axis, (count, size, step, before, spacing) in axes:
        after = (count - 1) * step + (size - 1) * spacing + 1 - before - values.shape[axis]
        values = values.pad_axis(axis, before, after, fill)
    for axis, (_, size, step, _, spacing) in reversed(axes):
        attributes = axis, (size - 1) * spacing + 1, min(step, values.shape[axis])
        values = values.apply("windows", attributes=attributes).slice_axis(axis + 1, None, None, spacing)
    return values.permute(0, *range(1, values.ndim - 1, 2), *range(2, values.ndim, 2), -1)


def convolve_windows(
    shape: Shape,
    values: Node,
    weight: Node,
    bias: Node | None,
    stride: Sizes,
    padding: Sizes,
    dilation: Sizes,
    is_transposed: bool,
    output_padding: Sizes,
    group_count: int,
) -> Node:
    if is_transposed:
        raise ExportError("it has a transposed convolution")
    windows = _extract_windows(values, shape[2:], weight.shape[2:], stride, padding, dilation)
    row_count, kernel_axes = math.prod(shape) // shape[1], range(len(shape) - 1, windows.ndim - 1)
    if group_count == 1:
        matrix = weight.move_axis(1, -1).reshape(shape[1], -1).permute(1, 0)
        result = windows.reshape(row_count, -1).apply("matmul", matrix)
    elif weight.shape[:2] == (group_count, 1):
        kernel = weight.move_axis(0, -1).reshape(*weight.shape[2:], -1)
        result = (windows * kernel).reduce_axes("sum", kernel_axes)
    else:
        groups = windows.reshape(*windows.shape[:-1], group_count, -1).move_axis(-2, 0)
        matrices = weight.move_axis(1, -1).reshape(group_count, shape[1] // group_count, -1).permute(0, 2, 1)
        result = groups.reshape(group_count, row_count, -1).apply("matmul", matrices).move_axis(0, 1)
    result = result.reshape(shape[0], *shape[2:], shape[1])
    return (result if bias is None else result + bias).move_axis(-1, 1)


def _reduce_windows(operator: str, windows: Node) -> Node:
    axis_count = windows.ndim // 2
    result = windows.reduce_axes(operator, range(axis_count, windows.ndim - 1))
    return result.reshape(*windows.shape[:axis_count], -1).move_axis(-1, 1)


def pool_maxima(
    shape: Shape, values: Node, kernel: Sizes, stride: Sizes, padding: Sizes, dilation: Sizes, ceil_mode: bool
) -> Node:
    windows = _extract_windows(values, shape[2:], kernel, stride or kernel, padding, dilation, -math.inf)
    return _reduce_windows("max", windows)


def pool_averages(
    shape: Shape,
    values: Node,
    kernel: Sizes,
    stride: Sizes,
    padding: Sizes,
    ceil_mode: bool,
    counts_padding: bool,
    divisor: int | None,
) -> Node:
    def sum_windows(node: Node, widths: Sizes) -> Node:
        return _reduce_windows(
            "sum", _extract_windows(node, shape[2:], kernel, stride or kernel, widths, [1])
        )

    lengths = np.array(values.shape[2:]) + 2 * counts_padding * np.array(padding)
    ones = values.graph.add_constant(np.ones((1, 1, *lengths)))
    return sum_windows(values, padding) / (divisor or sum_windows(ones, [0] if counts_padding else padding))


def pool_adaptively(is_average: bool, shape: Shape, values: Node, counts: Sizes) -> Node:
    for axis, count in enumerate(counts, values.ndim - len(counts)):
        length = values.shape[axis]
        parts = [
            values.slice_axis(axis, i * length // count, -(-(i + 1) * length // count)) for i in range(count)
        ]
        parts = [
            part.average_axes([axis]) if is_average else part.reduce_axes("max", [axis]) for part in parts
        ]
        values = values.graph.add_operation("concatenate", parts, [axis])
    return values
