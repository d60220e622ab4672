"""Reverse-mode differentiation of a backbone with respect to its input, with the same bits on every CPU."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np

from fedmerge.formats.backbone import Backbone, Shape
from fedmerge.formats.dtypes import Array
from fedmerge.merge.averaging.folding import divide_or_default
from fedmerge.merge.kernels.transcendentals import compute_exp
from fedmerge.merge.reference.interpreter import apply_operator, compute_static_values

_STEP_OPERATORS = ("floor", "greater", "equal")
_ERF_SLOPE = 2 / math.sqrt(math.pi)

OutputGradients = Mapping[int, Callable[[Array], Array]]
"""By operation index, a function from that operation's result to the loss's partial derivative by it."""


class Differentiator:
    """Differentiates a loss of the results of ``backbone`` by the value of the operation ``source``."""

    def __init__(self, backbone: Backbone, read_tensor: Callable[[str], Array], source: int) -> None:
        self._operations, self._source = backbone.operations, source
        self._dependents = backbone.find_dependents(source)
        self._indices = sorted(self._dependents - {source})
        operands = {operand for index in self._indices for operand in self._operations[index][1]}
        self._static_values = compute_static_values(backbone, read_tensor, operands - self._dependents)

    def compute_gradient(self, batch: Array, output_gradients: OutputGradients) -> Array:
        """Return a float32 array with the shape of ``batch``."""
        values, last_index = self._static_values | {self._source: batch}, max(output_gradients)
        indices = [index for index in self._indices if index <= last_index]
        for index in indices:
            operator, operands, attributes = self._operations[index]
            result = apply_operator(operator, [values[item] for item in operands], attributes)
            values[index] = np.asarray(result, np.float32)
        gradients: dict[int, Array] = {}

        def add_gradient(index: int, gradient: Array) -> None:
            gradients[index] = gradients[index] + gradient if index in gradients else gradient

        for index in reversed(indices):
            (operator, operands, attributes), result = self._operations[index], values.pop(index)
            if index in output_gradients:
                add_gradient(index, output_gradients[index](result))
            if (gradient := gradients.pop(index, None)) is None or operator in _STEP_OPERATORS:
                continue
            arguments = [values[item] for item in operands]
            for position, operand in enumerate(operands):
                if operand in self._dependents and (operator, position) not in (("where", 0), ("take", 1)):
                    part = _propagate_gradient(operator, arguments, attributes, position, result, gradient)
                    add_gradient(operand, _sum_to_shape(part, arguments[position].shape))
        return gradients.get(self._source, np.zeros_like(batch))


def _sum_to_shape(gradient: Array, shape: Shape) -> Array:
    """Undo the broadcasting of a value with ``shape``."""
    padded_shape = (1,) * (gradient.ndim - len(shape)) + shape
    for axis, length in enumerate(padded_shape):
        if length != gradient.shape[axis]:
            gradient = apply_operator("sum", [gradient], [axis])
    return np.asarray(gradient, np.float32).reshape(shape)


def _propagate_gradient(
    operator: str,
    operands: Sequence[Array],
    attributes: Sequence[int],
    position: int,
    result: Array,
    gradient: Array,
) -> Array:
    """Return the gradient by ``operands[position]``, in a shape to which that operand broadcasts."""
    own, other = operands[position], operands[-1 - position]
    match operator:
        case "broadcast" | "add":
            return gradient
        case "reshape":
            return gradient.reshape(own.shape)
        case "permute":
            return gradient.transpose(np.argsort(attributes))
        case "matmul":
            factors = [gradient, other.swapaxes(-1, -2)]
            return apply_operator("matmul", factors[::-1] if position else factors, ())
        case "sum":
            return np.broadcast_to(gradient, own.shape)
        case "max" | "maximum" | "minimum":
            return np.asarray(gradient * (own == result))
        case "subtract":
            return -gradient if position else gradient
        case "multiply":
            return np.asarray(gradient * other)
        case "divide":
            return divide_or_default(-gradient * result if position else gradient, operands[1], 0.0)
        case "sqrt":
            return divide_or_default(gradient, 2 * result, 0.0)
        case "log":
            return divide_or_default(gradient, own, 0.0)
        case "exp":
            return np.asarray(gradient * result)
        case "erf":
            return np.asarray(gradient * (_ERF_SLOPE * compute_exp(-np.square(own))))
        case "where":
            return np.asarray(gradient * ((operands[0] != 0) == (position == 1)))
        case "concatenate":
            start = sum(item.shape[attributes[0]] for item in operands[:position])
            return apply_operator(
                "slice", [gradient], [attributes[0], start, start + own.shape[attributes[0]], 1]
            )
    return _scatter_gradient(operator, operands, attributes, gradient)


def _scatter_gradient(
    operator: str, operands: Sequence[Array], attributes: Sequence[int], gradient: Array
) -> Array:
    """Add ``gradient`` to the elements that ``slice``, ``windows`` or ``take`` selected, in index order."""
    total, axis = np.zeros(operands[0].shape, np.float32), attributes[0]
    leading_axes: tuple[Any, ...] = (slice(None),) * axis
    if operator == "slice":
        total[(*leading_axes, slice(*attributes[1:]))] = gradient
    elif operator == "windows":
        _, size, step = attributes
        for offset in range(size):
            positions = slice(offset, offset + step * gradient.shape[axis], step)
            total[(*leading_axes, positions)] += gradient[(*leading_axes, slice(None), offset)]
    else:
        indices = apply_operator("take", [np.arange(total.shape[axis]), operands[1]], [0])
        np.add.at(total, (*leading_axes, indices), gradient)
    return total
