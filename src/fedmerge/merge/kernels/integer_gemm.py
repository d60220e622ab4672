"""Exact products of block-quantised int8 matrices.

An operand holds a value per (unit, feature). Units are cut into panels of ``PANEL_SIZE``, and features into
blocks of at most ``BLOCK_SIZE``. Each (unit, block) has its own float32 scale, so an outlier costs precision
in one block only, and the int32 sum of a block stays below 2²⁴ and converts to float32 exactly. With the
blocks added in a fixed order, the result does not depend on the instructions that form the sums.

The packed form is int32 (panel, block, strip, ``_WORD_COUNT`` + 2, unit), where a strip is as wide as the
register tile, so that the kernel reads contiguous memory. A word holds consecutive features of one unit: four
bytes for ``vpdpbusd``, or two 16-bit values for the portable kernel. The last two rows of a strip hold the
scale's bits and the accumulator's initial value.
"""

import functools
from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import intrinsic

from fedmerge.errors import IntegrityError
from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels import compile_kernel

PANEL_SIZE = 64
BLOCK_SIZE = 256

# Numba's cache is keyed by the same feature string, so a cached kernel always matches these constants.
HAS_VNNI = "+avx512vnni" in cpu_target.target_context.codegen().magic_tuple()[2].split(",")

_VALUES_PER_WORD = 4 if HAS_VNNI else 2
_VALUE_BITS = 32 // _VALUES_PER_WORD
_LEFT_OFFSET = 128 if HAS_VNNI else 0  # vpdpbusd multiplies unsigned by signed bytes.
_WORD_COUNT = BLOCK_SIZE // _VALUES_PER_WORD
_SCALE_ROW, _INITIAL_ROW = _WORD_COUNT, _WORD_COUNT + 1
VECTOR_WORD_COUNT = 16 if HAS_VNNI else 8
_TILE_ROWS = 4
_TILE_VECTORS = 4 if HAS_VNNI else 2
_TILE_COLUMNS = _TILE_VECTORS * VECTOR_WORD_COUNT
_STRIP_COUNT = PANEL_SIZE // _TILE_COLUMNS
_STRIP_BYTES = 4 * (_WORD_COUNT + 2) * _TILE_COLUMNS
_BAND_BYTES = 5 * 2**18  # About one hardware thread's share of the L3 cache.

MAX_BLOCK_COUNT = 4 * _VALUES_PER_WORD
"""Blocks per operand at which a band has 4 panels, which minimises the traffic to main memory."""

_MAX_LEVEL = np.float32(127)
_MIN_PEAK = np.float32(1e-30)  # Below this, 127 / peak could overflow float32.
_INT32, _FLOAT32 = ir.IntType(32), ir.FloatType()


@compile_kernel
def allocate_operand(unit_count: int, block_count: int) -> Array:
    """Return an uninitialised packed operand that starts on a cache line."""
    shape = (-(-unit_count // PANEL_SIZE), block_count, _STRIP_COUNT, _WORD_COUNT + 2, _TILE_COLUMNS)
    size = shape[0] * block_count * (_WORD_COUNT + 2) * PANEL_SIZE
    buffer = np.empty(size + 16, np.int32)
    start = -np.int64(buffer.ctypes.data) % 64 // 4
    return buffer[start : start + size].reshape(shape)


@compile_kernel
def pack_block(tile: Array, feature_count: int, is_left: bool, block: Array) -> None:
    """Quantise ``tile[:feature_count]`` into ``block``, one (panel, block) entry of an operand.

    ``tile`` is float32 (BLOCK_SIZE, PANEL_SIZE). Its rows up to the next multiple of 4 are overwritten.
    """
    peaks = np.zeros(PANEL_SIZE, np.float32)
    for feature in range(feature_count):
        for unit in range(PANEL_SIZE):
            peaks[unit] = max(peaks[unit], abs(tile[feature, unit]))
    word_count = -(-feature_count // _VALUES_PER_WORD)
    tile[feature_count : word_count * _VALUES_PER_WORD] = 0
    offset = np.int32(_LEFT_OFFSET if is_left else 0)
    factors = np.empty(PANEL_SIZE, np.float32)
    for unit in range(PANEL_SIZE):
        factors[unit] = _MAX_LEVEL / peaks[unit] if peaks[unit] > _MIN_PEAK else np.float32(0)
        peaks[unit] /= _MAX_LEVEL
    words, sums = np.empty(PANEL_SIZE, np.int32), np.zeros(PANEL_SIZE, np.int32)
    for word_index in range(word_count):
        values = tile[word_index * _VALUES_PER_WORD :]
        for unit in range(PANEL_SIZE):
            word, total = np.int32(0), sums[unit]
            for position in range(_VALUES_PER_WORD):
                level = np.int32(np.rint(values[position, unit] * factors[unit]))
                total = np.int32(total + level)
                word = np.int32(word | ((level + offset) & (2**_VALUE_BITS - 1)) << position * _VALUE_BITS)
            words[unit], sums[unit] = word, total
        for strip in range(_STRIP_COUNT):
            for unit in range(_TILE_COLUMNS):
                block[strip, word_index, unit] = words[strip * _TILE_COLUMNS + unit]
    scale_bits = peaks.view(np.int32)
    for strip in range(_STRIP_COUNT):
        for unit in range(_TILE_COLUMNS):
            block[strip, _SCALE_ROW, unit] = scale_bits[strip * _TILE_COLUMNS + unit]
            block[strip, _INITIAL_ROW, unit] = -_LEFT_OFFSET * sums[strip * _TILE_COLUMNS + unit]


def emit_dot_product(builder: Any, accumulator: Any, left: Any, right: Any, value_bits: int) -> Any:
    """Return accumulator + the dot product of each pair of words. ``value_bits`` is 16, or 8 with VNNI."""
    vector_type = accumulator.type
    if HAS_VNNI:
        # LLVM 22 changed the operands from words to bytes, and upgrades the older declaration.
        function_type = ir.FunctionType(vector_type, [vector_type] * 3)
        name = f"llvm.x86.avx512.{'vpdpbusd' if value_bits == 8 else 'vpdpwssd'}.512"
        return builder.call(
            cgutils.get_or_insert_function(builder.module, function_type, name), [accumulator, left, right]
        )
    # LLVM selects pmaddwd for this pattern on x86, and a widening multiply elsewhere.
    narrow_type, wide_type = (ir.VectorType(ir.IntType(bits), 2 * VECTOR_WORD_COUNT) for bits in (16, 32))
    products = builder.mul(*(builder.sext(builder.bitcast(x, narrow_type), wide_type) for x in (left, right)))
    even, odd = (
        builder.shuffle_vector(products, products, vector_type(list(range(start, 2 * VECTOR_WORD_COUNT, 2))))
        for start in (0, 1)
    )
    return builder.add(accumulator, builder.add(even, odd))


@intrinsic
def _multiply_tile(typing_context: Any, *argument_types: Any) -> tuple[Any, Callable[..., Any]]:
    """(left, right, output, output_stride, word_count): add one block's scaled product to a register tile.

    The first three are the addresses of the tile's first unit in two blocks and in the float32 output.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        left, right, output, output_stride, word_count = cgutils.unpack_tuple(builder, arguments[0])
        integers, floats = (
            ir.VectorType(_INT32, VECTOR_WORD_COUNT),
            ir.VectorType(_FLOAT32, VECTOR_WORD_COUNT),
        )
        index_type = left.type

        def get_pointer(base: Any, row: Any, column: int, value_type: Any, stride: Any = None) -> Any:
            index = builder.add(builder.mul(row, stride or index_type(_TILE_COLUMNS)), index_type(column))
            pointer = builder.gep(builder.inttoptr(base, _INT32.as_pointer()), [index])
            return builder.bitcast(pointer, value_type.as_pointer())

        def load_vectors(row: Any, vector_type: Any) -> list[Any]:
            columns = range(0, _TILE_COLUMNS, VECTOR_WORD_COUNT)
            return [builder.load(get_pointer(right, row, column, vector_type), align=4) for column in columns]

        def load_broadcast(row: Any, column: int, vector_type: Any) -> Any:
            value = builder.load(get_pointer(left, row, column, vector_type.element))
            vector = builder.insert_element(vector_type(ir.Undefined), value, _INT32(0))
            return builder.shuffle_vector(vector, vector, integers(None))

        initial_values = load_vectors(index_type(_INITIAL_ROW), integers)
        tile = [[cgutils.alloca_once_value(builder, x) for x in initial_values] for _ in range(_TILE_ROWS)]
        with cgutils.for_range(builder, word_count) as loop:
            right_vectors = load_vectors(loop.index, integers)
            for row, accumulators in enumerate(tile):
                left_vector = load_broadcast(loop.index, row, integers)
                for accumulator, right_vector in zip(accumulators, right_vectors, strict=True):
                    total = emit_dot_product(
                        builder, builder.load(accumulator), left_vector, right_vector, _VALUE_BITS
                    )
                    builder.store(total, accumulator)
        right_scales = load_vectors(index_type(_SCALE_ROW), floats)
        for row, accumulators in enumerate(tile):
            left_scale = load_broadcast(index_type(_SCALE_ROW), row, floats)
            for index, accumulator in enumerate(accumulators):
                product = builder.fmul(builder.sitofp(builder.load(accumulator), floats), left_scale)
                pointer = get_pointer(
                    output, index_type(row), index * VECTOR_WORD_COUNT, floats, output_stride
                )
                total = builder.fadd(
                    builder.load(pointer, align=4), builder.fmul(product, right_scales[index])
                )
                builder.store(total, pointer, align=4)

    return types.void(types.UniTuple(types.int64, 5)), generate


@compile_kernel
def multiply_operands(left: Array, right: Array, feature_counts: Array, output: Array) -> None:
    """output[i, j] += Σ over blocks, in order, of scale_i · scale_j · Σ_feature left[i] · right[j].

    ``feature_counts`` has one entry per block to use. ``output`` is C-contiguous float32, with a multiple
    of 4 rows and at least as many columns as the panels of ``right`` have units.
    """
    row_count, stride = output.shape
    left_address, right_address = np.int64(left.ctypes.data), np.int64(right.ctypes.data)
    output_address = np.int64(output.ctypes.data)
    # A band of left panels stays in the cache while the right operand streams past it once.
    band_size = max(_BAND_BYTES // (left.strides[1] * feature_counts.size), 1)
    for band_start in range(0, left.shape[0], band_size):
        for right_panel in range(right.shape[0]):
            for left_panel in range(band_start, min(band_start + band_size, left.shape[0])):
                first_row = left_panel * PANEL_SIZE
                for block in range(feature_counts.size):
                    left_block = left_address + left_panel * left.strides[0] + block * left.strides[1]
                    right_block = right_address + right_panel * right.strides[0] + block * right.strides[1]
                    word_count = -(-feature_counts[block] // _VALUES_PER_WORD)
                    for column in range(0, PANEL_SIZE, _TILE_COLUMNS):
                        for row in range(0, min(PANEL_SIZE, row_count - first_row), _TILE_ROWS):
                            index = (first_row + row) * stride + right_panel * PANEL_SIZE + column
                            _multiply_tile(
                                left_block + row // _TILE_COLUMNS * _STRIP_BYTES + 4 * (row % _TILE_COLUMNS),
                                right_block + column // _TILE_COLUMNS * _STRIP_BYTES,
                                output_address + 4 * index,
                                stride,
                                word_count,
                            )


@functools.cache
def check_integer_gemm() -> None:
    """Raise ``IntegrityError`` unless the compiled kernel passes Freivalds' test, A (Bᵀ x) = (A Bᵀ) x.

    A wrong instruction selection is wrong on every call, so one test per process suffices. The extreme
    levels in the operands expose saturating arithmetic.
    """
    generator = np.random.default_rng(0)
    levels, operands = [], []
    for is_left in (True, False):
        values = generator.integers(-127, 128, (BLOCK_SIZE, PANEL_SIZE))
        values[0], values[:, 0], values[:, 1] = 127, 127, -127  # Every scale is 1.
        levels.append(values)
        operands.append(allocate_operand(PANEL_SIZE, 1))
        pack_block(values.astype(np.float32), BLOCK_SIZE, is_left, operands[-1][0, 0])
    product = np.zeros((PANEL_SIZE, PANEL_SIZE), np.float32)
    multiply_operands(operands[0], operands[1], np.array([BLOCK_SIZE]), product)
    probe = generator.integers(1, 2**20, PANEL_SIZE)
    if not np.array_equal(product.astype(np.int64) @ probe, levels[0].T @ (levels[1] @ probe)):
        raise IntegrityError(
            "wrong_kernel", f"The integer GEMM (HAS_VNNI={HAS_VNNI}) computes wrong products on this CPU."
        )
