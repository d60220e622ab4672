"""Keeps each task of a large classifier on one node.

One node stores the inputs' weights of that layer, and another one its remaining tensors. Tasks on either node
need a few bytes from every chunk on the other, so a *relay* task copies those bytes into its result. That
never changes what a task reads. See journal/design/classifier-tasks.md.
"""

from collections.abc import Collection, Mapping, Sequence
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
from fedmerge.merge.reads import get_read_keys
from fedmerge.merge.views import ContextView, apply_view


def relay_weight_prefixes(plan: MergePlan, graph: TaskGraph) -> TaskGraph:
    """Relay the first rows of the weights, with which the discriminant's tasks detect a frozen layer."""
    if not (weights := _list_separate_weights(plan)):
        return graph
    tasks = [task for task in graph.tasks.values() if FEATURE_MAP_KEYS.slopes in get_read_keys(task.reads)]
    rows = get_prefix_rows(plan.spec.tensors_by_name[plan.spec.class_tensor_names[0]])
    return _add_relay(graph, "relay/prefixes", tasks, weights, rows)


def relay_class_vectors(plan: MergePlan, graph: TaskGraph) -> TaskGraph:
    """Relay the biases, the class names and the stocked classes to the tasks that pass over the weights."""
    if not (weights := _list_separate_weights(plan)):
        return graph
    keys = {CLASS_NAMES_KEY, CLASS_COUNTS_KEY, CLASS_STATISTIC_KEYS.classes, CLASS_STATISTIC_KEYS.counts}
    keys |= {WEIGHT_PREFIX + name for name in plan.spec.class_tensor_names}
    tasks = [task for task in graph.tasks.values() if {weights[0].key} < get_read_keys(task.reads) <= keys]
    reads = (read for task in tasks for read in task.reads if read.input_index >= 0 and read not in weights)
    return _add_relay(graph, "relay/vectors", tasks, dict.fromkeys(reads), None)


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
    graph: TaskGraph, key: str, tasks: Sequence[Task], reads: Collection[TensorReference], rows: slice | None
) -> TaskGraph:
    """Return ``graph`` in which ``tasks`` get ``rows`` of ``reads`` from the new task ``key``."""
    if not tasks:
        return graph
    names = {read: str(position) for position, read in enumerate(reads)}
    relay = Task(key, partial(_copy_rows, names, rows), tuple(reads))
    readers = (
        replace(task, dependencies=(*task.dependencies, key), unlikely_reads=frozenset(reads))
        for task in tasks
    )
    graph = apply_view(graph, readers, partial(_RelayedContext, task_key=key, names=names, relayed_rows=rows))
    return replace(graph, tasks={key: relay, **graph.tasks})


def _copy_rows(names: Mapping[TensorReference, str], rows: slice | None, context: TaskContext) -> Arrays:
    return {name: np.array(context.read_tensor(*read, rows)) for read, name in names.items()}


@dataclass(frozen=True)
class _RelayedContext(ContextView):
    task_key: str
    names: Mapping[TensorReference, str]
    relayed_rows: slice | None

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        name = self.names.get(TensorReference(input_index, key))
        if name is not None and self.relayed_rows is None:
            return select_rows(self.get_result(self.task_key)[name], rows)
        if name is not None and isinstance(rows, slice) and rows == self.relayed_rows:
            return self.get_result(self.task_key)[name]
        return self.context.read_tensor(input_index, key, rows)
