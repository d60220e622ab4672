"""Puts the base's rows that stand in for an input's absent or retired classes in the input's unit order."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.graph import MergePlan, Rows, select_rows
from fedmerge.merge.released.catalog import is_class_tensor, read_row_weights
from fedmerge.merge.released.permutation import Permutations, compute_column_index
from fedmerge.merge.released.views import ContextView


@dataclass(frozen=True)
class SubstitutedRowContext(ContextView):
    """Alignment then turns those rows back into the base's, instead of scrambling their columns."""

    plan: MergePlan
    permutations: Sequence[Permutations]

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        plan, name = self.plan, key.removeprefix(WEIGHT_PREFIX)
        array = self.context.read_tensor(input_index, key, rows)
        if input_index < 0 or array.ndim < 2 or not is_class_tensor(plan, name):
            return array
        columns = compute_column_index(plan.spec.tensors_by_name[name], self.permutations[input_index])
        if columns is None:
            return array
        row_weights = read_row_weights(self.context, plan, input_index, name)
        mask = np.zeros(plan.spec.class_count, bool) if row_weights is None else row_weights < 1
        base_index = plan.get_base_index(input_index)
        if base_index is not None and base_index in plan.retirement_masks:
            mask[np.flatnonzero(plan.retirement_masks[base_index])] = True
        substituted_rows, reordered = np.flatnonzero(select_rows(mask, rows)), array.copy()
        reordered[np.ix_(substituted_rows, columns)] = array[substituted_rows]
        return reordered
