"""Kernels that read members' tensors in their stored dtype and permute them on the fly."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels import compile_kernel
from fedmerge.merge.kernels.floats import load_float, prepare_floats, sum_floats

BATCH_SIZE = 16
"""Members per kernel call. The accumulators pass through memory once per call, not once per member."""

CACHED_ELEMENT_COUNT = 8192
NO_INDEX = np.empty(0, np.int32)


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
def add_difference(matrix: PermutedMatrix, base: PermutedMatrix, weight: float, total: Array) -> None:
    """Add ``weight`` (``matrix`` - ``base``), computed in float64, to the float32 ``total`` of that shape."""
    values, base_values = np.empty(total.shape[1]), np.empty(total.shape[1])
    for row in range(len(total)):
        _load_row(matrix, row, values)
        _load_row(base, row, base_values)
        for column in range(values.size):
            total[row, column] += weight * (values[column] - base_values[column])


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
def _accumulate_batch(
    members: tuple[WeightedMatrix, ...], member_count: int, is_first: bool, moments: Array
) -> None:
    _, row_count, column_count = moments.shape
    values, fisher = np.empty(column_count), np.empty(column_count)
    # A few rows stay in the L2 cache while each member adds a long sequential run to them.
    step = max(1, CACHED_ELEMENT_COUNT // column_count)
    for start in range(0, row_count, step):
        for member_index in range(member_count):
            member = members[member_index]
            for row in range(start, min(start + step, row_count)):
                pivot, weight_sum = moments[0, row], moments[1, row]
                first_moment, second_moment = moments[2, row], moments[3, row]
                _load_row(member.values, row, values)
                _load_row(member.fisher, row, fisher)
                scale = member.value_scale[row % member.value_scale.size]
                fisher_scale = member.fisher_scale[row % member.fisher_scale.size]
                constant = member.constant
                if is_first and member_index == 0:
                    for column in range(column_count):
                        pivot[column] = scale * values[column]
                for column in range(column_count):
                    weight = fisher_scale * fisher[column] + constant
                    difference = scale * values[column] - pivot[column]
                    weight_sum[column] += weight
                    first_moment[column] += weight * difference
                    second_moment[column] += weight * difference * difference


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
        """Add 1 to ``BATCH_SIZE`` members. The tuple is padded, because Numba compiles each length."""
        padded = (*members, *[members[0]] * (BATCH_SIZE - len(members)))
        _accumulate_batch(padded, len(members), self._is_empty, self._moments)
        self._is_empty = False

    def compute_mean(self) -> Array:
        """Return Σ h w / Σ h. An element that is equal in all members keeps its bits."""
        return _compute_mean(self._moments.reshape(4, -1)).reshape(self._moments.shape[1:])

    def compute_objective(self, merged: Array) -> float:
        """Return the sum of h (merged - w)² over members and elements."""
        terms = merged.astype(np.float64).reshape(-1)
        _convert_to_objective_terms(self._moments.reshape(4, -1), terms)
        return sum_floats(terms)
