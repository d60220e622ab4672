"""Brings the large final results of a run to its coordinator, while other tasks still run.

Most final tasks only select arrays of a speculative result, once the outlier stage has confirmed it. The
coordinator fetches such a result at once, and repeats the selection itself. Otherwise its link would be idle
until that stage ends, and then have to carry the whole model.
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from fedmerge.merge.graph import Arrays, Task, TaskGraph
from fedmerge.merge.parallel import run_with_default_floats
from fedmerge.node.executor.result_files import CorruptResultError, ResultSpiller, verify_results
from fedmerge.node.executor.speculation import CHECK_PREFIX, SPECULATIVE_PREFIX
from fedmerge.node.executor.worker_run import ResultContext, ResultUnavailableError

# An iteration of the event loop serves every running fetch. Hundreds would delay heartbeats and the lease.
MAX_FETCH_COUNT = 16


class ResultCollector:
    """``fetch_result`` takes a holder and a task key. ``find_inline_result`` is None for other results."""

    def __init__(
        self,
        fetch_result: Callable[[str, str], Awaitable[Arrays]],
        find_inline_result: Callable[[str], Arrays | None],
    ) -> None:
        self.results: dict[str, Arrays] = {}
        self._fetch_from_holder = fetch_result
        self._find_inline_result = find_inline_result
        self._fetch_slots = asyncio.Semaphore(MAX_FETCH_COUNT)
        self._collections: dict[str, asyncio.Task[str | None]] = {}
        self._holders: dict[str, str] = {}  # Of each collection.
        self._prefetches: dict[str, asyncio.Task[Arrays | None]] = {}  # By the key of the speculative task.

    def set_graph(self, graph: TaskGraph, spiller: ResultSpiller) -> None:
        self._spiller = spiller
        self._final_tasks = {key: graph.tasks[key] for key in graph.result_keys}
        # A block of a sharded tensor can pass through several selections.
        self._part_tasks = {key: graph.tasks[key] for keys in graph.part_keys.values() for key in keys}
        selections = (task for task in (self._final_tasks | self._part_tasks).values() if not task.reads)
        self._prefetched_keys = {SPECULATIVE_PREFIX + key for task in selections for key in task.dependencies}

    def list_transfers(self) -> list[asyncio.Task[object]]:
        return [*self._collections.values(), *self._prefetches.values()]

    def add_result(self, key: str, holder: str | None) -> None:
        """Record that task ``key`` finished. ``holder`` is None unless a node has become its holder."""
        if holder is None:
            speculative_key = SPECULATIVE_PREFIX + key.removeprefix(CHECK_PREFIX)
            is_mispredicted = key.startswith(CHECK_PREFIX) and self._find_inline_result(key)
            if is_mispredicted and speculative_key in self._prefetches:
                self._prefetches.pop(speculative_key).cancel()
        elif key in self._prefetched_keys and key not in self._prefetches:
            self._prefetches[key] = asyncio.create_task(self._prefetch_result(key, holder))
        elif key in self._final_tasks:
            if superseded := self._collections.get(key):
                superseded.cancel()
            self._collections[key] = asyncio.create_task(self._collect_result(key, holder))
            self._holders[key] = holder

    def request_result(self, key: str, holder: str) -> None:
        """Collect the final result ``key``, unless that has started with the same ``holder``."""
        if self._holders.get(key) != holder:
            self.add_result(key, holder)

    async def wait_for_result(self, key: str) -> str | None:
        """Return the error's message if the holder of the final result ``key`` failed."""
        return await self._collections[key]

    async def _fetch_result(self, holder: str, key: str) -> Arrays:
        async with self._fetch_slots:
            return await self._spiller.fetch_result(partial(self._fetch_from_holder, holder, key))

    async def _prefetch_result(self, key: str, holder: str) -> Arrays | None:
        try:
            return await self._fetch_result(holder, key) or None
        except ResultUnavailableError:
            return None

    async def _collect_result(self, key: str, holder: str) -> str | None:
        try:
            if key not in self.results:
                selected = await self._repeat_selection(self._final_tasks[key])
                self.results[key] = selected or await self._fetch_result(holder, key)
        except ResultUnavailableError as error:
            return error.message
        return None

    async def _repeat_selection(self, task: Task) -> Arrays | None:
        """Return the result of ``task`` if it has no reads and this node has all of its dependencies."""
        if task.reads or not task.dependencies:
            return None
        dependencies: dict[str, Arrays] = {}
        for key in task.dependencies:
            result, prefetch = self._find_inline_result(key), self._prefetches.get(SPECULATIVE_PREFIX + key)
            if prefetch is not None and self._find_inline_result(CHECK_PREFIX + key) == {}:
                result = await asyncio.shield(prefetch)
            elif result is None and key in self._part_tasks:
                result = await self._repeat_selection(self._part_tasks[key])
            if result is None:
                return None
            dependencies[key] = result
        context = ResultContext(dependencies.__getitem__)
        selected = await asyncio.to_thread(run_with_default_floats, task.function, context)
        try:
            await verify_results(*dependencies.values())
        except CorruptResultError:
            return None
        return await self._spiller.spill_result(selected)
