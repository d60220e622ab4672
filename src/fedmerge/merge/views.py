"""Views, which present the stored tensors to a task in another form."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from functools import partial

from fedmerge.formats.dtypes import Array
from fedmerge.merge.graph import Arrays, Rows, Task, TaskContext, TaskGraph, TensorReference, select_rows
from fedmerge.merge.reads import DeferredReads


@dataclass(frozen=True)
class ContextView:
    """A subclass defines ``read_tensor`` from that of ``context``. Task results pass unchanged."""

    context: TaskContext

    def get_result(self, task_key: str) -> Arrays:
        return self.context.get_result(task_key)


@dataclass(frozen=True)
class OverridingContext(ContextView):
    arrays: Mapping[TensorReference, Array]

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        array = self.arrays.get(TensorReference(input_index, key))
        return self.context.read_tensor(input_index, key, rows) if array is None else select_rows(array, rows)


def apply_view(
    graph: TaskGraph,
    tasks: Iterable[Task],
    create_view: Callable[[TaskContext], TaskContext],
    list_sources: Callable[[TensorReference], Iterable[TensorReference]] | None = None,
) -> TaskGraph:
    """Return ``graph`` with ``tasks`` reading through the view that ``create_view`` returns.

    ``list_sources(reference)`` returns the tensors that the view may read to present ``reference``.
    By default, that is only ``reference``.
    """
    wrapped_tasks = {}
    for task in tasks:
        wrapped = add_view(task, create_view)
        wrapped_tasks[task.key] = _translate_reads(wrapped, list_sources) if list_sources else wrapped
    return replace(graph, tasks={**graph.tasks, **wrapped_tasks})


def add_view(task: Task, create_view: Callable[[TaskContext], TaskContext]) -> Task:
    """Return ``task`` reading through a view that needs no further tensors."""
    return task.replace_fields(function=partial(_run_task, task, create_view))


def is_alignment_task(task: Task) -> bool:
    return task.key.startswith("align/")


def _translate_reads(
    task: Task, list_sources: Callable[[TensorReference], Iterable[TensorReference]]
) -> Task:
    def list_reads() -> tuple[TensorReference, ...]:
        return tuple(dict.fromkeys(source for read in task.reads for source in list_sources(read)))

    first_read = next(iter(task.reads), None) if task.condition_key else None
    known_keys = {source.key for source in list_sources(first_read)} if first_read else set()
    return task.replace_fields(reads=DeferredReads(list_reads, known_keys) if known_keys else list_reads())


def _run_task(task: Task, create_view: Callable[[TaskContext], TaskContext], context: TaskContext) -> Arrays:
    return task.function(create_view(context))
