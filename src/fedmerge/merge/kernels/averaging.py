"""Kernels that read members' tensors in their stored dtype and permute them on the fly."""

from collections.abc import Sequence
from typing import NamedTuple, TypeVar

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels import compile_kernel
from fedmerge.merge.kernels.floats import load_float, prepare_floats, sum_floats
from fedmerge.merge.kernels.prefetching import prefetch_bytes

BATCH_SIZE = 16
"""Members per kernel call. The accumulators pass through memory once per call, not once per member."""

CACHED_ELEMENT_COUNT = 8192
NO_INDEX = np.empty(0, np.int32)

_Item = TypeVar("_Item")


class PermutedMatrix(NamedTuple):
    """The matrix whose element (i, column_destinations[j]) is element (i, j) of the stored one.

    ``data`` holds the stored bytes, so that one compiled kernel serves every dtype. An empty index is the
    identity. Columns are scattered, because a gather would read memory in random order.
    """

    data: Array
    item_size: int
    column_count: int
    column_destinations: Array


class WeightedMatrix(NamedTuple):
    """Values value_scale[i] · values[i, j] with the weights fisher_scale[i] · fisher[i, j] + constant.

    The scales are float64. One of a single element applies to every row, as does a ``fisher`` of one row.
    """

    values: PermutedMatrix
    value_scale: Array
    fisher: PermutedMatrix
    fisher_scale: Array
    constant: float


def create_permuted_matrix(matrix: Array, column_index: Array | None = None) -> PermutedMatrix:
    floats = prepare_floats(matrix)
    destinations = NO_INDEX
    if column_index is not None:
        destinations = np.empty(column_index.size, np.int32)
        destinations[column_index] = np.arange(column_index.size, dtype=np.int32)
    return PermutedMatrix(floats.reshape(-1).view(np.uint8), floats.itemsize, matrix.shape[1], destinations)


@compile_kernel
def _scatter(source: Array, destinations: Array, target: Array) -> None:
    if destinations.size == 0:
        for column in range(target.size):
            target[column] = load_float(source[column])
    else:
        for column in range(target.size):
            target[np.uint32(destinations[column])] = load_float(source[column])


@compile_kernel
def _load_row(matrix: PermutedMatrix, row: int, target: Array) -> None:
    """Write one row of ``matrix`` to ``target``. A matrix of one row repeats it."""
    row_bytes = matrix.column_count * matrix.item_size
    offset = row * row_bytes % matrix.data.size
    source = matrix.data[offset : offset + row_bytes]
    if matrix.item_size == 2:
        _scatter(source.view(np.uint16), matrix.column_destinations, target)
    elif matrix.item_size == 4:
        _scatter(source.view(np.float32), matrix.column_destinations, target)
    else:
        _scatter(source.view(np.float64), matrix.column_destinations, target)


@compile_kernel
def copy_matrix(matrix: PermutedMatrix, target: Array) -> None:
    """Write ``matrix`` to the float32 ``target`` of its shape."""
    for row in range(len(target)):
        _load_row(matrix, row, target[row])


@compile_kernel
def _get_rows(matrix: PermutedMatrix, first_row: int, buffer: Array) -> Array:
    """Return ``len(buffer)`` rows in the dtype of ``buffer``, which is used unless they are stored so."""
    if matrix.item_size == buffer.itemsize and matrix.column_destinations.size == 0:
        start = first_row * matrix.column_count * matrix.item_size
        return matrix.data[start : start + buffer.nbytes].view(buffer.dtype).reshape(buffer.shape)
    for row in range(len(buffer)):
        _load_row(matrix, first_row + row, buffer[row])
    return buffer


@compile_kernel
def _prefetch_row(matrix: PermutedMatrix, row: int) -> None:
    row_bytes = matrix.column_count * matrix.item_size
    prefetch_bytes(matrix.data, row * row_bytes, row_bytes)


@compile_kernel
def _add_difference(
    values: Array, base: Array, weight: float, total: Array, next_matrix: PermutedMatrix, first_row: int
) -> None:
    for row in range(len(total)):
        _prefetch_row(next_matrix, first_row + row)
        for column in range(total.shape[1]):
            total[row, column] += weight * (values[row, column] - base[row, column])


@compile_kernel
def _add_differences(
    matrices: tuple[PermutedMatrix, ...], base: PermutedMatrix, weights: Array, total: Array
) -> None:
    shape = (max(1, CACHED_ELEMENT_COUNT // total.shape[1]), total.shape[1])
    singles, doubles, base_buffer = np.empty(shape, np.float32), np.empty(shape), np.empty(shape)
    for start in range(0, len(total), shape[0]):
        block = total[start : start + shape[0]]
        base_rows = _get_rows(base, start, base_buffer[: len(block)])
        for index, weight in enumerate(weights):
            matrix, next_matrix = matrices[index], matrices[(index + 1) % BATCH_SIZE]
            if matrix.item_size == 8:
                _add_difference(
                    _get_rows(matrix, start, doubles[: len(block)]),
                    base_rows,
                    weight,
                    block,
                    next_matrix,
                    start,
                )
            else:
                _add_difference(
                    _get_rows(matrix, start, singles[: len(block)]),
                    base_rows,
                    weight,
                    block,
                    next_matrix,
                    start,
                )


def _pad_batch(items: Sequence[_Item]) -> tuple[_Item, ...]:
    """Return a tuple of ``BATCH_SIZE`` items, because Numba compiles a kernel for each length."""
    return (*items, *[items[0]] * (BATCH_SIZE - len(items)))


def add_differences(
    matrices: Sequence[PermutedMatrix], base: PermutedMatrix, weights: Sequence[float], total: Array
) -> None:
    """Add weights[k] (matrices[k] - base) to the float32 ``total``, for 1 to ``BATCH_SIZE`` matrices in turn.

    Each sum is computed in float64 and then rounded.
    """
    _add_differences(_pad_batch(matrices), base, np.array(weights, np.float64), total)


@compile_kernel
def _rebase(values: Array, base: Array, old_base: Array, step: np.float32, output: Array) -> None:
    for index in range(output.size):
        change = values[index] - old_base[index]
        output[index] = base[index] if change == 0 else base[index] + step * change


def rebase_values(values: Array, base: Array, old_base: Array, step: float) -> Array:
    """Return base + step (values - old_base), for arrays of one shape and one dtype, float32 or float64."""
    output = np.empty(values.shape, values.dtype)
    flat_values, flat_base, flat_old_base = (prepare_floats(a).reshape(-1) for a in (values, base, old_base))
    _rebase(flat_values, flat_base, flat_old_base, values.dtype.type(step), output.reshape(-1))
    return output


@compile_kernel
def _accumulate_rows(
    member: WeightedMatrix,
    values: Array,
    fisher: Array,
    first_row: int,
    is_first: bool,
    moments: Array,
    next_matrix: PermutedMatrix,
) -> None:
    constant = member.constant
    for index in range(len(values)):
        row, fisher_row = first_row + index, min(index, len(fisher) - 1)
        _prefetch_row(next_matrix, row)
        scale = member.value_scale[min(row, member.value_scale.size - 1)]
        fisher_scale = member.fisher_scale[min(row, member.fisher_scale.size - 1)]
        for column in range(values.shape[1] if is_first else 0):
            moments[0, row, column] = scale * values[index, column]
        for column in range(values.shape[1]):
            weight = fisher_scale * fisher[fisher_row, column] + constant
            difference = scale * values[index, column] - moments[0, row, column]
            moments[1, row, column] += weight
            moments[2, row, column] += weight * difference
            moments[3, row, column] += weight * difference * difference


@compile_kernel
def _accumulate_batch(
    members: tuple[WeightedMatrix, ...], member_count: int, is_first: bool, moments: Array
) -> None:
    _, row_count, column_count = moments.shape
    # A few rows stay in the L2 cache while each member adds a long sequential run to them.
    shape = (max(1, CACHED_ELEMENT_COUNT // column_count), column_count)
    singles, doubles, fisher_buffer = np.empty(shape, np.float32), np.empty(shape), np.empty(shape)
    for start in range(0, row_count, shape[0]):
        count = min(shape[0], row_count - start)
        for index in range(member_count):
            member, is_pivot = members[index], is_first and index == 0
            next_matrix = members[(index + 1) % BATCH_SIZE].values
            has_rows = member.fisher.data.size > column_count * member.fisher.item_size
            fisher = _get_rows(member.fisher, start * has_rows, fisher_buffer[: count if has_rows else 1])
            if member.values.item_size == 8:
                wide_values = _get_rows(member.values, start, doubles[:count])
                _accumulate_rows(member, wide_values, fisher, start, is_pivot, moments, next_matrix)
            else:
                values = _get_rows(member.values, start, singles[:count])
                _accumulate_rows(member, values, fisher, start, is_pivot, moments, next_matrix)


@compile_kernel
def _compute_mean(moments: Array) -> Array:
    mean = np.empty(moments.shape[1])
    for index in range(mean.size):
        pivot, first_moment = moments[0, index], moments[2, index]
        mean[index] = pivot if first_moment == 0 else pivot + first_moment / moments[1, index]
    return mean


@compile_kernel
def _convert_to_objective_terms(moments: Array, values: Array) -> None:
    for index in range(values.size):
        offset = values[index] - moments[0, index]
        term = moments[3, index] + offset * (offset * moments[1, index] - 2 * moments[2, index])
        values[index] = 0.0 if term < 0 else term


class WeightedMoments:
    """Float64 sums over members of h, h·d and h·d², where d = w - pivot and the pivot is the first member.

    They give the weighted mean and the objective from one pass over the members. Unlike sums of h·w and
    h·w², they do not cancel when the members are close to each other and far from 0.
    """

    def __init__(self, row_count: int, column_count: int) -> None:
        self._moments = np.zeros((4, row_count, column_count))
        self._is_empty = True

    def add_batch(self, members: Sequence[WeightedMatrix]) -> None:
        """Add 1 to ``BATCH_SIZE`` members."""
        _accumulate_batch(_pad_batch(members), len(members), self._is_empty, self._moments)
        self._is_empty = False

    def compute_mean(self) -> Array:
        """Return Σ h w / Σ h. An element that is equal in all members keeps its bits."""
        return _compute_mean(self._moments.reshape(4, -1)).reshape(self._moments.shape[1:])

    def compute_objective(self, merged: Array) -> float:
        """Return the sum of h (merged - w)² over members and elements."""
        terms = merged.astype(np.float64).reshape(-1)
        _convert_to_objective_terms(self._moments.reshape(4, -1), terms)
        return sum_floats(terms)


@compile_kernel
def _scale_values(values: Array, factor: float, output: Array) -> None:
    for index in range(output.size):
        output[index] = factor * load_float(values[index])


def scale_values(values: Array, factor: float, output: Array) -> None:
    """Round the float64 product ``factor`` · ``values`` into the C-contiguous ``output`` of that shape."""
    _scale_values(prepare_floats(values).reshape(-1), factor, output.reshape(-1))


@compile_kernel
def _add_scaled_rows(
    source: Array, source_rows: Array, scales: Array, target: Array, target_rows: Array
) -> None:
    for index in range(scales.size):
        values, total, scale = source[source_rows[index]], target[target_rows[index]], scales[index]
        for column in range(total.size):
            total[column] += scale * load_float(values[column])


def add_scaled_rows(
    source: Array, scales: Array, target: Array, target_rows: Array, source_rows: Array | None = None
) -> None:
    """Add scales[i] · source[source_rows[i]] to target[target_rows[i]], in float32; by default every row."""
    source_rows = np.arange(len(source)) if source_rows is None else source_rows
    _add_scaled_rows(
        prepare_floats(source),
        source_rows.astype(np.int64),
        scales.astype(np.float32),
        target,
        target_rows.astype(np.int64),
    )
