"""Publishes a retired class with a row that is never predicted, and from which its own row can be restored.

With the means w̄ and b̄ over the active classes, a retired row w becomes w̄ + (w - w̄) / 64, and its bias
b̄ - 16. Its logit is then about 16 below the mean of the active logits, and so below their maximum. It stays
in the range of ordinary logits, so a member that still trains on the class has an ordinary loss. Without a
bias, the row becomes w̄, or in a frozen cosine head that of ``classifier/retired_direction.py``.

Tasks never see such a row. They read the restored row in a base model, and in every input that was trained
from that base, so the row keeps following the features until the class is added again.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.classifier.blocks import list_class_blocks
from fedmerge.merge.graph import (
    Arrays,
    MergePlan,
    Rows,
    Task,
    TaskContext,
    TaskGraph,
    TensorReference,
    select_rows,
)
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.reads import get_read_keys
from fedmerge.merge.views import ContextView, apply_view, is_alignment_task

ROW_SCALE = 2.0**-6
BIAS_OFFSET = -16.0
_MEANS_KEY = "retirement/means"


def restore_retired_rows(plan: MergePlan, graph: TaskGraph, keeps_trained_rows: bool) -> TaskGraph:
    """Return ``graph``, whose tasks read in catalog order, for bases with retired classes.

    A classifier without a bias has no row to restore. With ``keeps_trained_rows``, an input's own row then
    counts for a class that is active again.
    """
    if not plan.retirement_masks:
        return graph
    keys = tuple(WEIGHT_PREFIX + name for name in plan.spec.class_tensor_names)
    sum_tasks = _build_sum_tasks(plan, keys)
    means = Task(_MEANS_KEY, partial(_average_sums, plan, list(sum_tasks)), dependencies=tuple(sum_tasks))
    tasks = (
        replace(task, dependencies=(*task.dependencies, _MEANS_KEY))
        for task in graph.tasks.values()
        # In alignment, a base's rows would favour the identity.
        if get_read_keys(task.reads).intersection(keys) and not is_alignment_task(task)
    )
    keeps_rows = keeps_trained_rows and not plan.spec.layers_by_name[str(plan.spec.classifier)].bias
    graph = apply_view(
        graph, tasks, partial(_RestoringReader, plan=plan, keys=keys, keeps_active_rows=keeps_rows)
    )
    return replace(graph, tasks={**sum_tasks, means.key: means, **graph.tasks})


def _build_sum_tasks(plan: MergePlan, keys: Sequence[str]) -> dict[str, Task]:
    """Each task adds up a block of one base's active rows, so that no node fetches all of them for it."""
    tasks = {}
    for index, mask in plan.retirement_masks.items():
        reads = tuple(TensorReference(index, key) for key in keys)
        for block in list_class_blocks(plan.spec):
            if (rows := block.start + np.flatnonzero(~mask[block])).size:
                key, function = f"retirement/sum/{index}/{block.start}", partial(_sum_base_rows, reads, rows)
                tasks[key] = Task(key, function, reads, unlikely_reads=frozenset(reads))
    return tasks


def _sum_base_rows(reads: Sequence[TensorReference], rows: Array, context: TaskContext) -> Arrays:
    return {f"{index}/{key}": sum_rows(context.read_tensor(index, key, rows)) for index, key in reads}


def _average_sums(plan: MergePlan, sum_keys: Sequence[str], context: TaskContext) -> Arrays:
    """Return the mean active row of each base's class tensors, as ``<index>/<key>``."""
    sums = defaultdict(list)
    for name, array in (item for key in sum_keys for item in context.get_result(key).items()):
        sums[name].append(array)
    counts = {str(index): np.count_nonzero(~mask) for index, mask in plan.retirement_masks.items()}
    return {
        name: np.asarray(sum_rows(np.array(items)) / counts[name.partition("/")[0]])
        for name, items in sums.items()
    }


def retire_output_rows(spec: ModelSpec, graph: TaskGraph, direction_tasks: Sequence[Task]) -> TaskGraph:
    """Apply this last: a later change of w̄ would return 64 times as large in each restored row.

    A row in the result of ``direction_tasks`` replaces w̄.
    """
    if not spec.retired_rows:
        return graph
    tasks, part_keys = {**graph.tasks, **{task.key: task for task in direction_tasks}}, dict(graph.part_keys)
    direction_keys = [task.key for task in direction_tasks]

    def add_tasks(source_key: str) -> str:
        key = f"retirement/{source_key}"
        sources, is_split = graph.list_parts(source_key), source_key in graph.part_keys
        blocks = list_class_blocks(spec) if is_split else [slice(0, spec.class_count)]
        sum_keys = tuple(f"{key}/sum-{rows.start}" for rows in blocks)
        keys = tuple(f"{key}/{rows.start}" if is_split else key for rows in blocks)
        for sum_key, source, rows in zip(sum_keys, sources, blocks, strict=True):
            tasks[sum_key] = Task(
                sum_key, partial(_sum_active_rows, spec, rows, source), dependencies=(source,)
            )
        for part_key, source, rows in zip(keys, sources, blocks, strict=True):
            function = partial(_retire_rows, spec, rows, source, sum_keys, direction_keys)
            tasks[part_key] = Task(part_key, function, dependencies=(source, *sum_keys, *direction_keys))
        if is_split:
            part_keys[key] = keys
        return key

    model_keys = {name: add_tasks(graph.output_keys[name]) for name in spec.class_tensor_names}
    return replace(
        graph,
        output_keys={**graph.output_keys, **model_keys},
        refit_keys=tuple(map(add_tasks, graph.refit_keys)),
        tasks=tasks,
        part_keys=part_keys,
    )


def _find_retired_rows(spec: ModelSpec, rows: slice) -> Array:
    return np.flatnonzero(np.isin(np.arange(rows.start, rows.stop), spec.retired_rows))


def _sum_active_rows(spec: ModelSpec, rows: slice, source_key: str, context: TaskContext) -> Arrays:
    tensors, retired = context.get_result(source_key), _find_retired_rows(spec, rows)
    names = filter(tensors.__contains__, spec.class_tensor_names)
    return {
        name: sum_rows(np.delete(tensors[name], retired, 0) if retired.size else tensors[name])
        for name in names
    }


def _retire_rows(
    spec: ModelSpec,
    rows: slice,
    source_key: str,
    sum_keys: Sequence[str],
    direction_keys: Sequence[str],
    context: TaskContext,
) -> Arrays:
    tensors, retired = dict(context.get_result(source_key)), _find_retired_rows(spec, rows)
    scale = ROW_SCALE if spec.layers_by_name[str(spec.classifier)].bias else 0
    for name in filter(tensors.__contains__, spec.class_tensor_names if retired.size else ()):
        array = tensors[name] = tensors[name].copy()
        total = sum_rows(np.array([context.get_result(key)[name] for key in sum_keys]))
        mean = total / (spec.class_count - len(spec.retired_rows))
        for key in direction_keys:
            mean = context.get_result(key).get(name, mean)
        array[retired] = mean + (
            BIAS_OFFSET if array.ndim == 1 else scale * (array[retired].astype(np.float64) - mean)
        )
    return tensors


@dataclass(frozen=True)
class _RestoringReader(ContextView):
    """``keys`` are those of the class tensors. A restored bias is b̄, and with ``keeps_active_rows``
    a restored row is w̄.
    """

    plan: MergePlan
    keys: tuple[str, ...]
    keeps_active_rows: bool

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        array = self.context.read_tensor(input_index, key, rows)
        base_index = input_index if input_index < 0 else self.plan.get_base_index(input_index)
        if key not in self.keys or base_index is None or base_index not in self.plan.retirement_masks:
            return array
        mask = np.zeros(self.plan.spec.class_count, bool)
        mask[: self.plan.retirement_masks[base_index].size] = self.plan.retirement_masks[base_index]
        if self.keeps_active_rows and input_index >= 0:
            mask &= np.isin(np.arange(mask.size), self.plan.spec.retired_rows)
        if not (is_retired := select_rows(mask, rows)).any():
            return array
        classes = select_rows(np.arange(mask.size), rows)
        array, mean = array.copy(), self.get_result(_MEANS_KEY)[f"{base_index}/{key}"]
        retired = self.context.read_tensor(base_index, key, classes[is_retired]).astype(np.float64)
        is_mean = array.ndim == 1 or self.keeps_active_rows
        array[is_retired] = mean if is_mean else mean + (retired - mean) / ROW_SCALE
        return array
