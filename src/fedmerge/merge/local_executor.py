"""Runs a task graph on the threads of this process."""

import heapq
import queue
from collections import Counter
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from contextlib import ExitStack

from fedmerge.formats.dtypes import Array
from fedmerge.merge.graph import Arrays, Rows, Task, TaskGraph, select_rows
from fedmerge.merge.parallel import TaskPool

TensorReader = Callable[[int, str], Array]
ProgressCallback = Callable[[int, int], None]


def compute_priorities(graph: TaskGraph) -> dict[str, float]:
    """Return, per task, the estimated seconds of the longest path from its start to the end of the graph.

    Running the ready task with the highest value first keeps the critical path busy.
    """
    priorities = dict.fromkeys(graph.tasks, 0.0)
    for key in reversed(list(graph.tasks)):
        task = graph.tasks[key]
        priorities[key] += task.cost_seconds
        for dependency in task.dependencies:
            priorities[dependency] = max(priorities[dependency], priorities[key])
    return priorities


class _LocalContext:
    """Refuses undeclared accesses, which would otherwise fail only on a cluster."""

    def __init__(self, task: Task, read_tensor: TensorReader, results: Mapping[str, Arrays]) -> None:
        self._task_key = task.key
        self._reads = frozenset(task.reads)
        self._read_tensor = read_tensor
        self._results = {key: results[key] for key in task.dependencies}

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        if (input_index, key) not in self._reads:
            raise KeyError(f"Task {self._task_key!r} does not list ({input_index}, {key!r}) in its reads.")
        return select_rows(self._read_tensor(input_index, key), rows)

    def get_result(self, task_key: str) -> Arrays:
        return self._results[task_key]


def run_task_graph(
    graph: TaskGraph,
    read_tensor: TensorReader,
    thread_count: int,
    on_progress: ProgressCallback | None = None,
) -> dict[str, Arrays]:
    """Run every task; return the results of ``graph.result_keys``, by task key.

    Any other result is freed when its last dependent has finished. ``on_progress(done, total)`` counts
    tasks and is called on the calling thread. An exception propagates once the running tasks have ended.
    """
    priorities = compute_priorities(graph)
    retained_keys = set(graph.result_keys)
    dependents: dict[str, list[str]] = {key: [] for key in graph.tasks}
    for task in graph.tasks.values():
        for dependency in task.dependencies:
            dependents[dependency].append(task.key)
    reader_counts = Counter({key: len(keys) for key, keys in dependents.items()})
    pending_counts = {key: len(task.dependencies) for key, task in graph.tasks.items()}
    ready = sorted((-priorities[key], key) for key, count in pending_counts.items() if count == 0)
    results: dict[str, Arrays] = {}
    running: dict[Future[Arrays], Task] = {}
    finished: queue.SimpleQueue[Future[Arrays]] = queue.SimpleQueue()

    with ExitStack() as resources:
        pool = TaskPool(thread_count)
        resources.callback(pool.shutdown, wait=True)
        for done_count in range(1, len(graph.tasks) + 1):
            # Submitting no more than thread_count tasks leaves the choice of the next one to the heap.
            while ready and len(running) < thread_count:
                task = graph.tasks[heapq.heappop(ready)[1]]
                if task.condition_key is None or results[task.condition_key]:
                    future = pool.submit(task.function, _LocalContext(task, read_tensor, results))
                else:
                    future = Future()
                    future.set_result({})
                running[future] = task
                future.add_done_callback(finished.put)
            future = finished.get()
            task = running.pop(future)
            results[task.key] = future.result()
            reader_counts.subtract(task.dependencies)
            for key in (*task.dependencies, task.key):
                if reader_counts[key] == 0 and key not in retained_keys:
                    results.pop(key, None)
            for key in dependents[task.key]:
                pending_counts[key] -= 1
                if pending_counts[key] == 0:
                    heapq.heappush(ready, (-priorities[key], key))
            if on_progress is not None:
                on_progress(done_count, len(graph.tasks))
    return results
