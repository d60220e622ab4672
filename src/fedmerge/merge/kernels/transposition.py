"""Transposes float32 and float64 matrices in register tiles."""

from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels import compile_kernel
from fedmerge.merge.kernels.floats import prepare_floats
from fedmerge.merge.parallel import MIN_PARALLEL_ELEMENT_COUNT, map_equal_parts

_TILE_SIZE = 8
_BAND_SIZE = 16  # Source rows that fill a cache line of the target.


@intrinsic
def _transpose_tile(
    typing_context: Any,
    source: Any,
    source_offset: Any,
    source_stride: Any,
    target: Any,
    target_offset: Any,
    target_stride: Any,
) -> tuple[Any, Callable[..., Any]]:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        vector = ir.VectorType(context.get_value_type(source.dtype), _TILE_SIZE)

        def list_row_pointers(position: int) -> list[Any]:
            array, offset, stride = arguments[position : position + 3]
            data = context.make_array(signature.args[position])(context, builder, array).data
            offsets = (
                builder.add(offset, builder.mul(stride, stride.type(row))) for row in range(_TILE_SIZE)
            )
            return [builder.bitcast(builder.gep(data, [item]), vector.as_pointer()) for item in offsets]

        rows, half = [builder.load(pointer, align=1) for pointer in list_row_pointers(0)], _TILE_SIZE // 2
        lanes = [lane // 2 + lane % 2 * _TILE_SIZE for lane in range(_TILE_SIZE)]
        masks = [ir.VectorType(ir.IntType(32), _TILE_SIZE)([start + x for x in lanes]) for start in (0, half)]
        for _ in range(half.bit_length()):  # Each interleaving rotates the bits of (row, column) by one.
            rows = [
                builder.shuffle_vector(rows[i], rows[i + half], mask) for i in range(half) for mask in masks
            ]
        for row, pointer in zip(rows, list_row_pointers(3), strict=True):
            builder.store(row, pointer, align=1)

    return types.void(source, types.intp, types.intp, target, types.intp, types.intp), generate


@compile_kernel
def transpose_block(
    source: Array, source_offset: int, row_count: int, column_count: int, target: Array, target_offset: Any
) -> None:
    """Transpose a block of ``source`` into ``target``. Both are C-contiguous, and offsets count elements."""
    source_stride, target_stride = source.shape[-1], target.shape[-1]
    flat_source, flat_target = source.reshape(-1), target.reshape(-1)
    tiled_row_count, tiled_column_count = row_count & -_TILE_SIZE, column_count & -_TILE_SIZE
    for first_row in range(0, tiled_row_count, _BAND_SIZE):
        for column in range(0, tiled_column_count, _TILE_SIZE):
            for row in range(first_row, min(first_row + _BAND_SIZE, tiled_row_count), _TILE_SIZE):
                origin = source_offset + row * source_stride + column
                destination = target_offset + column * target_stride + row
                _transpose_tile(source, origin, source_stride, target, destination, target_stride)
    for row in range(row_count):
        for column in range(tiled_column_count if row < tiled_row_count else 0, column_count):
            value = flat_source[source_offset + row * source_stride + column]
            flat_target[target_offset + column * target_stride + row] = value


def read_contiguous_rows(matrix: Array, rows: slice = slice(None)) -> Array:
    """Return ``matrix[rows]`` as a C-contiguous array. It is fast if ``matrix`` is a transposed view."""
    block = matrix[rows]
    if matrix.dtype != np.float32 or block.flags.c_contiguous or not matrix.flags.f_contiguous:
        return np.ascontiguousarray(block)
    source, first_column = prepare_floats(matrix.T), rows.indices(len(matrix))[0]
    target = np.empty(block.shape, np.float32)

    def transpose_part(part: slice) -> None:
        transpose_block(source, first_column + part.start, len(source), len(target[part]), target[part], 0)

    map_equal_parts(transpose_part, len(target), target.size // MIN_PARALLEL_ELEMENT_COUNT)
    return target
