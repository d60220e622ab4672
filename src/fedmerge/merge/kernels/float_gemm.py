"""A float32 and float64 matrix product that gives the same bits on every CPU.

Each output element is defined without reference to the hardware: the depth is cut into blocks of
``DEPTH_BLOCK``, each block is a chain of fused multiply-adds in index order from 0, and the blocks are added
to the output in order. Vector lanes hold different output elements, so the tile shape is free to follow the
CPU. A BLAS instead splits the depth by cache size and vector width.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import intrinsic

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels import compile_kernel
from fedmerge.merge.kernels.floats import prepare_floats
from fedmerge.merge.kernels.prefetching import CACHE_LINE_BYTES, emit_prefetch, prefetch_bytes
from fedmerge.merge.kernels.transposition import read_contiguous_rows, transpose_block
from fedmerge.merge.parallel import ROW_BLOCK_ALIGNMENT, get_core_share, map_in_parallel

MIN_PART_PRODUCT_COUNT = 1 << 26  # About a millisecond.
DEPTH_BLOCK = ROW_BLOCK_ALIGNMENT
_MAX_PART_ROW_COUNT = 512  # It bounds the copy of a left operand that is strided or of another dtype.
PANEL_BYTES = 512 * 1024
"""The size of the packed part of the right operand, which stays in the L2 cache."""


DENSE, LOWER_LEFT, LOWER_RIGHT, UPPER_RIGHT, LOWER_OUTPUT = range(5)
"""The structures of a product: which operand is triangular, or that only the output's lower part is needed.

Tiles that are 0 or unneeded are skipped, which changes no other bit.
"""

SUPERDIAGONAL_COUNT = 64
"""``LOWER_OUTPUT`` leaves the output undefined above this many superdiagonals."""

# The accumulators of a tile fill 16 of 32 registers with AVX-512, and 12 of 16 with AVX2.
_HAS_AVX512 = "+avx512f" in cpu_target.target_context.codegen().magic_tuple()[2]
TILE_ROWS, TILE_BYTES = (8, 128) if _HAS_AVX512 else (6, 64)
PANEL_TILE_COUNT = PANEL_BYTES // (DEPTH_BLOCK * TILE_BYTES)


@intrinsic
def _multiply_tile(
    typing_context: Any,
    left: Any,
    left_offset: Any,
    row_count: Any,
    panel: Any,
    panel_offset: Any,
    depth: Any,
    output: Any,
    output_offset: Any,
    accumulate: Any,
) -> tuple[Any, Callable[..., Any]]:
    """Store or add one tile of ``left`` · ``panel`` to ``output``. Offsets count elements.

    Rows from ``row_count`` on repeat the last row of ``left``, so that no load is out of bounds.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        _, left_start, rows, _, panel_start, steps, _, output_start, adds = arguments
        left_array, panel_array, output_array = (
            context.make_array(signature.args[index])(context, builder, arguments[index])
            for index in (0, 3, 6)
        )
        bit_width = left.dtype.bitwidth
        lane_count = TILE_BYTES * 8 // bit_width
        vector = ir.VectorType(context.get_value_type(left.dtype), lane_count)
        int32 = ir.IntType(32)
        fma = builder.module.declare_intrinsic(
            f"llvm.fma.v{lane_count}f{bit_width}", fnty=ir.FunctionType(vector, [vector] * 3)
        )

        def get_pointer(array: Any, start: Any, row: Any) -> Any:
            row_offset = builder.mul(row, builder.extract_value(array.shape, 1))
            return builder.gep(array.data, [builder.add(start, row_offset)])

        left_rows, output_rows, sums = [], [], []
        last_row = builder.sub(rows, rows.type(1))
        for row in map(rows.type, range(TILE_ROWS)):
            clamped_row = builder.select(builder.icmp_signed("<", row, rows), row, last_row)
            left_rows.append(get_pointer(left_array, left_start, clamped_row))
            output_row = get_pointer(output_array, output_start, row)
            for offset in range(0, TILE_BYTES + 1, CACHE_LINE_BYTES):
                line = builder.gep(builder.bitcast(output_row, cgutils.voidptr_t), [int32(offset)])
                emit_prefetch(builder, line)
            output_rows.append(builder.bitcast(output_row, vector.as_pointer()))
            sums.append(cgutils.alloca_once_value(builder, vector(None)))
        panel_rows = builder.bitcast(builder.gep(panel_array.data, [panel_start]), vector.as_pointer())
        broadcast_mask = ir.VectorType(int32, lane_count)(None)
        with cgutils.for_range(builder, steps) as loop:
            # Over the steps, these addresses cover the same part of the next tile's rows.
            next_row = builder.add(builder.urem(loop.index, rows.type(TILE_ROWS)), rows.type(TILE_ROWS))
            emit_prefetch(builder, get_pointer(left_array, builder.add(left_start, loop.index), next_row))
            right = builder.load(builder.gep(panel_rows, [loop.index]), align=1)
            for left_row, total in zip(left_rows, sums, strict=True):
                scalar = builder.load(builder.gep(left_row, [loop.index]), align=1)
                first_lane = builder.insert_element(vector(None), scalar, int32(0))
                broadcast = builder.shuffle_vector(first_lane, first_lane, broadcast_mask)
                builder.store(builder.call(fma, [broadcast, right, builder.load(total)]), total)
        with builder.if_then(adds):
            for output_row, total in zip(output_rows, sums, strict=True):
                builder.store(builder.fadd(builder.load(output_row, align=1), builder.load(total)), total)
        for output_row, total in zip(output_rows, sums, strict=True):
            builder.store(builder.load(total), output_row, align=1)
        return context.get_dummy_value()

    index = types.intp
    return types.none(left, index, index, panel, index, index, output, index, types.boolean), generate


@intrinsic
def _copy_tile_row(
    typing_context: Any, source: Any, source_offset: Any, target: Any, target_offset: Any
) -> tuple[Any, Callable[..., Any]]:
    """Copy ``TILE_BYTES`` between C-contiguous arrays. Offsets count elements."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector_pointer = ir.VectorType(ir.IntType(8), TILE_BYTES).as_pointer()
        source_pointer, target_pointer = (
            builder.gep(
                context.make_array(signature.args[i])(context, builder, arguments[i]).data, [arguments[i + 1]]
            )
            for i in (0, 2)
        )
        row = builder.load(builder.bitcast(source_pointer, vector_pointer), align=1)
        builder.store(row, builder.bitcast(target_pointer, vector_pointer), align=1)
        return context.get_dummy_value()

    return types.none(source, types.intp, target, types.intp), generate


@compile_kernel
def _pack_panel(
    right: Array, is_transposed: bool, depth_start: int, depth: int, start: int, width: int, panel: Array
) -> None:
    """Copy ``depth`` x ``width`` elements of the right operand to ``panel`` (tiles, depth, tile width)."""
    _, tile_depth, tile_width = panel.shape
    full_tile_count = width // tile_width
    if width % tile_width:
        panel[full_tile_count, :depth] = 0
    if is_transposed:
        for tile in range(-(-width // tile_width)):
            offset = (start + tile * tile_width) * right.shape[1] + depth_start
            column_count = min(tile_width, width - tile * tile_width)
            transpose_block(right, offset, column_count, depth, panel[tile], np.intp(0))
        return
    for step in range(depth):
        offset = (depth_start + step) * right.shape[1] + start
        prefetch_bytes(right, (offset + 4 * right.shape[1]) * right.itemsize, width * right.itemsize)
        for tile in range(full_tile_count):
            _copy_tile_row(right, offset + tile * tile_width, panel, (tile * tile_depth + step) * tile_width)
        for lane in range(width % tile_width):
            panel[full_tile_count, step, lane] = right[
                depth_start + step, start + full_tile_count * tile_width + lane
            ]


@compile_kernel
def _is_skipped(structure: int, end_row: int, column: int, width: int, depth_start: int, depth: int) -> bool:
    """Return whether ``structure`` excludes a part of the product, whose rows are below ``end_row``."""
    return (
        (structure == LOWER_LEFT and depth_start >= end_row)
        or (structure == LOWER_RIGHT and depth_start + depth <= column)
        or (structure == UPPER_RIGHT and depth_start >= column + width)
        or (structure == LOWER_OUTPUT and column >= end_row + SUPERDIAGONAL_COUNT)
    )


@compile_kernel
def _multiply_panel(
    left: Array,
    depth_start: int,
    depth: int,
    panel: Array,
    output: Array,
    start: int,
    width: int,
    accumulate: bool,
    structure: int,
    first_row: int,
) -> None:
    row_count, column_count = output.shape
    _, tile_depth, tile_width = panel.shape
    edge = np.zeros((TILE_ROWS, tile_width), output.dtype)
    for row in range(0, row_count, TILE_ROWS):
        rows = min(TILE_ROWS, row_count - row)
        for block_start in range(0, depth, DEPTH_BLOCK):
            steps = min(DEPTH_BLOCK, depth - block_start)
            adds = accumulate or block_start > 0
            left_offset = row * left.shape[1] + depth_start + block_start
            for tile in range(-(-width // tile_width)):
                column = start + tile * tile_width
                columns = min(tile_width, column_count - column)
                if _is_skipped(
                    structure, first_row + row + rows, column, columns, depth_start + block_start, steps
                ):
                    continue
                panel_offset = (tile * tile_depth + block_start) * tile_width
                if rows == TILE_ROWS and columns == tile_width:
                    offset = row * column_count + column
                    _multiply_tile(left, left_offset, rows, panel, panel_offset, steps, output, offset, adds)
                    continue
                _multiply_tile(left, left_offset, rows, panel, panel_offset, steps, edge, 0, False)
                for i in range(rows):
                    for j in range(columns):
                        output[row + i, column + j] = (
                            output[row + i, column + j] + edge[i, j] if adds else edge[i, j]
                        )


@compile_kernel
def _multiply(
    left: Array,
    right: Array,
    is_transposed: Any,
    output: Array,
    accumulate: Any,
    structure: Any,
    first_row: Any,
) -> None:
    """A narrow output gets a deep panel, so that the rows of ``left`` are read in long runs."""
    column_count, total_depth = output.shape[1], left.shape[1]
    tile_width = TILE_BYTES // output.itemsize
    tile_count = max(1, min(PANEL_TILE_COUNT // 2, -(-column_count // tile_width)))
    panel_depth = min(total_depth, PANEL_TILE_COUNT // tile_count * DEPTH_BLOCK)
    # The extra row keeps the tiles from mapping to the same cache sets.
    shape = (tile_count, panel_depth + 1, tile_width)
    size = shape[0] * shape[1] * shape[2]
    buffer = np.empty(size + CACHE_LINE_BYTES, output.dtype)
    first = -np.intp(buffer.ctypes.data) % CACHE_LINE_BYTES // output.itemsize
    panel = buffer[first : first + size].reshape(shape)
    for start in range(0, column_count, tile_count * tile_width):
        width = min(tile_count * tile_width, column_count - start)
        for depth_start in range(0, total_depth, max(panel_depth, 1)):
            depth = min(panel_depth, total_depth - depth_start)
            if _is_skipped(structure, first_row + len(left), start, width, depth_start, depth):
                continue
            _pack_panel(right, is_transposed, depth_start, depth, start, width, panel)
            _multiply_panel(
                left,
                depth_start,
                depth,
                panel,
                output,
                start,
                width,
                accumulate or depth_start > 0,
                structure,
                first_row,
            )


def multiply_matrices(
    left: Array, right: Array, add_to: Array | None = None, structure: int = DENSE
) -> Array:
    """Return ``left`` (M, K) · ``right`` (K, N), or add it in place to the C-contiguous ``add_to`` (M, N).

    The result is float32 if both operands are, else float64. ``right`` may be a transposed view at no cost;
    other operands that are not C-contiguous are copied.
    """
    dtype = np.result_type(left, right, np.float32)
    shape = (left.shape[0], right.shape[1])
    output, accumulates = add_to, add_to is not None or structure != DENSE
    if output is None:
        output = np.empty(shape, dtype) if left.shape[1] and not accumulates else np.zeros(shape, dtype)
    if left.shape[1] != right.shape[0] or (output.shape, output.dtype) != (shape, dtype):
        raise ValueError(f"Cannot multiply {left.shape} by {right.shape} into {output.dtype} {output.shape}.")
    is_transposed = not right.flags.c_contiguous and right.flags.f_contiguous
    right = prepare_floats((right.T if is_transposed else right).astype(dtype, copy=False))

    def multiply_part(start: int) -> None:
        rows = slice(start, start + part_size)
        part = prepare_floats(read_contiguous_rows(left, rows).astype(dtype, copy=False))
        _multiply(part, right, is_transposed, output[rows], accumulates, structure, start)

    # Each element has a fixed summation order, so any split of the rows gives the same bits.
    part_count = max(1, min(get_core_share(), output.size * left.shape[1] // MIN_PART_PRODUCT_COUNT))
    if not (left.flags.c_contiguous and left.dtype == dtype):
        part_count *= max(1, -(-shape[0] // (part_count * _MAX_PART_ROW_COUNT)))
    part_size = TILE_ROWS * max(1, -(-shape[0] // (part_count * TILE_ROWS)))
    map_in_parallel(multiply_part, range(0, shape[0], part_size), MIN_PART_PRODUCT_COUNT)
    return output


def multiply_by_transpose(matrix: Array, add_to: Array | None = None, is_triangular: bool = False) -> Array:
    """Return the bits of ``multiply_matrices(matrix.T, matrix, add_to)``, at about half of its cost.

    ``add_to`` must be symmetric. ``is_triangular`` declares that ``matrix`` is 0 above its diagonal.
    """
    size = matrix.shape[1]
    output = np.zeros((size, size), matrix.dtype) if add_to is None else add_to
    # Each band packs the matrix again, so they are narrow only if cores would be idle.
    band_size = DEPTH_BLOCK if size >= get_core_share() * DEPTH_BLOCK // 2 else DEPTH_BLOCK // 2

    def multiply_band(start: int) -> None:
        band = slice(start, start + band_size)
        rows = matrix[start - start % DEPTH_BLOCK if is_triangular else 0 :]
        left = prepare_floats(read_contiguous_rows(rows.T, band))
        _multiply(left, prepare_floats(rows), False, output[band], True, LOWER_OUTPUT, start)

    def mirror_band(start: int) -> None:
        row_count = min(SUPERDIAGONAL_COUNT, size - start)
        transpose_block(prepare_floats(output), start * size, row_count, start, output, start)

    map_in_parallel(multiply_band, range(0, size, band_size)[::-1], DEPTH_BLOCK * len(matrix))
    map_in_parallel(
        mirror_band, range(SUPERDIAGONAL_COUNT, size, SUPERDIAGONAL_COUNT), SUPERDIAGONAL_COUNT * size
    )
    return output


@compile_kernel
def scale_column_blocks(matrix: Array, column_offsets: Array, scales: Array, output: Array) -> None:
    """Write columns ``column_offsets[k:k + 2]`` of row i, times ``scales[i, k]``, to ``output``."""
    for row in range(len(matrix)):
        for block in range(scales.shape[1]):
            start, stop, scale = column_offsets[block], column_offsets[block + 1], scales[row, block]
            source, target = matrix[row, start:stop], output[row, start:stop]
            for column in range(source.size):
                target[column] = source[column] * scale


@compile_kernel
def multiply_blocks_by_factors(
    matrix: Array, row_offsets: Array, basis: Array, basis_offsets: Array, diagonals: Array, output: Array
) -> None:
    """Set block k of the rows of ``output`` to X_k (V_kᵀ V_k + diag(diagonals[k])), in float32.

    X_k is rows ``row_offsets[k:k + 2]`` of ``matrix``, and V_k rows ``basis_offsets[k:k + 2]`` of ``basis``.
    """
    for block in range(len(diagonals)):
        rows = matrix[row_offsets[block] : row_offsets[block + 1]]
        result = output[row_offsets[block] : row_offsets[block + 1]]
        factor = basis[basis_offsets[block] : basis_offsets[block + 1]]
        for row in range(len(rows)):
            for column in range(rows.shape[1]):
                result[row, column] = rows[row, column] * diagonals[block, column]
        core = np.empty((len(rows), len(factor)), np.float32)
        # Numba would compile the callee once for each literal argument.
        _multiply(rows, factor, np.True_, core, np.False_, np.intp(DENSE), np.intp(0))
        _multiply(core, factor, np.False_, result, np.True_, np.intp(DENSE), np.intp(0))


@compile_kernel
def _multiply_stacks(left: Array, right: Array, output: Array) -> None:
    for index in range(len(output)):
        _multiply(left[index], right[index], np.False_, output[index], np.False_, np.intp(DENSE), np.intp(0))


def multiply_matrix_stacks(left: Array, right: Array) -> Array:
    """Return ``multiply_matrices`` of each pair in the float32 stacks (..., M, K) and (..., K, N)."""
    output = np.empty((*left.shape[:-1], right.shape[-1]), np.float32)
    stacks = (prepare_floats(left), prepare_floats(right), output)
    _multiply_stacks(*(stack.reshape(-1, *stack.shape[-2:]) for stack in stacks))
    return output
