"""The cost of matching an input's units to a reference's, and the weighted mean that forms a reference.

Feature ``p`` of unit ``u`` is element ``u · unit_stride + offsets[p]`` of a flat tensor. That one rule covers
incoming and outgoing weights, kernels, blocks and permuted neighbours, so no tensor is ever transposed or
permuted as a whole.
"""

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.merge.kernels import compile_kernel
from fedmerge.merge.kernels.assignment import MAX_COST
from fedmerge.merge.kernels.floats import load_float
from fedmerge.merge.kernels.integer_gemm import (
    BLOCK_SIZE,
    MAX_BLOCK_COUNT,
    PANEL_SIZE,
    allocate_operand,
    multiply_operands,
    pack_block,
)
from fedmerge.merge.kernels.prefetching import prefetch_bytes

FlatTensor = tuple[Array, bool]
"""A tensor's memory as read-only uint16, and whether it holds bfloat16 rather than float32.

One type for both dtypes means that each kernel is compiled once, not once per combination.
"""

ROW_MULTIPLE = 4
"""A band of cost rows starts at a multiple of this."""

_MAX_WEIGHT = np.float32(2.0**40)
"""Weights are clamped to this magnitude for matching, which keeps every float32 cost finite."""

_MAX_SCALE = float(np.finfo(np.float32).max)
_STRIP_SIZE = 8  # Rows that are a power of two apart share an L1 set, which holds at least 8 lines.
_ONE = np.float32(1)


def flatten_tensor(array: Array) -> FlatTensor:
    is_bfloat16 = array.dtype == NUMPY_DTYPES["BF16"]
    if array.dtype == np.float64:
        array = array.clip(-_MAX_WEIGHT, _MAX_WEIGHT)
    words = np.ascontiguousarray(array, None if is_bfloat16 else np.float32).reshape(-1).view(np.uint16)
    words.flags.writeable = False
    return words, is_bfloat16


def gather_units(tensor: FlatTensor, unit_offsets: Array, offsets: Array) -> Array:
    """Return the features of some units as a matrix (units, features) of the tensor's dtype."""
    words, is_bfloat16 = tensor
    return words.view(NUMPY_DTYPES["BF16" if is_bfloat16 else "F32"]).take(unit_offsets[:, None] + offsets)


def allocate_costs(row_count: int, column_count: int) -> Array:
    """Return a zeroed cost matrix with the padding that ``accumulate_costs`` needs."""
    # The 16 extra columns keep the rows of a tile in different cache sets.
    shape = (row_count + -row_count % ROW_MULTIPLE, column_count + -column_count % PANEL_SIZE + 16)
    return np.zeros(shape, np.float32)


@compile_kernel
def _gather_tile(values: Array, unit_count: int, unit_stride: int, offsets: Array, tile: Array) -> None:
    if unit_stride == 1:
        for feature in range(offsets.size):
            offset, next_offset = offsets[feature], offsets[min(feature + _STRIP_SIZE, offsets.size - 1)]
            prefetch_bytes(values, next_offset * values.itemsize, (unit_count + 1) * values.itemsize)
            for unit in range(unit_count):
                tile[feature, unit] = load_float(values[np.uint64(offset + unit)])
    else:
        strip_end = unit_count - unit_count % _STRIP_SIZE
        flat_tile = tile.reshape(-1)
        for strip in range(0, strip_end, _STRIP_SIZE):
            for feature in range(offsets.size):
                for unit in range(_STRIP_SIZE):
                    # Unsigned indices spare Numba's check for negative ones.
                    value = values[np.uint64((strip + unit) * unit_stride + offsets[feature])]
                    flat_tile[np.uint64(feature * PANEL_SIZE + strip + unit)] = load_float(value)
        for unit in range(strip_end, unit_count):
            for feature in range(offsets.size):
                tile[feature, unit] = load_float(values[unit * unit_stride + offsets[feature]])
    for feature in range(offsets.size if unit_count < PANEL_SIZE else 0):
        for unit in range(unit_count, PANEL_SIZE):
            tile[feature, unit] = 0


@compile_kernel
def _load_tile(
    tensor: FlatTensor, first_unit: int, unit_count: int, unit_stride: int, offsets: Array, tile: Array
) -> None:
    """Set tile[p, u] to feature ``p`` of unit ``first_unit + u``, and to 0 for u >= unit_count."""
    words, is_bfloat16 = tensor
    start = first_unit * unit_stride
    if is_bfloat16:
        _gather_tile(words[start:], unit_count, unit_stride, offsets, tile)
    else:
        _gather_tile(words.view(np.float32)[start:], unit_count, unit_stride, offsets, tile)


@compile_kernel
def _clamp_weight(value: np.float32) -> np.float32:
    return min(max(value, -_MAX_WEIGHT), _MAX_WEIGHT)


@compile_kernel
def _estimate_feature_means(
    fisher: FlatTensor, scale: np.float32, unit_count: int, unit_stride: int, offsets: Array, tile: Array
) -> Array:
    """Return each feature's mean F̂ over at most ``PANEL_SIZE`` evenly spaced units."""
    sample_count = min(unit_count, PANEL_SIZE)
    means = np.zeros(offsets.size, np.float32)
    for start in range(0, offsets.size, BLOCK_SIZE):
        block_offsets, block_means = offsets[start : start + BLOCK_SIZE], means[start:]
        _load_tile(fisher, 0, sample_count, unit_count // sample_count * unit_stride, block_offsets, tile)
        for unit in range(sample_count):
            for feature in range(block_offsets.size):
                block_means[feature] += tile[feature, unit] * scale / np.float32(sample_count)
    return means


@compile_kernel
def accumulate_costs(
    costs: Array,
    first_row: int,
    end_row: int,
    unit_count: int,
    weights: FlatTensor,
    unit_stride: int,
    offsets: Array,
    reference: FlatTensor,
    reference_stride: int,
    reference_offsets: Array,
    fisher: FlatTensor,
    fisher_scale: float,
    unit_factors: Array,
    feature_factors: Array,
) -> None:
    """costs[i, j] += Σ_p (1 + F̂[i, p]) (r[j, p]² - 2 w[i, p] r[j, p]), with int8 products.

    That is Σ_p (1 + F̂) (w - r)² less a constant per row, for first_row <= i < end_row and j < unit_count. A
    row's bits do not depend on that range. F̂ = fisher_scale · fisher, addressed like ``weights``;
    if ``fisher`` is empty, F̂[i, p] = unit_factors[i] · feature_factors[p], both float32.

    Σ r² needs no GEMM, nor does Σ F̂ r² when F̂ is factored. Each feature of the input is divided, and that
    of the reference multiplied, by √(1 + mean F̂), so that both operands share the importance's range.
    """
    is_dense = fisher[0].size > 0
    term_count = 2 if is_dense else 1
    scale = np.float32(min(fisher_scale, _MAX_SCALE))
    values = np.empty((BLOCK_SIZE, PANEL_SIZE), np.float32)
    importance = np.empty_like(values)
    if is_dense:
        feature_factors = _estimate_feature_means(fisher, scale, unit_count, unit_stride, offsets, values)
    features_per_gemm = MAX_BLOCK_COUNT // term_count * BLOCK_SIZE  # Bounds memory for any row length.
    block_count = -(-min(offsets.size, features_per_gemm) // BLOCK_SIZE) * term_count
    left, right = (
        allocate_operand(end_row - first_row, block_count),
        allocate_operand(unit_count, block_count),
    )
    feature_counts = np.empty(block_count, np.int64)
    norms = np.zeros(costs.shape[1], np.float32)
    weighted_norms = np.zeros(costs.shape[1], np.float32)

    for gemm_start in range(0, offsets.size, features_per_gemm):
        starts = range(gemm_start, min(gemm_start + features_per_gemm, offsets.size), BLOCK_SIZE)
        for panel in range(left.shape[0]):
            first_unit = first_row + panel * PANEL_SIZE
            panel_size = min(PANEL_SIZE, end_row - first_unit)
            if unit_stride == offsets.size <= features_per_gemm:  # Whole rows are read, in a permuted order.
                _prefetch_elements(weights, first_unit * unit_stride, panel_size * unit_stride)
            for index, start in enumerate(starts):
                block_offsets = offsets[start : start + BLOCK_SIZE]
                factors = feature_factors[start : start + BLOCK_SIZE]
                _load_tile(weights, first_unit, panel_size, unit_stride, block_offsets, values)
                if is_dense:
                    _load_tile(fisher, first_unit, panel_size, unit_stride, block_offsets, importance)
                    _prepare_dense_input(values, importance, scale, factors)
                    pack_block(importance, factors.size, True, left[panel, 2 * index + 1])
                else:
                    _prepare_factored_input(
                        values, unit_factors[first_unit : first_unit + panel_size], factors
                    )
                pack_block(values, factors.size, True, left[panel, term_count * index])
                feature_counts[term_count * index : term_count * (index + 1)] = factors.size
        for panel in range(right.shape[0]):
            first_unit = panel * PANEL_SIZE
            panel_size = min(PANEL_SIZE, unit_count - first_unit)
            for index, start in enumerate(starts):
                block_offsets = reference_offsets[start : start + BLOCK_SIZE]
                factors = feature_factors[start : start + BLOCK_SIZE]
                _load_tile(reference, first_unit, panel_size, reference_stride, block_offsets, values)
                _prepare_reference(
                    values, importance, factors, norms[first_unit:], weighted_norms[first_unit:]
                )
                pack_block(values, factors.size, False, right[panel, term_count * index])
                if is_dense:
                    pack_block(importance, factors.size, False, right[panel, 2 * index + 1])
        band = costs[first_row : end_row + -end_row % ROW_MULTIPLE]
        multiply_operands(left, right, feature_counts[: term_count * len(starts)], band)

    for row in range(first_row, end_row):
        unit_factor, row_costs = np.float32(0) if is_dense else unit_factors[row], costs[row]
        for column in range(unit_count):
            row_costs[column] += norms[column] + unit_factor * weighted_norms[column]


@compile_kernel
def _prepare_dense_input(values: Array, importance: Array, scale: np.float32, factors: Array) -> None:
    """Replace w by -2 (1 + F̂) w / c and F by F̂ / c, with c = √(1 + factors)."""
    for feature in range(factors.size):
        inverse = _ONE / np.sqrt(_ONE + factors[feature])
        for unit in range(PANEL_SIZE):
            balanced = importance[feature, unit] * scale * inverse
            importance[feature, unit] = balanced
            values[feature, unit] = (
                np.float32(-2) * (inverse + balanced) * _clamp_weight(values[feature, unit])
            )


@compile_kernel
def _prepare_factored_input(values: Array, unit_factors: Array, factors: Array) -> None:
    """Replace w by -2 (1 + F̂) w / c, with c = √(1 + factors)."""
    for feature in range(factors.size):
        inverse = _ONE / np.sqrt(_ONE + factors[feature])
        factor = factors[feature] * inverse
        for unit in range(unit_factors.size):
            balanced = unit_factors[unit] * factor
            values[feature, unit] = (
                np.float32(-2) * (inverse + balanced) * _clamp_weight(values[feature, unit])
            )


@compile_kernel
def _prepare_reference(
    values: Array, squares: Array, factors: Array, norms: Array, weighted_norms: Array
) -> None:
    """Replace r by c r and set ``squares`` to c r²; add Σ r² and Σ factors · r² to the two norms."""
    for feature in range(factors.size):
        factor = factors[feature]
        balance = np.sqrt(_ONE + factor)
        for unit in range(PANEL_SIZE):
            value = _clamp_weight(values[feature, unit])
            square = value * value
            values[feature, unit], squares[feature, unit] = balance * value, balance * square
            norms[unit] += square
            weighted_norms[unit] += factor * square


@compile_kernel
def _flip_negative(bits: np.int32) -> np.int32:
    """Map a float32's bits to an int32 of the same order, and back. LLVM vectorises only integer minima."""
    return np.int32(bits ^ ((bits >> 31) & 0x7FFFFFFF))


@compile_kernel
def quantize_costs(costs: Array, unit_count: int) -> Array:
    """Subtract each row's minimum and scale to int32 (n, n) in [0, MAX_COST], in the memory of ``costs``."""
    bits = costs.view(np.int32)
    extreme_bits = np.empty((unit_count, 2), np.int32)
    for row in range(unit_count):
        lowest = highest = _flip_negative(bits[row, 0])
        for column in range(unit_count):
            key = _flip_negative(bits[row, column])
            lowest, highest = min(lowest, key), max(highest, key)
        extreme_bits[row, 0], extreme_bits[row, 1] = _flip_negative(lowest), _flip_negative(highest)
    extremes = extreme_bits.view(np.float32)
    spread = 0.0
    for row in range(unit_count):
        spread = max(spread, np.float64(extremes[row, 1] - extremes[row, 0]))
    scale = np.float32(
        min((MAX_COST - 64) / spread, _MAX_SCALE) if spread > 0 else 0.0
    )  # 64 absorbs rounding.
    quantized = bits.reshape(-1)[: unit_count * unit_count].reshape(unit_count, unit_count)
    levels = np.empty(unit_count, np.int32)
    for row in range(unit_count):
        minimum = extremes[row, 0]
        for column in range(unit_count):
            levels[column] = np.int32((costs[row, column] - minimum) * scale)
        for column in range(unit_count):
            quantized[row, column] = levels[column]
    return quantized


@compile_kernel
def _decode_row(tensor: FlatTensor, start: int, row: Array) -> None:
    words, is_bfloat16 = tensor
    if is_bfloat16:
        halves = words[start:]
        for column in range(row.size):
            row[column] = load_float(halves[column])
    else:
        singles = words.view(np.float32)[start:]
        for column in range(row.size):
            row[column] = singles[column]


@compile_kernel
def _prefetch_elements(tensor: FlatTensor, start: int, element_count: int) -> None:
    item_size = 2 if tensor[1] else 4
    prefetch_bytes(tensor[0], start * item_size, element_count * item_size)


@compile_kernel
def accumulate_reference(
    numerators: Array,
    denominators: Array,
    share: float,
    row_index: Array,
    column_index: Array,
    weights: FlatTensor,
    fisher: FlatTensor,
    fisher_scale: float,
    row_factors: Array,
    column_factors: Array,
) -> None:
    """Add share · (1 + F̂) · w to ``numerators``, and share · (1 + F̂) to ``denominators``.

    Both are float32 (rows, columns). Element [a, b] comes from element [row_index[a], column_index[b]]
    of the input; an empty ``column_index`` is the identity. F̂ is given as for ``accumulate_costs``.
    """
    column_count = numerators.shape[1]
    values, importance = np.empty(column_count, np.float32), np.empty(column_count, np.float32)
    factor = np.float32(share)
    for row in range(row_index.size):
        start = row_index[row] * column_count
        _decode_row(weights, start, values)
        _prefetch_elements(weights, row_index[(row + 1) % row_index.size] * column_count, column_count)
        if fisher[0].size > 0:
            _decode_row(fisher, start, importance)
            scale, source = np.float32(min(fisher_scale, _MAX_SCALE)), importance
        else:
            scale, source = row_factors[row_index[row]], column_factors
        if column_index.size == 0:
            for column in range(column_count):
                weight = factor * (_ONE + scale * source[column])
                numerators[row, column] += weight * _clamp_weight(values[column])
                denominators[row, column] += weight
        else:
            for column in range(column_count):
                index = np.uint32(column_index[column])
                weight = factor * (_ONE + scale * source[index])
                numerators[row, column] += weight * _clamp_weight(values[index])
                denominators[row, column] += weight


@compile_kernel
def sum_squared_differences(
    first: FlatTensor, second: FlatTensor, row_sums: Array, column_sums: Array
) -> None:
    """Write the float32 row sums of the matrix (first - second)², and add its rows to ``column_sums``."""
    row_count, column_count = row_sums.size, column_sums.size
    values, others = np.empty(column_count, np.float32), np.empty(column_count, np.float32)
    for row in range(row_count):
        _decode_row(first, row * column_count, values)
        _decode_row(second, row * column_count, others)
        _prefetch_elements(first, (row + 2) * column_count, column_count)
        _prefetch_elements(second, (row + 2) * column_count, column_count)
        for column in range(column_count):
            difference = _clamp_weight(values[column]) - _clamp_weight(others[column])
            values[column] = difference * difference
            column_sums[column] += difference * difference
        # Folding the upper half onto the lower one vectorises, in an order that no vector width affects.
        length = column_count
        while length > 1:
            upper_half = values[length - length // 2 : length]
            for column in range(upper_half.size):
                values[column] += upper_half[column]
            length -= upper_half.size
        row_sums[row] = values[0]
