"""Distances between the inputs and their own bases, after each input was matched to its base."""

from collections.abc import Mapping, Sequence

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import TensorSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.alignment.pinning import get_own_base_index
from fedmerge.merge.alignment.tasks import Locations, merge_results, read_permutations
from fedmerge.merge.graph import Arrays, MergePlan, TaskContext
from fedmerge.merge.kernels.floats import dot_all, sum_rows
from fedmerge.merge.parallel import list_row_blocks
from fedmerge.merge.permutation import permute_tensor


def measure_distances(
    plan: MergePlan, tensors: Sequence[TensorSpec], inputs: Mapping[int, Locations], context: TaskContext
) -> Arrays:
    """Return the squared distances (inputs, 3) by tensor name.

    The first is that of the matched tensor. The others cover only the elements that the matching changes, in
    the matched and in the stored order.
    """
    result = {tensor.name: np.zeros((len(inputs), 3)) for tensor in tensors}
    for index, locations in inputs.items():
        permutations = read_permutations(context, locations)
        for tensor in tensors:
            key = WEIGHT_PREFIX + tensor.name
            stored, base = (context.read_tensor(i, key) for i in (index, get_own_base_index(plan, index)))
            matched = permute_tensor(stored, tensor, permutations)
            for rows in list_row_blocks(len(base), base[0].size):
                is_changed = matched[rows] != stored[rows]
                difference = np.subtract(matched[rows], base[rows], dtype=np.float64)
                previous = np.subtract(stored[rows][is_changed], base[rows][is_changed], dtype=np.float64)
                parts = (difference.ravel(), difference[is_changed], previous)
                result[tensor.name][index] += [dot_all(part, part) for part in parts]
    return result


def _sum_distances(keys: Sequence[str], context: TaskContext) -> Array:
    """The order of the sum does not depend on how tensors are packed into tasks."""
    arrays = [array.ravel() for _, array in sorted(merge_results(keys, context).items())]
    return sum_rows(np.array(arrays)).reshape(-1, 3).T


def find_distant_inputs(keys: Sequence[str], context: TaskContext) -> Arrays:
    """Weight factors depend on the alignment, so they cannot keep an outlier out of its references."""
    squares = _sum_distances(keys, context)[0]
    return {"is_distant": squares > 4 * np.sort(squares)[squares.size // 2]}


def detect_reordering(keys: Sequence[str], context: TaskContext) -> Arrays:
    """Return an empty result unless the matching halves the squared distance of what it moves.

    It gains less on a model that is unrelated to its base, or that only moved far.
    """
    _, matched, stored = _sum_distances(keys, context)
    return {"is_reordered": np.array(True)} if 2 * matched[0] < stored[0] else {}
