"""Views, which present the stored tensors to a task in another form."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from functools import partial

from fedmerge.formats.dtypes import Array
from fedmerge.merge.graph import Arrays, Rows, Task, TaskContext, TaskGraph, TensorReference, select_rows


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
    wrapped_tasks = {
        task.key: replace(
            add_view(task, create_view),
            reads=tuple(dict.fromkeys(source for read in task.reads for source in list_sources(read)))
            if list_sources
            else task.reads,
        )
        for task in tasks
    }
    return replace(graph, tasks={**graph.tasks, **wrapped_tasks})


def add_view(task: Task, create_view: Callable[[TaskContext], TaskContext]) -> Task:
    """Return ``task`` reading through a view that needs no further tensors."""
    return replace(task, function=partial(_run_task, task, create_view))


def is_alignment_task(task: Task) -> bool:
    return task.key.startswith("align/")


def _run_task(task: Task, create_view: Callable[[TaskContext], TaskContext], context: TaskContext) -> Arrays:
    return task.function(create_view(context))
