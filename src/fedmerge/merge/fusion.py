"""Fuses the tiny tasks of a model with thousands of small layers into batches.

An executor spends about a millisecond on each task, which is more than such a task computes. A batch holds
tasks of one depth in the graph, so they do not depend on each other, and the fused graph has no cycle. It
calls their functions unchanged, so fusion never changes a result.
"""

import threading
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager
from dataclasses import replace
from functools import partial

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.graph import Arrays, Rows, Task, TaskContext, TaskGraph
from fedmerge.merge.reads import get_read_keys, join_reads

MAX_TINY_ELEMENT_COUNT = 2**14
MAX_BATCH_SIZE = 64
MIN_TINY_TASK_COUNT = 1000
"""A graph with fewer tiny tasks stays as it is."""
MAX_LARGE_ELEMENT_COUNT = 2**23
"""So does that of a model with more elements in larger tensors. Its tiny tensors lie in the chunks of large
layers all over the cluster, and a batch would fetch all of those chunks to one node."""

_MAX_TINY_SECONDS = 0.005  # Fusing longer tasks would serialise the stages of the alignment's wavefront.
_MAX_BATCH_SECONDS = 0.05
# On smaller tensors a kernel is shorter than a handover of the GIL, so concurrent tasks slow each other down.
_MAX_SERIAL_ELEMENT_COUNT = 2**10
_SEPARATOR = "\0"  # Between a task's position in its batch and an array's name.

_Locations = Mapping[str, tuple[str, int]]
"""The batch key and the position of each fused task, by the task's key."""


def fuse_tiny_tasks(spec: ModelSpec, graph: TaskGraph) -> TaskGraph:
    large_counts = (t.element_count for t in spec.tensors if t.element_count > MAX_TINY_ELEMENT_COUNT)
    if len(graph.tasks) < MIN_TINY_TASK_COUNT or sum(large_counts) > MAX_LARGE_ELEMENT_COUNT:
        return graph
    small_readers = _find_small_readers(spec, graph, MAX_TINY_ELEMENT_COUNT)
    tiny_keys = {key for key in small_readers if graph.tasks[key].cost_seconds < _MAX_TINY_SECONDS}
    if len(tiny_keys) < MIN_TINY_TASK_COUNT:
        return graph
    # The executor reads these results by array name, so their batches are plain unions that no task reads.
    result_kinds = dict.fromkeys(graph.output_keys.values(), "model")
    result_kinds |= {key: kind for kind, keys in graph.side_output_keys.items() for key in keys}
    read_keys = {key for task in graph.tasks.values() for key in task.dependencies}
    tiny_keys -= {graph.summary_key, *read_keys.intersection(result_kinds)}
    # A batch would fetch all blocks of a sharded classifier to one node.
    part_keys = {key for keys in graph.part_keys.values() for key in keys}
    tiny_keys = {key for key in tiny_keys - part_keys if part_keys.isdisjoint(graph.tasks[key].dependencies)}

    depths: dict[str, int] = {}
    levels: defaultdict[tuple[int, str], list[Task]] = defaultdict(list)
    for key, task in graph.tasks.items():
        depths[key] = 1 + max(map(depths.__getitem__, task.dependencies), default=0)
        levels[depths[key], result_kinds.get(key, "")].append(task)

    serial_keys, lock = _find_small_readers(spec, graph, _MAX_SERIAL_ELEMENT_COUNT), threading.Lock()
    tasks: dict[str, Task] = {}
    locations: dict[str, tuple[str, int]] = {}
    for (_, result_kind), level in sorted(levels.items()):
        for batch in _split_level(level, tiny_keys):
            task = _create_batch_task(batch, locations, is_union=bool(result_kind))
            if task.reads and serial_keys.issuperset(item.key for item in batch):
                task = replace(task, function=partial(_run_exclusively, lock, task.function))
            tasks[task.key] = task
            if len(batch) > 1:
                locations |= {item.key: (task.key, position) for position, item in enumerate(batch)}
    return replace(
        graph,
        tasks=tasks,
        output_keys={name: _get_batch_key(locations, key) for name, key in graph.output_keys.items()},
        mean_step_keys=tuple(dict.fromkeys(_get_batch_key(locations, key) for key in graph.mean_step_keys)),
        change_keys=tuple(dict.fromkeys(_get_batch_key(locations, key) for key in graph.change_keys)),
        refit_keys=tuple(dict.fromkeys(_get_batch_key(locations, key) for key in graph.refit_keys)),
    )


def _find_small_readers(spec: ModelSpec, graph: TaskGraph, max_element_count: int) -> set[str]:
    """Return the tasks that read no larger tensor. A task without reads is judged by its dependencies."""
    large_keys = {WEIGHT_PREFIX + t.name for t in spec.tensors if t.element_count > max_element_count}
    large_readers = {
        key
        for key, task in graph.tasks.items()
        if large_keys and not large_keys.isdisjoint(get_read_keys(task.reads))
    }
    return {
        key
        for key, task in graph.tasks.items()
        if large_readers.isdisjoint([key] if task.reads else task.dependencies)
    }


def _split_level(level: Sequence[Task], tiny_keys: set[str]) -> Iterator[list[Task]]:
    batch: list[Task] = []
    batch_seconds = 0.0
    for task in level:
        if task.key not in tiny_keys:
            yield [task]
            continue
        if batch and (len(batch) == MAX_BATCH_SIZE or batch_seconds + task.cost_seconds > _MAX_BATCH_SECONDS):
            yield batch
            batch, batch_seconds = [], 0.0
        batch.append(task)
        batch_seconds += task.cost_seconds
    if batch:
        yield batch


def _get_batch_key(locations: _Locations, key: str) -> str:
    return locations[key][0] if key in locations else key


def _create_batch_task(batch: Sequence[Task], locations: _Locations, is_union: bool) -> Task:
    """An empty batch result implies an empty result of each task, so it can stand in as a condition."""
    conditions = {task.condition_key and _get_batch_key(locations, task.condition_key) for task in batch}
    dependencies = (_get_batch_key(locations, key) for task in batch for key in task.dependencies)
    functions = [task.function for task in batch]
    return replace(
        batch[0],
        key=batch[0].key if len(batch) == 1 else f"{batch[0].key}+{len(batch) - 1}",
        function=partial(_run_batch, functions, locations, is_union or len(batch) == 1),
        reads=join_reads(*(task.reads for task in batch)),
        dependencies=tuple(dict.fromkeys(dependencies)),
        cost_seconds=sum(task.cost_seconds for task in batch),
        condition_key=conditions.pop() if len(conditions) == 1 else None,
        memory_bytes=max(task.memory_bytes for task in batch),
        has_sparse_reads=all(task.has_sparse_reads for task in batch),
        likely_result=batch[0].likely_result if len(batch) == 1 else None,
    )


def _run_exclusively(
    lock: AbstractContextManager[bool], function: Callable[[TaskContext], Arrays], context: TaskContext
) -> Arrays:
    with lock:
        return function(context)


def _run_batch(
    functions: Sequence[Callable[[TaskContext], Arrays]],
    locations: _Locations,
    is_union: bool,
    context: TaskContext,
) -> Arrays:
    batch_context = _BatchContext(context, locations)
    return {
        name if is_union else f"{position}{_SEPARATOR}{name}": array
        for position, function in enumerate(functions)
        for name, array in function(batch_context).items()
    }


class _BatchContext:
    """Presents the results of batches as those of the tasks in them."""

    def __init__(self, context: TaskContext, locations: _Locations) -> None:
        self._context = context
        self._locations = locations
        self._split_results: dict[str, dict[int, Arrays]] = {}

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        return self._context.read_tensor(input_index, key, rows)

    def get_result(self, task_key: str) -> Arrays:
        if task_key not in self._locations:
            return self._context.get_result(task_key)
        batch_key, position = self._locations[task_key]
        if batch_key not in self._split_results:
            results: dict[int, Arrays] = {}
            for qualified_name, array in self._context.get_result(batch_key).items():
                prefix, _, name = qualified_name.partition(_SEPARATOR)
                results.setdefault(int(prefix), {})[name] = array
            self._split_results[batch_key] = results
        return self._split_results[batch_key].get(position, {})
