"""Publishes a retired class with a row that is never predicted, and from which its own row can be restored.

With the means w̄ and b̄ over the active classes, a retired row w becomes w̄ + (w - w̄) / 64, and its bias
b̄ - 16. Its logit is then about 16 below the mean of the active logits, and so below their maximum. It stays
in the range of ordinary logits, so a member that still trains on the class has an ordinary loss. Without a
bias, the row becomes w̄.

Tasks never see such a row. They read the restored row in a base model, and in every input that was trained
from that base, so the row keeps following the features until the class is added again.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import filterfalse

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.graph import Arrays, MergePlan, Rows, Task, TaskContext, TaskGraph, select_rows
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.reads import get_read_keys
from fedmerge.merge.views import ContextView, apply_view, is_alignment_task

ROW_SCALE = 2.0**-6
BIAS_OFFSET = -16.0


def restore_retired_rows(plan: MergePlan, graph: TaskGraph) -> TaskGraph:
    """Return ``graph``, whose tasks read in catalog order, for bases with retired classes."""
    if not plan.retirement_masks:
        return graph
    keys = frozenset(WEIGHT_PREFIX + name for name in plan.spec.class_tensor_names)
    tasks = (task for task in graph.tasks.values() if get_read_keys(task.reads).intersection(keys))
    # In alignment, a base's rows would favour the identity.
    create_view = partial(_RestoringReader, plan=plan, keys=keys)
    return apply_view(graph, filterfalse(is_alignment_task, tasks), create_view)


def retire_output_rows(spec: ModelSpec, graph: TaskGraph) -> TaskGraph:
    """Apply this last: a later change of w̄ would return 64 times as large in each restored row."""
    if not spec.retired_rows:
        return graph
    tasks = dict(graph.tasks)

    def add_task(key: str, source_keys: Sequence[str]) -> str:
        dependencies = tuple(dict.fromkeys(source_keys))
        tasks[key] = Task(key, partial(_retire_rows, spec, dependencies), dependencies=dependencies)
        return key

    model_key = add_task("retirement/model", [graph.output_keys[name] for name in spec.class_tensor_names])
    return replace(
        graph,
        tasks=tasks,
        output_keys={**graph.output_keys, **dict.fromkeys(spec.class_tensor_names, model_key)},
        refit_keys=(add_task("retirement/refit", graph.refit_keys),) if graph.refit_keys else (),
    )


def _compute_active_mean(active_rows: Array) -> Array:
    mean: Array = sum_rows(active_rows.reshape(len(active_rows), -1)) / len(active_rows)
    return mean.reshape(active_rows.shape[1:])


def _retire_rows(spec: ModelSpec, source_keys: Sequence[str], context: TaskContext) -> Arrays:
    tensors = {name: array for key in source_keys for name, array in context.get_result(key).items()}
    rows, scale = (
        np.array(spec.retired_rows),
        ROW_SCALE if spec.layers_by_name[str(spec.classifier)].bias else 0,
    )
    for name in filter(tensors.__contains__, spec.class_tensor_names):
        array = tensors[name] = tensors[name].copy()
        mean = _compute_active_mean(np.delete(array, rows, axis=0))
        array[rows] = mean + (
            BIAS_OFFSET if array.ndim == 1 else scale * (array[rows].astype(np.float64) - mean)
        )
    return tensors


@dataclass(frozen=True)
class _RestoringReader(ContextView):
    """``keys`` are those of the class tensors. A restored bias is b̄."""

    plan: MergePlan
    keys: frozenset[str]
    _means: dict[tuple[int, str], Array] = field(default_factory=dict)

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        array = self.context.read_tensor(input_index, key, rows)
        base_index = input_index if input_index < 0 else self.plan.get_base_index(input_index)
        if key not in self.keys or base_index is None or base_index not in self.plan.retirement_masks:
            return array
        mask = self.plan.retirement_masks[base_index]
        classes = select_rows(np.arange(self.plan.spec.class_count), rows)
        if not (is_retired := np.isin(classes, np.flatnonzero(mask))).any():
            return array
        if (base_index, key) not in self._means:
            active_rows = self.context.read_tensor(base_index, key, np.flatnonzero(~mask))
            self._means[base_index, key] = _compute_active_mean(active_rows)
        array, mean = array.copy(), self._means[base_index, key]
        retired = self.context.read_tensor(base_index, key, classes[is_retired]).astype(np.float64)
        array[is_retired] = mean if array.ndim == 1 else mean + (retired - mean) / ROW_SCALE
        return array
