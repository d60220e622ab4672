"""Permutations of hidden units, and their effect on tensors.

A permutation of a group of size n is an int32 array of shape (n,): unit ``j`` of the aligned model is unit
``permutation[j]`` of the input. A group that is absent from a ``Permutations`` mapping keeps its order.
"""

import math
from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import TensorSpec

Permutations = Mapping[str, Array]


def get_tensor_groups(tensors: Iterable[TensorSpec]) -> tuple[str, ...]:
    """Return the distinct groups on the axes of ``tensors``, in order of appearance."""
    segments = (segment for tensor in tensors for axis in tensor.axes for segment in axis)
    return tuple(dict.fromkeys(segment.group for segment in segments))


def create_identity(size: int) -> Array:
    return np.arange(size, dtype=np.int32)


def is_identity(permutation: Array) -> bool:
    return bool((permutation[1:] > permutation[:-1]).all())


def find_common_permutations(permutations: Sequence[Permutations]) -> Permutations:
    """Return, for each group, the moves that more than half of the inputs share.

    Every other unit stays, unless it must take the index that a chain of those moves leaves vacant.
    """
    common = {}
    for group, size in {group: order.size for item in permutations for group, order in item.items()}.items():
        order = create_identity(size)
        votes = np.sort([item.get(group, order) for item in permutations], axis=0)
        sources = votes[len(votes) // 2]
        has_majority = 2 * (votes == sources).sum(axis=0) > len(votes)
        destinations = dict(zip(sources[has_majority].tolist(), order[has_majority].tolist(), strict=True))
        for index in np.flatnonzero(~has_majority):
            while order[index] in destinations:
                order[index] = destinations[order[index]]
        common[group] = np.where(has_majority, sources, order)
    return common


def compute_axis_index(tensor: TensorSpec, axis: int, permutations: Permutations) -> Array | None:
    """Return the int32 ``index`` with aligned = input.take(index, axis), or None for the identity."""
    index = None
    for segment in tensor.axes[axis] if tensor.axes else ():
        permutation = permutations.get(segment.group)
        if permutation is None or is_identity(permutation):
            continue
        if index is None:
            index = create_identity(tensor.shape[axis])
        block_starts = segment.offset + permutation * segment.block_size
        indices = (block_starts[:, None] + create_identity(segment.block_size)).ravel()
        index[segment.offset : segment.offset + indices.size] = indices
    return index


def compute_column_index(tensor: TensorSpec, permutations: Permutations) -> Array | None:
    """Like ``compute_axis_index``, for the columns of ``array.reshape(tensor.shape[0], -1)``."""
    index = None
    for axis in range(1, len(tensor.shape)):
        axis_index = compute_axis_index(tensor, axis, permutations)
        if axis_index is not None:
            if index is None:
                index = create_identity(math.prod(tensor.shape[1:]))
            index = index.reshape(tensor.shape[1:]).take(axis_index, axis - 1)
    return None if index is None else index.ravel()


def permute_tensor(
    array: Array, tensor: TensorSpec, permutations: Permutations, first_axis: int = 0
) -> Array:
    """Return ``array`` with its axes from ``first_axis`` on aligned; ``array`` itself if no unit moves."""
    for axis in range(first_axis, len(tensor.axes)):
        index = compute_axis_index(tensor, axis, permutations)
        if index is not None:
            array = array.take(index, axis)
    return array
