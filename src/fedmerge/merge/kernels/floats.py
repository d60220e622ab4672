"""Floating-point primitives that give the same bits on every CPU."""

from collections.abc import Callable
from functools import reduce
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels import compile_kernel

LANE_COUNT = 32
"""Element ``i`` of a sum goes to accumulator ``i % LANE_COUNT``, whatever the CPU's vector width."""

_CACHED_COUNT = 32 * LANE_COUNT


def prepare_floats(array: Array) -> Array:
    """Return ``array`` as a read-only C-contiguous array whose elements ``load_float`` accepts.

    Numba has no 16-bit floats, so bfloat16 is viewed as uint16 and float16 is copied to float32. Numba
    compiles read-only and writable arrays separately, so the result is always read-only.
    """
    if array.dtype.itemsize == 2:
        array = array.astype(np.float32) if array.dtype == np.float16 else array.view(np.uint16)
    view = array.view() if array.flags.c_contiguous else array.copy()
    view.setflags(write=False)
    return view


@intrinsic
def load_float(typing_context: Any, value: Any) -> tuple[Any, Callable[..., Any]]:
    """Decode the uint16 bits of a bfloat16 to float32; return a float32 or float64 unchanged."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        if value != types.uint16:
            return arguments[0]
        bits = builder.shl(builder.zext(arguments[0], ir.IntType(32)), ir.Constant(ir.IntType(32), 16))
        return builder.bitcast(bits, ir.FloatType())

    return (types.float32 if value == types.uint16 else value)(value), generate


@intrinsic
def sum_products(typing_context: Any, *factors: Any) -> tuple[Any, Callable[..., Any]]:
    """Return the float64 sum of the elementwise product of contiguous vectors, over whole blocks of lanes."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        def create_vector_type(element: Any) -> Any:
            return ir.VectorType(element, LANE_COUNT)

        vector_types = signature.args[0]
        values = cgutils.unpack_tuple(builder, arguments[0])
        arrays = [
            context.make_array(t)(context, builder, v) for t, v in zip(vector_types, values, strict=True)
        ]
        doubles, words = create_vector_type(ir.DoubleType()), create_vector_type(ir.IntType(32))
        lanes = cgutils.alloca_once_value(builder, doubles(None))
        length = arrays[0].nitems
        with cgutils.for_range(builder, builder.udiv(length, length.type(LANE_COUNT))) as loop:
            blocks = []
            for array, array_type in zip(arrays, vector_types, strict=True):
                block_type = create_vector_type(context.get_value_type(array_type.dtype))
                pointer = builder.bitcast(array.data, block_type.as_pointer())
                block = builder.load(builder.gep(pointer, [loop.index]), align=1)
                if array_type.dtype == types.uint16:
                    bits = builder.shl(builder.zext(block, words), words([16] * LANE_COUNT))
                    block = builder.bitcast(bits, create_vector_type(ir.FloatType()))
                blocks.append(builder.fpext(block, doubles))
            builder.store(builder.fadd(builder.load(lanes), reduce(builder.fmul, blocks)), lanes)
        totals = builder.load(lanes)
        return reduce(
            builder.fadd, (builder.extract_element(totals, length.type(i)) for i in range(LANE_COUNT))
        )

    return types.float64(types.StarArgTuple.from_types(factors)), generate


@compile_kernel
def _sum_flat(values: Array) -> float:
    total: float = sum_products(values)
    for value in values[values.size - values.size % LANE_COUNT :]:
        total += load_float(value)
    return total


def sum_floats(array: Array) -> float:
    """Return the float64 sum of a floating-point array of any shape, in a fixed order."""
    return float(_sum_flat(prepare_floats(array).reshape(-1)))


@compile_kernel
def _sum_rows(matrix: Array, total: Array) -> None:
    for row in range(len(matrix)):
        for column in range(total.size):
            total[column] += load_float(matrix[row, column])


def sum_rows(array: Array) -> Array:
    """Return the float64 sum over the first axis, in index order."""
    total = np.zeros(array.shape[1:])
    _sum_rows(prepare_floats(array).reshape(len(array), total.size), total.reshape(-1))
    return total


@compile_kernel
def _dot_rows(left: Array, right: Array, totals: Array) -> None:
    column_count = left.shape[1]
    for row in range(len(left)):
        left_row, right_row = left[row], right[row % len(right)]
        total = sum_products(left_row, right_row)
        for column in range(column_count - column_count % LANE_COUNT, column_count):
            total += np.float64(left_row[column]) * np.float64(right_row[column])
        totals[row] = total


@compile_kernel
def _sum_weighted_squares(matrix: Array, weights: Array, totals: Array) -> None:
    for row in range(len(matrix)):
        values = matrix[row]
        total = sum_products(weights, values, values)
        for column in range(weights.size - weights.size % LANE_COUNT, weights.size):
            total += weights[column] * values[column] * values[column]
        totals[row] = total


@compile_kernel
def _sum_squares_and_distance(values: Array, reference: Array) -> tuple[float, float]:
    norm = distance = 0.0
    padded_values, differences = np.empty(_CACHED_COUNT, np.float32), np.empty(_CACHED_COUNT, np.float32)
    for start in range(0, values.size, _CACHED_COUNT):
        block, reference_block = (
            values[start : start + _CACHED_COUNT],
            reference[start : start + _CACHED_COUNT],
        )
        for index in range(block.size):
            padded_values[index] = block[index]
            differences[index] = block[index] - reference_block[index]
        padded_values[block.size :] = 0
        differences[block.size :] = 0
        norm += sum_products(padded_values, padded_values)
        distance += sum_products(differences, differences)
    return norm, distance


def sum_squares_and_distance(values: Array, reference: Array) -> tuple[float, float]:
    """Return ‖values‖² and ‖values - reference‖² in one pass, for float32 arrays of one size."""
    return _sum_squares_and_distance(
        prepare_floats(values).reshape(-1), prepare_floats(reference).reshape(-1)
    )


def dot_rows(left: Array, right: Array) -> Array:
    """Return Σ_j left[i, j] · right[i, j] as float64 (M,). ``right`` is (M, N) like ``left``, or (1, N)."""
    totals = np.empty(len(left))
    _dot_rows(prepare_floats(left), prepare_floats(right), totals)
    return totals


def multiply_vector(matrix: Array, vector: Array) -> Array:
    """Return ``matrix`` (M, N) · ``vector`` (N,) as float64."""
    return dot_rows(matrix, vector[None])


def sum_weighted_squares(matrix: Array, weights: Array) -> Array:
    """Return Σ_j weights[j] · matrix[i, j]² as float64 (M,), for a float32 ``matrix`` (M, N)."""
    totals = np.empty(len(matrix))
    _sum_weighted_squares(prepare_floats(matrix), prepare_floats(weights), totals)
    return totals


def dot_all(left: Array, right: Array) -> float:
    """Return the float64 sum of the elementwise product of two arrays of one shape."""
    return float(dot_rows(left.reshape(1, -1), right.reshape(1, -1))[0])


@intrinsic
def _reset_environment(typing_context: Any) -> tuple[Any, Callable[..., Any]]:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        # On x86, llvm.reset.fpenv also marks every x87 register as occupied, so the next load would give NaN.
        if builder.module.triple.startswith("x86_64"):
            default_mxcsr = cgutils.alloca_once_value(builder, ir.IntType(32)(0x1F80))
            name, operands = "llvm.x86.sse.ldmxcsr", [builder.bitcast(default_mxcsr, cgutils.voidptr_t)]
        else:
            name, operands = "llvm.reset.fpenv", []
        function_type = ir.FunctionType(ir.VoidType(), [operand.type for operand in operands])
        builder.call(builder.module.declare_intrinsic(name, fnty=function_type), operands)
        return context.get_dummy_value()

    return types.none(), generate


@compile_kernel
def reset_float_environment() -> None:
    """Restore round-to-nearest and subnormal numbers on this thread; some libraries enable flush-to-zero."""
    _reset_environment()
