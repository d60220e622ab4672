"""An approximate float32 matrix product in int16, at twice the rate, with the same bits on every CPU.

The depth is cut into blocks of ``DEPTH_BLOCK``. Within a block, each row of the left operand and each column
of the right one is scaled to the Euclidean norm ``LEVEL_NORM`` and rounded. By the Cauchy-Schwarz inequality,
their dot product then fits int32, so it is exact. The blocks are scaled back and added in order, in float32.

An operand's rounding error is about 0.00015 times its norm, also if single elements dominate that norm.
See journal/design/int16-solver.md.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels import compile_kernel
from fedmerge.merge.kernels.float_gemm import (
    DEPTH_BLOCK,
    MIN_PART_PRODUCT_COUNT,
    PANEL_BYTES,
)
from fedmerge.merge.kernels.floats import prepare_floats, sum_products
from fedmerge.merge.kernels.integer_gemm import HAS_VNNI, VECTOR_WORD_COUNT, emit_dot_product
from fedmerge.merge.kernels.prefetching import CACHE_LINE_BYTES, emit_prefetch
from fedmerge.merge.parallel import MIN_PARALLEL_ELEMENT_COUNT, map_equal_parts

LEVEL_NORM = 32767

_MIN_NORM = 1e-30  # Below this, LEVEL_NORM / norm could overflow float32.
_WORD_COUNT = DEPTH_BLOCK // 2
_TILE_ROWS = 8 if HAS_VNNI else 6
_TILE_COLUMNS = 2 * VECTOR_WORD_COUNT
_STRIP_COLUMNS = 32  # A multiple of every CPU's tile width.
_BAND_STRIP_COUNT = 256 // _STRIP_COLUMNS  # Strips that are packed together, so that reads are long runs.


class PackedOperand(NamedTuple):
    """Each int32 of ``words`` holds two levels of consecutive depth. ``shape`` is that of the matrix.

    ``words`` is (tiles, blocks, rows, words) in a left operand, and (strips, blocks, words, columns) in a
    right one. The float32 ``scales`` lack the axis of words. A right operand has the same bytes on every CPU.
    """

    words: Array
    scales: Array
    shape: tuple[int, int]


@compile_kernel
def _compute_scales(squared_norm: float) -> tuple[np.float32, np.float32]:
    """Return the factor from values to levels, and the one back, which is NaN for non-finite values."""
    norm = np.sqrt(squared_norm)
    factor = LEVEL_NORM / norm if norm > _MIN_NORM else 0.0
    return np.float32(factor), np.float32(norm / LEVEL_NORM if norm < np.inf else np.nan)


@compile_kernel
def _round_to_level(value: np.float32) -> np.int32:
    """NaN gives 0, because its conversion to an integer is undefined."""
    return np.int32(np.rint(np.float32(0) if np.isnan(value) else value))


@compile_kernel
def _pack_rows(matrix: Array, column_factors: Array, words: Array, scales: Array) -> None:
    levels, padded = words.view(np.int16), np.empty(DEPTH_BLOCK, np.float32)
    for row in range(len(words) * _TILE_ROWS):
        tile, tile_row = divmod(row, _TILE_ROWS)
        for block in range(words.shape[1]):
            values = matrix[min(row, len(matrix) - 1), block * DEPTH_BLOCK : (block + 1) * DEPTH_BLOCK]
            factors = column_factors[block * DEPTH_BLOCK :]
            for index in range(values.size):
                padded[index] = values[index] * factors[index]
            padded[values.size :] = 0
            factor, scales[tile, block, tile_row] = _compute_scales(sum_products(padded, padded))
            for index in range(DEPTH_BLOCK):
                levels[tile, block, tile_row, index] = _round_to_level(padded[index] * factor)


@compile_kernel
def _pack_columns(matrix: Array, first_column: int, words: Array, scales: Array) -> None:
    size = _BAND_STRIP_COUNT * _STRIP_COLUMNS
    squared_norms, factors, pairs = np.empty(size), np.empty(size, np.float32), np.zeros(size, np.int32)
    for block in range(words.shape[1]):
        rows = matrix[block * DEPTH_BLOCK : (block + 1) * DEPTH_BLOCK]
        for first_strip in range(0, len(words), _BAND_STRIP_COUNT):
            start = first_column + first_strip * _STRIP_COLUMNS
            strip_count = min(_BAND_STRIP_COUNT, len(words) - first_strip)
            squared_norms[:] = 0
            for row in range(len(rows)):
                values = rows[row, start : start + size]
                for column in range(values.size):
                    squared_norms[column] += np.float64(values[column]) * np.float64(values[column])
            for column in range(strip_count * _STRIP_COLUMNS):
                factors[column], scale = _compute_scales(squared_norms[column])
                scales[first_strip + column // _STRIP_COLUMNS, block, column % _STRIP_COLUMNS] = scale
            pairs[:] = 0
            for word in range(-(-len(rows) // 2)):
                # At an odd depth the last row repeats; the left operand's padding multiplies it by 0.
                low = rows[2 * word, start : start + size]
                high = rows[min(2 * word + 1, len(rows) - 1), start : start + size]
                for column in range(low.size):
                    low_level = _round_to_level(low[column] * factors[column])
                    pairs[column] = low_level & 0xFFFF | _round_to_level(high[column] * factors[column]) << 16
                for strip in range(strip_count):
                    source, target = pairs[strip * _STRIP_COLUMNS :], words[first_strip + strip, block, word]
                    for column in range(target.size):
                        target[column] = source[column]


@intrinsic
def _multiply_tile(typing_context: Any, *argument_types: Any) -> tuple[Any, Callable[..., Any]]:
    """Add one block's scaled product to a tile of a float32 matrix.

    The arguments are the addresses of the left words and scales, of the right ones and of the tile, then
    the matrix's column count and the number of words.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        *addresses, stride, word_count = cgutils.unpack_tuple(builder, arguments[0])
        int32, int64 = ir.IntType(32), ir.IntType(64)
        left, left_scales, right, right_scales, tile = (
            builder.inttoptr(x, int32.as_pointer()) for x in addresses
        )
        integers, floats = (ir.VectorType(element, VECTOR_WORD_COUNT) for element in (int32, ir.FloatType()))
        columns = range(0, _TILE_COLUMNS, VECTOR_WORD_COUNT)

        def get_pointer(start: Any, index: int, value_type: Any) -> Any:
            return builder.bitcast(builder.gep(start, [int64(index)]), value_type.as_pointer())

        def load_vectors(start: Any, vector_type: Any) -> list[Any]:
            return [builder.load(get_pointer(start, column, vector_type), align=4) for column in columns]

        def load_broadcast(start: Any, index: int, vector_type: Any) -> Any:
            value = builder.load(get_pointer(start, index, vector_type.element))
            vector = builder.insert_element(vector_type(None), value, int32(0))
            return builder.shuffle_vector(vector, vector, integers(None))

        tile_rows = [builder.gep(tile, [builder.mul(stride, int64(row))]) for row in range(_TILE_ROWS)]
        sums = [[cgutils.alloca_once_value(builder, integers(None)) for _ in columns] for _ in tile_rows]
        for tile_row in tile_rows:
            for column in range(0, _TILE_COLUMNS + 1, CACHE_LINE_BYTES // 4):
                emit_prefetch(builder, get_pointer(tile_row, column, int32))
        next_left = get_pointer(left, _TILE_ROWS * _WORD_COUNT, int32)
        with cgutils.for_range(builder, word_count) as loop:
            emit_prefetch(builder, builder.gep(next_left, [builder.mul(loop.index, int64(_TILE_ROWS))]))
            right_row = builder.gep(right, [builder.mul(loop.index, int64(_STRIP_COLUMNS))])
            left_word, right_vectors = builder.gep(left, [loop.index]), load_vectors(right_row, integers)
            for row, totals in enumerate(sums):
                left_vector = load_broadcast(left_word, row * _WORD_COUNT, integers)
                for total, vector in zip(totals, right_vectors, strict=True):
                    builder.store(
                        emit_dot_product(builder, builder.load(total), left_vector, vector, 16), total
                    )
        column_scales = load_vectors(right_scales, floats)
        for row, totals in enumerate(sums):
            row_scale = load_broadcast(left_scales, row, floats)
            for column, total, column_scale in zip(columns, totals, column_scales, strict=True):
                product = builder.fmul(builder.sitofp(builder.load(total), floats), row_scale)
                pointer = get_pointer(tile_rows[row], column, floats)
                value = builder.fadd(builder.load(pointer, align=4), builder.fmul(product, column_scale))
                builder.store(value, pointer, align=4)

    return types.void(types.UniTuple(types.int64, 7)), generate


@compile_kernel
def _get_address(array: Array, first_index: int, second_index: int) -> np.int64:
    return np.int64(array.ctypes.data) + first_index * array.strides[0] + second_index * array.strides[1]


@compile_kernel
def _add_product(
    left: Array, left_scales: Array, right: Array, right_scales: Array, depth: int, output: Array
) -> None:
    edge = np.zeros((_TILE_ROWS, _TILE_COLUMNS), np.float32)
    panel_width = _STRIP_COLUMNS * max(1, PANEL_BYTES // (2 * _STRIP_COLUMNS * max(depth, 1)))
    for start in range(0, output.shape[1], panel_width):
        for tile in range(len(left)):
            for first_column in range(start, min(start + panel_width, output.shape[1]), _TILE_COLUMNS):
                first_row, (strip, lane) = tile * _TILE_ROWS, divmod(first_column, _STRIP_COLUMNS)
                row_count = min(_TILE_ROWS, len(output) - first_row)
                column_count = min(_TILE_COLUMNS, output.shape[1] - first_column)
                is_full = row_count * column_count == edge.size
                for row in range(0 if is_full else row_count):
                    for column in range(column_count):
                        edge[row, column] = output[first_row + row, first_column + column]
                for block in range(left.shape[1]):
                    _multiply_tile(
                        _get_address(left, tile, block),
                        _get_address(left_scales, tile, block),
                        _get_address(right, strip, block) + 4 * lane,
                        _get_address(right_scales, strip, block) + 4 * lane,
                        _get_address(output, first_row, first_column)
                        if is_full
                        else np.int64(edge.ctypes.data),
                        output.shape[1] if is_full else _TILE_COLUMNS,
                        min(_WORD_COUNT, (depth + 1) // 2 - block * _WORD_COUNT),
                    )
                for row in range(0 if is_full else row_count):
                    for column in range(column_count):
                        output[first_row + row, first_column + column] = edge[row, column]


def _allocate_words(shape: tuple[int, int, int, int]) -> Array:
    """Return an uninitialised int32 array that starts on a cache line."""
    size = shape[0] * shape[1] * shape[2] * shape[3]
    buffer = np.empty(size + CACHE_LINE_BYTES, np.int32)
    return buffer[-buffer.ctypes.data % CACHE_LINE_BYTES // 4 :][:size].reshape(shape)


def pack_left(matrix: Array, column_factors: Array | None = None) -> PackedOperand:
    """Quantise the float32 ``matrix`` (M, K), times any ``column_factors`` (K,), as a left operand."""
    factors = prepare_floats(
        np.ones(matrix.shape[1], np.float32) if column_factors is None else column_factors
    )
    source, counts = (
        prepare_floats(matrix),
        (-(-len(matrix) // _TILE_ROWS), -(-matrix.shape[1] // DEPTH_BLOCK)),
    )
    words = _allocate_words((*counts, _TILE_ROWS, _WORD_COUNT))
    scales = np.empty((*counts, _TILE_ROWS), np.float32)

    def pack_tiles(tiles: slice) -> None:
        _pack_rows(source[tiles.start * _TILE_ROWS :], factors, words[tiles], scales[tiles])

    map_equal_parts(pack_tiles, len(words), source.size // MIN_PARALLEL_ELEMENT_COUNT)
    return PackedOperand(words, scales, matrix.shape)


def pack_right(matrix: Array) -> PackedOperand:
    """Quantise the float32 ``matrix`` (K, N) as a right operand."""
    source = prepare_floats(matrix)
    counts = -(-matrix.shape[1] // _STRIP_COLUMNS), -(-len(matrix) // DEPTH_BLOCK)
    words = _allocate_words((*counts, _WORD_COUNT, _STRIP_COLUMNS))
    words[:, -1:, ((len(matrix) - 1) % DEPTH_BLOCK + 2) // 2 :] = 0  # No product reads these.
    scales = np.empty((*counts, _STRIP_COLUMNS), np.float32)

    def pack_strips(strips: slice) -> None:
        _pack_columns(source, strips.start * _STRIP_COLUMNS, words[strips], scales[strips])

    map_equal_parts(pack_strips, len(words), source.size // MIN_PARALLEL_ELEMENT_COUNT)
    return PackedOperand(words, scales, matrix.shape)


def multiply_packed(left: PackedOperand, right: PackedOperand, add_to: Array | None = None) -> Array:
    """Return the float32 ``left`` (M, K) · ``right`` (K, N), or add it to the C-contiguous ``add_to``."""
    (row_count, depth), column_count = left.shape, right.shape[1]
    output = np.zeros((row_count, column_count), np.float32) if add_to is None else add_to
    if depth != right.shape[0] or output.shape != (row_count, column_count):
        raise ValueError(f"Cannot multiply {left.shape} by {right.shape} into {output.shape}.")

    def multiply_tiles(tiles: slice) -> None:
        rows = output[tiles.start * _TILE_ROWS : tiles.stop * _TILE_ROWS]
        _add_product(left.words[tiles], left.scales[tiles], right.words, right.scales, depth, rows)

    map_equal_parts(multiply_tiles, len(left.words), output.size * depth // MIN_PART_PRODUCT_COUNT)
    return output
