"""Applies a sequence of float32 operations to one row at a time, so that its intermediates stay in the cache.

Every operation rounds as it does in NumPy, and a reduction has the order of ``reference/interpreter.py``.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from numba import carray, types
from numba.extending import intrinsic, register_jitable

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels import compile_kernel
from fedmerge.merge.kernels.transcendentals import write_erf, write_exp

OPERATORS = ("add", "subtract", "multiply", "divide", "maximum", "sqrt", "exp", "erf", "sum", "max")
"""An instruction's opcode is an index into this tuple."""
_ADD, _SUBTRACT, _MULTIPLY, _DIVIDE, _MAXIMUM, _SQRT, _EXP, _ERF, _SUM, _MAX = range(len(OPERATORS))


@intrinsic
def _convert_to_pointer(typing_context: Any, address: Any) -> tuple[Any, Callable[..., Any]]:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(signature.return_type))

    return types.CPointer(types.float32)(types.int64), generate


@register_jitable
def _add_values(left: Any, right: Any) -> Any:
    return left + right


@register_jitable
def _subtract_values(left: Any, right: Any) -> Any:
    return left - right


@register_jitable
def _multiply_values(left: Any, right: Any) -> Any:
    return left * right


@register_jitable(error_model="numpy")
def _divide_values(left: Any, right: Any) -> Any:
    return left / (right + np.float32(0))


@register_jitable
def _select_maximum(left: Any, right: Any) -> Any:
    return left if (left > right) | np.isnan(left) else right


@register_jitable(inline="always")
def _combine_rows(combine: Callable[[Any, Any], Any], left: Array, right: Array, target: Array) -> None:
    """One operand may have a single element."""
    if left.size < right.size:
        value = left[0]
        for index in range(target.size):
            target[index] = combine(value, right[index])
    elif right.size < left.size:
        value = right[0]
        for index in range(target.size):
            target[index] = combine(left[index], value)
    else:
        for index in range(target.size):
            target[index] = combine(left[index], right[index])


@register_jitable(inline="always")
def _reduce_row(combine: Callable[[Any, Any], Any], address: int, size: int, scratch_address: int) -> Any:
    """Combine the two halves until one element is left. Each level is written after the previous one."""
    while size > 1:
        half = size // 2
        left, right = _convert_to_pointer(address), _convert_to_pointer(address + 4 * half)
        target = _convert_to_pointer(scratch_address)
        for index in range(half):
            target[index] = combine(left[index], right[index])
        if size % 2:
            target[0] = combine(target[0], left[size - 1])
        address, scratch_address, size = scratch_address, scratch_address + 4 * half, half
    return _convert_to_pointer(address)[0]


@compile_kernel
def run_row_program(instructions: Array, layouts: Array, addresses: Array, row_count: int) -> None:
    """Run the int64 ``instructions`` (opcode, left, right, target) for each of ``row_count`` rows.

    The operands index float32 matrices, which have the int64 ``addresses`` and ``layouts`` (rows, columns).
    A matrix with fewer rows repeats. A reduction overwrites ``right``, which needs the width of ``left``.
    """
    starts = addresses.copy()
    for _ in range(row_count):
        for position in range(len(instructions)):
            opcode, first, second, third = (
                instructions[position, 0],
                instructions[position, 1],
                instructions[position, 2],
                instructions[position, 3],
            )
            left = carray(_convert_to_pointer(starts[first]), layouts[first, 1])
            right = carray(_convert_to_pointer(starts[second]), layouts[second, 1])
            target = carray(_convert_to_pointer(starts[third]), layouts[third, 1])
            if opcode == _ADD:
                _combine_rows(_add_values, left, right, target)
            elif opcode == _SUBTRACT:
                _combine_rows(_subtract_values, left, right, target)
            elif opcode == _MULTIPLY:
                _combine_rows(_multiply_values, left, right, target)
            elif opcode == _DIVIDE:
                _combine_rows(_divide_values, left, right, target)
            elif opcode == _MAXIMUM:
                _combine_rows(_select_maximum, left, right, target)
            elif opcode == _SQRT:
                for index in range(target.size):
                    target[index] = np.sqrt(left[index])
            elif opcode == _EXP:
                write_exp(left, target)
            elif opcode == _ERF:
                write_erf(left, target)
            elif opcode == _SUM:
                target[0] = _reduce_row(_add_values, starts[first], left.size, starts[second])
            else:
                target[0] = _reduce_row(_select_maximum, starts[first], left.size, starts[second])
        for index in range(len(starts)):
            starts[index] += 4 * layouts[index, 1]
            if starts[index] == addresses[index] + 4 * layouts[index, 0] * layouts[index, 1]:
                starts[index] = addresses[index]
