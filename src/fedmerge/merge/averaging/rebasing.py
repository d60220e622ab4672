"""Presents a late input as the newest base plus the change that its member trained.

Merged as it is, such an input would pull every weight back toward its old base.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import TensorSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.inputs import clip_to_dtype
from fedmerge.merge.graph import (
    BASE_INDEX,
    MergePlan,
    Rows,
    TensorReference,
    select_rows,
)
from fedmerge.merge.kernels.averaging import rebase_values
from fedmerge.merge.permutation import Permutations, compute_axis_index, is_identity, permute_tensor
from fedmerge.merge.views import ContextView


def is_trained(tensor: TensorSpec) -> bool:
    return tensor.has_importance or tensor.role in ("running_mean", "running_var")


def list_rebasing_reads(plan: MergePlan, names: Iterable[str]) -> list[TensorReference]:
    old_indices = sorted(set(plan.old_base_indices.values()))
    has_late_input = old_indices or (plan.has_base and any(summary.age for summary in plan.inputs))
    return [
        TensorReference(index, WEIGHT_PREFIX + name)
        for name in names
        if has_late_input and is_trained(plan.spec.tensors_by_name[name])
        for index in (BASE_INDEX, *old_indices)
    ]


@dataclass(frozen=True)
class RebasedContext(ContextView):
    """Reads a weight w of an input from the old base θ' as θ + s (w - θ'), in the input's own unit order.

    The step is s = 1 / (1 + age): the newer versions have learned a part of an old change. A running variance
    changes by the factor 1 + s (w - θ') / max(w, θ'), so it stays positive and bounded. A 16-bit weight is
    read as float32, which keeps a fraction of a unit in the last place.
    """

    plan: MergePlan
    permutations: Sequence[Permutations]

    @cached_property
    def _inverse_permutations(self) -> list[Permutations]:
        return [
            {
                group: np.argsort(permutation, kind="stable").astype(np.int32)
                for group, permutation in by_group.items()
                if not is_identity(permutation)
            }
            for by_group in self.permutations
        ]

    def _get_origin(self, input_index: int, name: str) -> tuple[int, float] | None:
        """Return the index of θ' and the step s, or None if tensor ``name`` is read as it is."""
        old_index = self.plan.get_base_index(input_index)
        if old_index is None or old_index == BASE_INDEX:
            return None
        return old_index, 1 / (1 + self.plan.inputs[input_index].age)

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        array = self.context.read_tensor(input_index, key, rows)
        if input_index < 0 or not key.startswith(WEIGHT_PREFIX):
            return array
        tensor = self.plan.spec.tensors_by_name[key.removeprefix(WEIGHT_PREFIX)]
        if not is_trained(tensor) or (origin := self._get_origin(input_index, tensor.name)) is None:
            return array
        old_index, step = origin
        inverses = self._inverse_permutations[input_index]
        dtype = np.promote_types(array.dtype, np.float32)
        row_index = compute_axis_index(tensor, 0, inverses)
        base_rows = rows if row_index is None else select_rows(row_index, rows)
        base, old_base = (
            permute_tensor(
                self.context.read_tensor(index, key, base_rows), tensor, inverses, first_axis=1
            ).astype(dtype, copy=False)
            for index in (BASE_INDEX, old_index)
        )
        values = array.astype(dtype, copy=False)
        if tensor.role == "running_var":
            scale = np.maximum(np.maximum(old_base, values), np.finfo(dtype).tiny)
            values, old_base = (values - old_base) / scale * base, np.zeros_like(base)
        rebased = rebase_values(values, base, old_base, step)
        if rebased.dtype == array.dtype:
            return rebased
        return clip_to_dtype(rebased, tensor)
