"""Aligns a large classifier on a sample of its rows.

Matching costs classes x features² per input. A matching cost is a sum over rows, so every s-th row times √s
estimates it, and keeps the classifier's weight relative to the other layers.
"""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.catalog import list_class_axes
from fedmerge.merge.graph import MergePlan, Rows, Task, select_rows
from fedmerge.merge.views import ContextView, add_view


@dataclass(frozen=True)
class ClassSample:
    """Every ``scale``²-th class of ``plan``. ``scale`` is a power of 2, so scaling a weight is exact."""

    plan: MergePlan
    scale: int

    @classmethod
    def from_plan(cls, plan: MergePlan, max_class_count: int) -> "ClassSample":
        """Independent starts keep all classes, because their rows correlate only weakly."""
        spec, scale = plan.spec, 1
        if plan.has_base and spec.classifier is not None and not _has_shared_rows(plan):
            while spec.class_count > max_class_count * scale * scale:
                scale *= 2
        return cls(plan, scale)

    def list_classes(self) -> Array:
        return np.arange(0, self.plan.spec.class_count, self.scale * self.scale)

    def create_plan(self) -> MergePlan:
        """Return the plan whose classifier has only the sampled rows."""
        if self.scale == 1:
            return self.plan
        spec, row_count = self.plan.spec, self.list_classes().size
        tensors = tuple(
            tensor.model_copy(update={"shape": (row_count, *tensor.shape[1:])})
            if tensor.name in spec.class_tensor_names
            else tensor
            for tensor in spec.tensors
        )
        return replace(self.plan, spec=spec.model_copy(update={"tensors": tensors}))

    def wrap_tasks(self, tasks: tuple[Task, ...]) -> tuple[Task, ...]:
        """Return ``tasks``, which were built for ``create_plan()``, with a view of the sampled rows."""
        if self.scale == 1:
            return tasks
        axes = list_class_axes(self.plan.spec)
        create_view = partial(_SampleReader, axes=axes, classes=self.list_classes(), scale=self.scale)
        return tuple(add_view(task, create_view) for task in tasks)


def _has_shared_rows(plan: MergePlan) -> bool:
    """Return whether a permutation group or a spectral norm covers the classifier's rows."""
    spec, names = plan.spec, plan.spec.class_tensor_names
    has_group = any(any(spec.tensors_by_name[name].axes[:1]) for name in names)
    return has_group or any(norm.weight in names for norm in spec.spectral_norms)


@dataclass(frozen=True)
class _SampleReader(ContextView):
    axes: Mapping[str, int]
    classes: Array
    scale: int

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        if key not in self.axes:
            return self.context.read_tensor(input_index, key, rows)
        if self.axes[key]:
            return self.context.read_tensor(input_index, key, rows).take(self.classes, self.axes[key])
        array = self.context.read_tensor(input_index, key, select_rows(self.classes, rows))
        if not key.startswith(WEIGHT_PREFIX):
            return array
        dtype = np.promote_types(array.dtype, np.float32)
        scaled: Array = np.multiply(array, self.scale, dtype=dtype)
        return scaled.clip(np.finfo(dtype).min, np.finfo(dtype).max, out=scaled)
