"""The processes in which a node's tasks run, so that they share no GIL with its event loop or each other.

    node  ->  fork server (loads the kernels)  ->  job process (builds a graph)  ->  task processes

Each is forked from the one before, and so shares its memory. Each exits when its connection to the node
closes. See journal/design/task-processes.md.
"""

import gc
import mmap
import os
import select
import signal
import socket
import sys
import threading
import traceback
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import accumulate
from typing import Any

from fedmerge.errors import FedmergeError
from fedmerge.merge import compilation
from fedmerge.merge.algorithms import build_task_graph
from fedmerge.merge.graph import Arrays, Task, TaskGraph
from fedmerge.merge.parallel import TaskPool
from fedmerge.node.executor.job import ChunkReference, InputCatalog, JobDocument
from fedmerge.node.executor.process_connection import (
    ChunkRequest,
    FileContent,
    ResultRequest,
    TaskOutcome,
    receive_object,
    send_object,
)
from fedmerge.node.executor.speculation import add_speculative_tasks
from fedmerge.node.executor.task_context import OpenChunk, VerifyingContext

_MAX_CACHED_BYTES = 2**28
_MIN_COST_SECONDS = 0.1


class _CoreShares:
    """Divides a node's cores among its task processes by their tasks' costs, so that those end together.

    Create it before the processes are forked. Each of them sets its own ``index``.
    """

    def __init__(self, process_count: int) -> None:
        self.index = 0
        self._costs = memoryview(mmap.mmap(-1, 8 * process_count)).cast("d")

    @contextmanager
    def set_cost(self, seconds: float) -> Iterator[None]:
        previous_seconds, self._costs[self.index] = self._costs[self.index], seconds
        try:
            yield
        finally:
            self._costs[self.index] = previous_seconds

    def get_fraction(self) -> float:
        costs = self._costs.tolist()
        return costs[self.index] / (sum(costs) or 1)


class _NodeClient:
    """Requests chunks and results for all threads of a task. Chunks in memory stay cached for later tasks."""

    def __init__(self, connection: socket.socket, shares: _CoreShares) -> None:
        self._connection, self._shares = connection, shares
        self._lock = threading.Lock()
        self._copies: OrderedDict[ChunkReference, OpenChunk] = OrderedDict()
        self._copied_bytes = 0
        self._maps: dict[ChunkReference, OpenChunk] = {}
        self._results: dict[str, Arrays] = {}

    def get_result(self, key: str) -> Arrays:
        with self._lock:
            if not self._results.get(key):
                self._results[key] = self._send_request(ResultRequest(key))[0]
            return self._results[key]

    def retain_results(self, task: Task) -> None:
        """Drop all results, except for a bounded size of those that ``task`` shares with other tasks."""
        keys = [key for key in task.dependencies if key in self._results] if task.shares_dependencies else []
        totals = accumulate(sum(array.nbytes for array in self._results[key].values()) for key in keys)
        pairs = zip(keys, totals, strict=True)
        self._results = {key: self._results[key] for key, total in pairs if total <= _MAX_CACHED_BYTES}

    def open_chunk(self, chunk: ChunkReference) -> OpenChunk:
        with self._lock:
            if chunk not in self._copies and chunk not in self._maps:
                self._receive_chunks(chunk)
            return self._maps.get(chunk) or self._copies[chunk]

    def close_maps(self) -> None:
        """Call this after each task: the next one may need a verified file in place of a corrupt one."""
        self._maps.clear()

    def _receive_chunks(self, first_chunk: ChunkReference) -> None:
        while self._copied_bytes > _MAX_CACHED_BYTES:
            self._copied_bytes -= len(self._copies.popitem(last=False)[1].payload)
        contents, descriptors = self._send_request(ChunkRequest(first_chunk))
        for chunk, content in contents.items():
            if isinstance(content, FileContent):
                with open(descriptors.pop(0), "rb") as file:
                    payload = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
                opened = OpenChunk(payload, content.checksums)
            else:
                opened = OpenChunk(content.data)
            if isinstance(content, FileContent) and not content.is_in_memory:
                self._maps[chunk] = opened
            elif chunk not in self._copies:
                self._copies[chunk] = opened
                self._copied_bytes += len(opened.payload)

    def _send_request(self, request: ChunkRequest | ResultRequest) -> tuple[Any, list[int]]:
        send_object(self._connection, request)
        with self._shares.set_cost(_MIN_COST_SECONDS):  # The node may have to fetch the reply.
            return receive_object(self._connection)


def _serve_forks(
    connection: socket.socket, run_child: Callable[[socket.socket, Any], None], must_acknowledge: bool = False
) -> None:
    """For each message, fork a child that gets the attached connection and the message's value.

    With ``must_acknowledge``, send one byte at the start and one after each fork.
    """
    gc.freeze()  # A collection in a child would copy the pages of every inherited object.
    while True:
        if must_acknowledge:
            connection.sendall(b"\0")
        argument, [descriptor] = receive_object(connection)
        with socket.socket(fileno=descriptor) as child_connection:
            if os.fork() == 0:
                try:
                    connection.close()
                    with suppress(ConnectionError):
                        run_child(child_connection, argument)
                except Exception:
                    traceback.print_exc()
                finally:
                    os._exit(0)


def _serve_job(connection: socket.socket, core_count: int) -> None:
    gc.disable()  # Building a graph creates many objects, and no garbage.
    catalog = InputCatalog(JobDocument.decode_stored(receive_object(connection)[0]))
    graph = add_speculative_tasks(build_task_graph(catalog.plan))
    _serve_forks(connection, partial(_serve_tasks, catalog, graph, core_count, _CoreShares(core_count + 1)))


def _serve_tasks(
    catalog: InputCatalog,
    graph: TaskGraph,
    core_count: int,
    shares: _CoreShares,
    connection: socket.socket,
    process_index: int,
) -> None:
    gc.enable()
    threading.Thread(target=_exit_on_disconnection, args=(connection,), daemon=True).start()
    shares.index = process_index
    pool, node = TaskPool(core_count, get_core_fraction=shares.get_fraction), _NodeClient(connection, shares)
    send_object(connection, None)
    while True:
        task = graph.tasks[receive_object(connection)[0]]
        node.retain_results(task)
        with shares.set_cost(max(task.cost_seconds, _MIN_COST_SECONDS)):
            striped = catalog.stripes.layout.select_striped_inputs(task.reads)
            outcome = _run_task(
                pool, task, VerifyingContext(catalog, node.open_chunk, node.get_result, striped)
            )
        send_object(connection, outcome)
        node.close_maps()
        node.retain_results(task)
        del outcome


def _run_task(pool: TaskPool, task: Task, context: VerifyingContext) -> TaskOutcome:
    try:
        result = pool.run_task(task.function, context)
        return TaskOutcome(
            {name: array if array.flags.writeable else array.copy() for name, array in result.items()}
        )
    except FedmergeError as error:
        return TaskOutcome(FedmergeError(error.code, error.message))
    except MemoryError:
        return TaskOutcome(MemoryError())
    except Exception:
        return TaskOutcome(RuntimeError(traceback.format_exc()))


def _exit_on_disconnection(connection: socket.socket) -> None:
    poller = select.poll()
    poller.register(connection, select.POLLHUP)
    poller.poll()
    os._exit(0)


def run_fork_server() -> None:
    """The standard input is the connection to the node."""
    # The node handles the signals to its process group, and the kernel reaps the children.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGCHLD):
        signal.signal(signal_number, signal.SIG_IGN)
    compilation.compile_kernels()
    with suppress(ConnectionError), socket.socket(fileno=sys.stdin.fileno()) as connection:
        _serve_forks(connection, _serve_job, must_acknowledge=True)


if __name__ == "__main__":
    run_fork_server()
