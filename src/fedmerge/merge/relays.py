"""Keeps each task of a large classifier on one node.

One node stores the inputs' weights of that layer, and another one its remaining tensors. Tasks on either node
need a few bytes from every chunk on the other, so a *relay* task copies those bytes into its result. That
never changes what a task reads. See journal/design/classifier-tasks.md.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fedmerge.formats.digest import BLOCK_BYTES
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.update_schema import (
    CLASS_COUNTS_KEY,
    CLASS_NAMES_KEY,
    CLASS_STATISTIC_KEYS,
    FEATURE_MAP_KEYS,
    WEIGHT_PREFIX,
)
from fedmerge.merge.averaging.inputs import get_prefix_rows
from fedmerge.merge.catalog import find_first_held_row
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
from fedmerge.merge.reads import get_read_keys, reads_only_keys
from fedmerge.merge.views import ContextView, apply_view

_RowLister = Callable[[TaskContext, TensorReference], Sequence[slice | None]]


def relay_weight_prefixes(plan: MergePlan, graph: TaskGraph) -> TaskGraph:
    """Relay the first rows of the weights, with which the discriminant's tasks detect a frozen layer."""
    if not (weights := _list_separate_weights(plan)):
        return graph
    tasks = [task for task in graph.tasks.values() if FEATURE_MAP_KEYS.slopes in get_read_keys(task.reads)]
    return _add_relay(graph, "relay/prefixes", tasks, weights, partial(_list_compared_rows, plan))


def _list_compared_rows(plan: MergePlan, context: TaskContext, read: TensorReference) -> list[slice | None]:
    """Return the rows with which ``AlignedInputs`` starts to compare two inputs."""
    name = plan.spec.class_tensor_names[0]
    row = find_first_held_row(context, plan, read.input_index, name)
    return [get_prefix_rows(plan.spec.tensors_by_name[name]), slice(row, row + 1)]


def relay_class_vectors(plan: MergePlan, graph: TaskGraph) -> TaskGraph:
    """Relay the biases, the class names and the stocked classes to the tasks that pass over the weights."""
    if not (weights := _list_separate_weights(plan)):
        return graph
    keys = {CLASS_NAMES_KEY, CLASS_COUNTS_KEY, CLASS_STATISTIC_KEYS.classes, CLASS_STATISTIC_KEYS.counts}
    keys |= {WEIGHT_PREFIX + name for name in plan.spec.class_tensor_names}
    tasks = [task for task in graph.tasks.values() if reads_only_keys(task.reads, keys)]
    tasks = [
        task for task in tasks if {weights[0].key} < get_read_keys(task.reads) and weights[0] in task.reads
    ]
    reads = (read for task in tasks for read in task.reads if read.input_index >= 0 and read not in weights)
    return _add_relay(graph, "relay/vectors", tasks, dict.fromkeys(reads), lambda context, read: [None])


def _list_separate_weights(plan: MergePlan) -> list[TensorReference]:
    """Return the inputs' classifier weights, if they are stored apart from the layer's other tensors."""
    has_feature_map = any(FEATURE_MAP_KEYS.slopes in summary.keys for summary in plan.inputs)
    if not (plan.has_base and plan.spec.classifier and has_feature_map):
        return []
    weight = plan.spec.tensors_by_name[plan.spec.class_tensor_names[0]]
    if weight.element_count * NUMPY_DTYPES[weight.dtype].itemsize <= BLOCK_BYTES:
        return []
    return [TensorReference(index, WEIGHT_PREFIX + weight.name) for index in range(len(plan.inputs))]


def _add_relay(
    graph: TaskGraph,
    key: str,
    tasks: Sequence[Task],
    reads: Collection[TensorReference],
    list_rows: _RowLister,
) -> TaskGraph:
    """Return ``graph`` in which ``tasks`` get ``list_rows`` of ``reads`` from the new task ``key``."""
    if not tasks:
        return graph
    names = {read: str(position) for position, read in enumerate(reads)}
    relay = Task(key, partial(_copy_rows, names, list_rows), tuple(reads))
    readers = (
        replace(task, dependencies=(*task.dependencies, key), unlikely_reads=task.unlikely_reads.union(reads))
        for task in tasks
    )
    graph = apply_view(graph, readers, partial(_RelayedContext, task_key=key, names=names))
    return replace(graph, tasks={key: relay, **graph.tasks})


def _get_entry_name(name: str, rows: slice | None) -> str:
    return name if rows is None else f"{name}/{rows.start}-{rows.stop}"


def _copy_rows(names: Mapping[TensorReference, str], list_rows: _RowLister, context: TaskContext) -> Arrays:
    return {
        _get_entry_name(name, rows): np.array(context.read_tensor(*read, rows))
        for read, name in names.items()
        for rows in list_rows(context, read)
    }


@dataclass(frozen=True)
class _RelayedContext(ContextView):
    task_key: str
    names: Mapping[TensorReference, str]

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        name = self.names.get(TensorReference(input_index, key))
        if name is not None:
            relayed = self.get_result(self.task_key)
            if name in relayed:
                return select_rows(relayed[name], rows)
            if isinstance(rows, slice) and (entry_name := _get_entry_name(name, rows)) in relayed:
                return relayed[entry_name]
        return self.context.read_tensor(input_index, key, rows)
