"""Starts long tasks before a dependency whose result is usually known. See journal/design/speculation.md.

    speculative/<key>  ->  mispredicted/<key>  ->  repeated/<key>  ->  <key>

A speculative result is used only if every array that the task could read had the assumed bytes. Tasks are
pure, so ``<key>`` has the same result as in the original graph.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fedmerge.errors import UnavailableError
from fedmerge.formats.dtypes import Array
from fedmerge.merge.graph import Arrays, Rows, Task, TaskContext, TaskGraph

_MIN_COST_SECONDS = 0.02
_SECONDS_PER_READ = 0.0002  # A task process requests each chunk from the node.
SPECULATIVE_PREFIX = "speculative/"
CHECK_PREFIX = "mispredicted/"
_REPETITION_MARKER = "/is_repeated"  # Distinguishes an empty result from that of a skipped task.


def add_speculative_tasks(graph: TaskGraph) -> TaskGraph:
    split_keys = _select_tasks(graph)
    tasks: list[Task] = []
    for key, task in graph.tasks.items():
        if key in split_keys:
            assumptions = {k: result for k in task.dependencies if (result := graph.tasks[k].likely_result)}
            tasks += _split_task(task, assumptions, [k for k in task.dependencies if k in split_keys])
        else:
            tasks.append(task)
    return replace(graph, tasks={task.key: task for task in tasks})


def _select_tasks(graph: TaskGraph) -> set[str]:
    """Return the long tasks that depend on a likely result, and the tasks between the two.

    A task without reads and without a cost only selects results, such as the guard. It ends a chain.
    """
    likely_keys = {key for key, task in graph.tasks.items() if task.likely_result}
    reached_keys, candidates = set(likely_keys), []
    for key, task in graph.tasks.items():
        is_excluded = task.condition_key or not (task.reads or task.cost_seconds) or key in likely_keys
        if not is_excluded and not reached_keys.isdisjoint(task.dependencies):
            reached_keys.add(key)
            candidates.append(task)
    split_keys, read_keys = set[str](), set[str]()
    for task in reversed(candidates):
        if (
            task.key in read_keys
            or task.cost_seconds + _SECONDS_PER_READ * len(task.reads) >= _MIN_COST_SECONDS
        ):
            split_keys.add(task.key)
            read_keys.update(task.dependencies)
    return split_keys


def is_refuted(graph: TaskGraph, key: str, results: Mapping[str, Arrays]) -> bool:
    """Return whether task ``key`` assumes what ``results`` contradict. An empty result may replace it."""
    if not key.startswith(SPECULATIVE_PREFIX):
        return False
    check = graph.tasks[CHECK_PREFIX + key.removeprefix(SPECULATIVE_PREFIX)]
    known_keys = results.keys() & check.dependencies
    return not all(_contains_arrays(results[k], graph.tasks[k].likely_result or {}) for k in known_keys)


def _split_task(task: Task, assumptions: Mapping[str, Arrays], split_keys: Sequence[str]) -> list[Task]:
    """The speculative task reads the speculative results of the dependencies ``split_keys``."""
    sources = {key: SPECULATIVE_PREFIX + key for key in split_keys}
    speculative = replace(
        task,
        key=SPECULATIVE_PREFIX + task.key,
        function=partial(_run_speculatively, task, assumptions, sources),
        dependencies=tuple(sources.get(key, key) for key in task.dependencies if key not in assumptions),
    )
    check_keys = [CHECK_PREFIX + key for key in split_keys]
    check = Task(
        CHECK_PREFIX + task.key,
        partial(_find_misprediction, speculative.key, assumptions, check_keys),
        dependencies=(speculative.key, *assumptions, *check_keys),
    )
    repeated = replace(
        task,
        key=f"repeated/{task.key}",
        function=partial(_repeat_task, task, check.key),
        dependencies=(*task.dependencies, check.key),
        condition_key=check.key,
    )
    keys = (speculative.key, check.key, repeated.key)
    return [speculative, check, repeated, Task(task.key, partial(_select_result, *keys), dependencies=keys)]


@dataclass(frozen=True)
class _SpeculativeContext:
    context: TaskContext
    assumptions: Mapping[str, Arrays]
    sources: Mapping[str, str]

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        return self.context.read_tensor(input_index, key, rows)

    def get_result(self, task_key: str) -> Arrays:
        if task_key in self.sources:
            return _get_nonempty_result(self.context, self.sources[task_key])
        return self.assumptions.get(task_key) or self.context.get_result(task_key)


def _get_nonempty_result(context: TaskContext, key: str) -> Arrays:
    """One execution of a speculative task can fail while another succeeds, so two checks can disagree."""
    if not (result := context.get_result(key)):
        raise UnavailableError("merge_failed", f"Task {key} has no result.")
    return result


def _repeat_task(task: Task, check_key: str, context: TaskContext) -> Arrays:
    if not context.get_result(check_key):
        return {}
    return {**task.function(context), _REPETITION_MARKER: np.empty(0)}


def _select_result(speculative_key: str, check_key: str, repeated_key: str, context: TaskContext) -> Arrays:
    if context.get_result(check_key):
        repeated = _get_nonempty_result(context, repeated_key)
        return {name: array for name, array in repeated.items() if name != _REPETITION_MARKER}
    return _get_nonempty_result(context, speculative_key)


def _run_speculatively(
    task: Task, assumptions: Mapping[str, Arrays], sources: Mapping[str, str], context: TaskContext
) -> Arrays:
    try:
        return task.function(_SpeculativeContext(context, assumptions, sources))
    except Exception:  # A wrong assumption can cause any error. The repeated task raises a real one again.
        return {}


def _find_misprediction(
    key: str, assumptions: Mapping[str, Arrays], check_keys: Sequence[str], context: TaskContext
) -> Arrays:
    is_confirmed = not any(map(context.get_result, check_keys)) and all(
        _contains_arrays(context.get_result(k), arrays) for k, arrays in assumptions.items()
    )
    return {} if is_confirmed and context.get_result(key) else {"is_mispredicted": np.array(True)}


def _contains_arrays(result: Arrays, assumed: Arrays) -> bool:
    def get_content(array: Array) -> tuple[object, ...]:
        return array.dtype, array.shape, array.tobytes()

    return all(name in result and get_content(result[name]) == get_content(assumed[name]) for name in assumed)
