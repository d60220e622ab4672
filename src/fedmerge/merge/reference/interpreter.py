"""Runs a backbone. A sample's features have the same bits on every CPU, in any memory layout."""

from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import lru_cache

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from fedmerge.formats.backbone import Backbone, Operation, Shape
from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.float_gemm import multiply_matrices, multiply_matrix_stacks
from fedmerge.merge.kernels.transcendentals import compute_erf, compute_exp, compute_log
from fedmerge.merge.reference.fusion import group_operations
from fedmerge.merge.reference.packed_matrices import PackedMatrix
from fedmerge.merge.reference.pruning import prune_operations

_MAX_CACHED_PROGRAM_COUNT = 4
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


class _Program:
    """The operations ``indices`` of ``backbone``, pruned and fused for operands with ``shapes``."""

    def __init__(
        self, backbone: Backbone, indices: tuple[int, ...], shapes: tuple[tuple[int, Shape], ...]
    ) -> None:
        self.operations, all_shapes = prune_operations(
            {i: backbone.operations[i] for i in indices}, dict(shapes)
        )
        last_readers = {operand: index for index, item in self.operations.items() for operand in item[1]}
        last_readers.pop(len(backbone.operations) - 1, None)
        self.groups = list(group_operations(self.operations, all_shapes, last_readers))
        self.released_indices: defaultdict[int, list[int]] = defaultdict(list)
        for operand, index in last_readers.items():
            self.released_indices[index].append(operand)


_compile_program = lru_cache(_MAX_CACHED_PROGRAM_COUNT)(_Program)


class Interpreter:
    """Evaluates ``backbone`` from operation ``source`` on. What depends only on tensors is computed once."""

    def __init__(
        self,
        backbone: Backbone,
        read_tensor: Callable[[str], Array],
        source: int = 0,
        matrices: Mapping[int, PackedMatrix] | None = None,
    ) -> None:
        """``matrices`` replace the results of operations that are read only as right operands of products."""
        self._backbone, self._source, self._matrices = backbone, source, matrices or {}
        self._indices = tuple(sorted(backbone.find_dependents(source) - {source}))
        operands = {operand for index in self._indices for operand in backbone.operations[index][1]}
        static_indices = operands.difference([source], self._indices, self._matrices)
        self._static_values = compute_static_values(backbone, read_tensor, static_indices)

    def compute_features(self, batch: Array) -> Array:
        """Return the float32 features (batch size, D), where ``batch`` is the value of ``source``."""
        values = self._static_values | {self._source: batch.astype(np.float32, copy=False)}
        shapes = tuple((index, value.shape) for index, value in (*values.items(), *self._matrices.items()))
        program = _compile_program(self._backbone, self._indices, shapes)
        for indices, fused in program.groups:
            # NumPy keeps another layout, such as that of a convolution's result, which saves two copies.
            if is_fused := fused and all(values[index].flags.c_contiguous for index in fused.inputs):
                values |= fused.compute_outputs([values[index] for index in fused.inputs])
            for index in indices:
                if not is_fused:
                    values[index] = self._compute_value(program.operations[index], values)
                for operand in program.released_indices.get(index, ()):
                    values.pop(operand, None)
        return values[len(self._backbone.operations) - 1] + np.float32(0)

    def _compute_value(self, operation: Operation, values: Mapping[int, Array]) -> Array:
        if (operands := operation[1])[-1] in self._matrices:
            return self._matrices[operands[-1]].multiply_rows(values[operands[0]])
        return _run_operation(operation, values)


def compute_static_values(
    backbone: Backbone, read_tensor: Callable[[str], Array], indices: Collection[int]
) -> dict[int, Array]:
    """Return the float32 results of the operations ``indices``, which must not depend on the input."""
    values: dict[int, Array] = {}
    for index in sorted(find_ancestors(backbone, indices)):
        operator, _, attributes = operation = backbone.operations[index]
        if operator == "tensor":
            values[index] = np.asarray(read_tensor(backbone.tensor_names[attributes[0]]), np.float32)
        elif operator == "constant":
            item = backbone.constants[attributes[0]]
            values[index] = np.frombuffer(item.decode_bytes(), "<f4").reshape(item.shape)
        else:
            values[index] = _run_operation(operation, values)
    return {index: values[index] for index in sorted(indices)}


def find_ancestors(backbone: Backbone, indices: Collection[int]) -> set[int]:
    """Return ``indices``, and the operations that they need."""
    ancestors, pending = set(indices), list(indices)
    while pending:
        operands = set(backbone.operations[pending.pop()][1]) - ancestors
        ancestors |= operands
        pending += operands
    return ancestors


def _run_operation(operation: Operation, values: Mapping[int, Array]) -> Array:
    operator, operands, attributes = operation
    return np.asarray(apply_operator(operator, [values[item] for item in operands], attributes), np.float32)


def apply_operator(operator: str, operands: Sequence[Array], attributes: Sequence[int]) -> Array:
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
