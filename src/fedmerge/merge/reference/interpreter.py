"""Runs a backbone. A sample's features have the same bits on every CPU, in any memory layout."""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from fedmerge.formats.backbone import Backbone
from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.float_gemm import multiply_matrices, multiply_matrix_stacks
from fedmerge.merge.kernels.transcendentals import compute_erf, compute_exp, compute_log

_ELEMENTWISE_FUNCTIONS: dict[str, Callable[..., Array]] = {
    "sqrt": np.sqrt,
    "exp": compute_exp,
    "log": compute_log,
    "erf": compute_erf,
    "floor": np.floor,
    "add": np.add,
    "subtract": np.subtract,
    "multiply": np.multiply,
    # The maximum of 0.0 and -0.0 depends on the CPU, and only a division could reveal it.
    "divide": lambda left, right: left / (right + 0.0),
    "maximum": np.maximum,
    "minimum": np.minimum,
    "greater": np.greater,
    "equal": np.equal,
    "where": np.where,
}


class Interpreter:
    """Evaluates ``backbone`` from operation ``source`` on. What depends only on tensors is computed once."""

    def __init__(self, backbone: Backbone, read_tensor: Callable[[str], Array], source: int = 0) -> None:
        self._backbone, self._source = backbone, source
        self._indices = sorted(backbone.find_dependents(source) - {source})
        self._static_values: dict[int, Array] = {}
        dependents = backbone.find_dependents(0)
        for index, (operator, _, attributes) in enumerate(backbone.operations):
            if operator == "tensor":
                tensor = read_tensor(backbone.tensor_names[attributes[0]])
                self._static_values[index] = tensor.astype(np.float32, copy=False)
            elif operator == "constant":
                item = backbone.constants[attributes[0]]
                self._static_values[index] = np.frombuffer(item.decode_bytes(), "<f4").reshape(item.shape)
            elif index not in dependents:
                self._run_operation(index, self._static_values)

    def compute_features(self, batch: Array) -> Array:
        """Return the float32 features (batch size, D), where ``batch`` is the value of ``source``."""
        values = self._static_values | {self._source: batch.astype(np.float32, copy=False)}
        for index in self._indices:
            self._run_operation(index, values)
            for operand in self._backbone.operations[index][1]:
                if self._backbone.last_readers[operand] == index:
                    values.pop(operand, None)
        return values[len(self._backbone.operations) - 1] + np.float32(0)

    def _run_operation(self, index: int, values: dict[int, Array]) -> None:
        operator, operands, attributes = self._backbone.operations[index]
        result = _apply_operator(operator, [values[operand] for operand in operands], attributes)
        values[index] = np.asarray(result, np.float32)


def _apply_operator(operator: str, operands: Sequence[Array], attributes: Sequence[int]) -> Array:
    first = operands[0]
    match operator:
        case "reshape":
            return first.reshape(attributes)
        case "broadcast":
            return np.broadcast_to(first, attributes)
        case "permute":
            return first.transpose(attributes)
        case "matmul":
            return (
                multiply_matrices(first, operands[1])
                if first.ndim == 2
                else multiply_matrix_stacks(*operands)
            )
        case "sum" | "max":
            return _reduce_axis(np.add if operator == "sum" else np.maximum, first, attributes[0])
        case "slice":
            return first[(*[slice(None)] * attributes[0], slice(*attributes[1:]))]
        case "windows":
            axis, size, step = attributes
            windows = np.moveaxis(sliding_window_view(first, size, axis), -1, axis + 1)
            return windows[(*[slice(None)] * axis, slice(None, None, step))]
        case "take":
            indices = np.clip(np.nan_to_num(operands[1]), 0, first.shape[attributes[0]])
            return np.asarray(first.take(indices.astype(np.intp), attributes[0], mode="clip"))
        case "concatenate":
            return np.concatenate(operands, attributes[0])
    return _ELEMENTWISE_FUNCTIONS[operator](*operands)


def _reduce_axis(combine: np.ufunc, values: Array, axis: int) -> Array:
    """Combine the two halves of ``axis`` until one element is left. NumPy's own order follows the layout."""
    values = np.moveaxis(values, axis, 0)
    while half := len(values) // 2:
        result = combine(values[:half], values[half : 2 * half])
        if len(values) % 2:
            combine(result[:1], values[-1:], out=result[:1])
        values = result
    return np.moveaxis(values, 0, axis)
