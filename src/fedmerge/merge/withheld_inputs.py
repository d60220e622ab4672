"""Names the inputs whose changes ``rare_changes`` withholds, so that none is discarded silently."""

from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.graph import BASE_INDEX, Arrays, InputReport, MergePlan
from fedmerge.merge.parallel import list_row_blocks

WITHHELD_KEY = "withheld"
"""Its array (M, 2) has the index of an input, and that of one of its tensors with a withheld change."""


def find_withheld_changes(
    inputs: AlignedInputs, withheld_rows: Mapping[str, Array], plan_indices: Sequence[int]
) -> Arrays:
    """``inputs`` are rebased, but hide no rows. ``plan_indices`` are their indices in the merge's plan."""
    names = list(inputs.plan.spec.tensors_by_name)
    pairs = [
        (plan_indices[index], names.index(name))
        for name, mask in withheld_rows.items()
        for index in inputs.indices
        if _has_change(inputs, index, name, np.flatnonzero(mask))
    ]
    return {WITHHELD_KEY: np.array(pairs, np.int32)} if pairs else {}


def _has_change(inputs: AlignedInputs, index: int, name: str, rows: Array) -> bool:
    if not rows.size:
        return False
    if len((tensor := inputs.get_tensor_spec(name)).shape) < 2:
        base = inputs.context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + name)
        return bool((inputs.read_aligned(index, name) != base).ravel()[rows].any())
    read_rows = inputs.read_aligned_rows
    return not all(
        np.array_equal(read_rows(index, name, rows[block]), read_rows(BASE_INDEX, name, rows[block]))
        for block in list_row_blocks(rows.size, tensor.element_count // tensor.shape[0])
    )


def add_withheld_names(
    plan: MergePlan, reports: dict[str, InputReport], summary: Arrays
) -> dict[str, InputReport]:
    """Return ``reports``, by digest, with the ``withheld_names`` in the guard's ``summary``."""
    names: dict[str, list[str]] = {}
    for index, tensor_index in sorted(summary.get(WITHHELD_KEY, np.empty(0)).tolist()):
        names.setdefault(plan.inputs[index].digest, []).append(plan.spec.tensors[tensor_index].name)
    return reports | {key: replace(reports[key], withheld_names=tuple(item)) for key, item in names.items()}
