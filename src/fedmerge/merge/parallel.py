"""The threads that run tasks, and the means for a task to borrow the idle ones.

The merge of a large layer is one task, and a node has fewer layers than cores. Borrowing only decides which
thread evaluates an item, so it never changes a result. See journal/design/cluster-executor.md.
"""

import threading
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

import numpy as np

from fedmerge.merge.kernels.floats import reset_float_environment

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

MIN_PARALLEL_ELEMENT_COUNT = 1 << 17
"""A pass over fewer elements takes less time than handing it to another thread."""

ROW_BLOCK_ALIGNMENT = 256
"""The GEMM's depth block, so that a product summed over row blocks has the bits of the whole product."""

_ROW_BLOCK_ELEMENT_COUNT = 1 << 19
_MAX_BATCH_ELEMENT_COUNT = 5 << 20
_MIN_BATCH_SIZE = 4

_thread_state = threading.local()


class TaskPool:
    """Runs tasks for ``core_count`` cores. ``extra_task_count`` more may run, for tasks that wait for I/O.

    If other processes use the same cores, ``get_core_fraction`` returns the part of them for this one.
    """

    def __init__(
        self, core_count: int, extra_task_count: int = 0, get_core_fraction: Callable[[], float] | None = None
    ) -> None:
        self._core_count = core_count
        self._task_threads = ThreadPoolExecutor(core_count + extra_task_count, "merge")
        self._helper_threads = ThreadPoolExecutor(core_count, "merge-helper")
        self._running_threads: set[int] = set()
        self._get_core_fraction = get_core_fraction or (lambda: 1 / len(self._running_threads))

    def submit(self, function: Callable[..., _Result], *arguments: Any) -> Future[_Result]:
        return self._task_threads.submit(self.run_task, function, *arguments)

    def shutdown(self, wait: bool) -> None:
        self._task_threads.shutdown(wait, cancel_futures=True)
        self._helper_threads.shutdown(wait)

    def run_task(self, function: Callable[..., _Result], *arguments: Any) -> _Result:
        """Run a task on the calling thread."""
        _thread_state.pool = self
        self._running_threads.add(threading.get_ident())
        try:
            return run_with_default_floats(function, *arguments)
        finally:
            _thread_state.pool = None
            self._running_threads.remove(threading.get_ident())

    def _get_core_share(self) -> int:
        return max(1, round(self._core_count * self._get_core_fraction()))

    def _map_items(self, function: Callable[[_Item], _Result], items: Sequence[_Item]) -> list[_Result]:
        pending = deque(enumerate(items))
        results: dict[int, _Result] = {}

        def evaluate_next_item() -> bool:
            try:
                index, item = pending.popleft()
            except IndexError:
                return False
            results[index] = function(item)
            return True

        def help_task(helper_index: int) -> None:
            while helper_index < self._get_core_share() and evaluate_next_item():
                pass

        helpers = [
            self._helper_threads.submit(run_with_default_floats, help_task, helper_index)
            for helper_index in range(1, min(self._get_core_share(), len(items)))
        ]
        _thread_state.pool = None  # An item does not borrow again.
        try:
            while evaluate_next_item():
                pass
        finally:
            _thread_state.pool = self
            pending.clear()
            for helper in helpers:
                if not helper.cancel():
                    helper.result()
        return [results[index] for index in range(len(items))]


def get_core_share() -> int:
    """Return the number of cores that the calling task may use now."""
    pool: TaskPool | None = getattr(_thread_state, "pool", None)
    return pool._get_core_share() if pool else 1


def map_in_parallel(
    function: Callable[[_Item], _Result], items: Sequence[_Item], element_count: int
) -> list[_Result]:
    """Return ``[function(item) for item in items]``. One call handles about ``element_count`` elements."""
    if element_count < MIN_PARALLEL_ELEMENT_COUNT or len(items) < 2 or get_core_share() == 1:
        return [function(item) for item in items]
    pool: TaskPool = _thread_state.pool
    return pool._map_items(function, items)


def iterate_in_parallel(
    function: Callable[[_Item], _Result], items: Sequence[_Item], element_count: int
) -> Iterator[_Result]:
    """Like ``map_in_parallel``, with only a batch of results in memory at a time.

    Items of which few fit a batch are evaluated in turn, so that each of them can borrow the cores.
    """
    max_size = _MAX_BATCH_ELEMENT_COUNT // max(element_count, 1)
    batch_size = min(get_core_share(), max_size) if max_size >= _MIN_BATCH_SIZE else 1
    for start in range(0, len(items), batch_size):
        yield from map_in_parallel(function, items[start : start + batch_size], element_count)


def map_equal_parts(function: Callable[[slice], None], item_count: int, max_part_count: int) -> None:
    """Call ``function`` on one range of the items per usable core. Its effect must not depend on them."""
    if max_part_count < 2:
        function(slice(0, item_count))
        return
    part_size = max(1, -(-item_count // min(get_core_share(), max_part_count)))
    parts = [slice(start, min(start + part_size, item_count)) for start in range(0, item_count, part_size)]
    map_in_parallel(function, parts, MIN_PARALLEL_ELEMENT_COUNT)


def list_row_blocks(row_count: int, column_count: int, size_multiple: int = 1) -> list[slice]:
    """Partition a matrix's rows into blocks of about ``size_multiple`` times 2 MiB, by its shape alone."""
    element_count = size_multiple * _ROW_BLOCK_ELEMENT_COUNT
    step = ROW_BLOCK_ALIGNMENT * max(1, element_count // (ROW_BLOCK_ALIGNMENT * max(column_count, 1)))
    return [slice(start, min(start + step, row_count)) for start in range(0, row_count, step)]


def list_streaming_blocks(row_count: int, column_count: int) -> list[slice]:
    """Return the blocks in which one thread passes over one input's matrix.

    Threads that often release the GIL wait for each other, so a matrix that fits a chunk is one block. In a
    larger one, blocks are smaller, because one that crosses the end of a chunk is copied.
    """
    blocks = list_row_blocks(row_count, column_count, size_multiple=8)
    return blocks if len(blocks) < 2 else list_row_blocks(row_count, column_count, size_multiple=3)


def map_row_blocks(function: Callable[[slice], _Result], shape: Sequence[int]) -> list[_Result]:
    """Return ``function(rows)`` for each row block of a matrix of ``shape``, evaluated in parallel."""
    return map_in_parallel(function, list_row_blocks(*shape), _ROW_BLOCK_ELEMENT_COUNT)


def run_with_default_floats(function: Callable[..., _Result], *arguments: Any) -> _Result:
    reset_float_environment()
    # An overflow surfaces as a non-finite objective, for which the guard names the layer.
    with np.errstate(all="ignore"):
        return function(*arguments)
