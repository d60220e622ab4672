"""Helpers for asyncio tasks. None leaves a task running after its caller has returned."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable
from concurrent.futures import Executor, ThreadPoolExecutor
from typing import Any, Self, TypeVar
from weakref import WeakValueDictionary

from fedmerge.errors import UnavailableError

logger = logging.getLogger(__name__)

_Item = TypeVar("_Item")

# Threads that hash or validate smaller buffers spend most of their time passing the GIL to each other.
_MIN_THREADED_BYTES = 256 * 1024
_FAILURE_RETRY_SECONDS = 1.0

_pacing_locks: WeakValueDictionary[asyncio.AbstractEventLoop, asyncio.Lock] = WeakValueDictionary()


async def run_computation(
    function: Callable[[], _Item], byte_count: int, pool: Executor | None = None
) -> _Item:
    """Run a function that processes ``byte_count`` bytes on ``pool``, or for few bytes on the event loop."""
    if byte_count < _MIN_THREADED_BYTES:
        return function()
    return await asyncio.get_running_loop().run_in_executor(pool, function)


async def run_paced_computation(function: Callable[[], _Item]) -> _Item:
    """Run a function that holds the GIL for milliseconds, at most one per iteration of the event loop.

    Hundreds of them in one iteration would delay heartbeats, health probes and the lease by seconds.
    """
    async with _pacing_locks.setdefault(asyncio.get_running_loop(), asyncio.Lock()):
        await asyncio.sleep(0)
        return function()


class BoundedThreadPool:
    """A thread pool for calls that may never return, such as those on a stalled disk.

    Callers queue on the event loop, because an executor's queue keeps the arguments of cancelled calls.
    """

    def __init__(self, thread_count: int, name: str) -> None:
        self._executor = ThreadPoolExecutor(thread_count, name)
        self._idle_threads = asyncio.Semaphore(thread_count)
        self.completed_call_count = 0

    async def run_function(self, function: Callable[[], _Item]) -> _Item:
        await self._idle_threads.acquire()
        future = asyncio.wrap_future(self._executor.submit(function))
        future.add_done_callback(self._finish_call)
        return await asyncio.shield(future)

    def _finish_call(self, future: asyncio.Future[Any]) -> None:
        self._idle_threads.release()
        self.completed_call_count += 1
        if not future.cancelled():
            future.exception()  # Marks it as retrieved.

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)


async def cancel_tasks(tasks: Iterable[asyncio.Future[Any]]) -> None:
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def run_for_each(
    function: Callable[[_Item], Awaitable[object]], items: Iterable[_Item], concurrency: int
) -> None:
    """Call ``function`` on each item. The first exception cancels the other calls and is raised as it is."""
    iterator = iter(items)

    async def process_items() -> None:
        for item in iterator:
            await function(item)

    workers = [asyncio.create_task(process_items()) for _ in range(concurrency)]
    try:
        await asyncio.gather(*workers)
    finally:
        await cancel_tasks(workers)


async def repeat_step(
    step: Callable[[], Awaitable[None]],
    interval_seconds: float,
    sleep: Callable[[float], Awaitable[None]] = asyncio.sleep,
) -> None:
    """Run ``step`` until cancelled. Each step reads the state again, so a failed one needs no recovery."""
    while True:
        try:
            await step()
        except UnavailableError as error:
            logger.debug("Step %s will be repeated: %s", step.__qualname__, error)
        except Exception:
            logger.exception("Step %s failed", step.__qualname__)
            await asyncio.sleep(_FAILURE_RETRY_SECONDS)
        await sleep(interval_seconds)


class TaskSet:
    """Keeps one running task for each required key. Leaving the context cancels all tasks."""

    def __init__(self) -> None:
        self._tasks: dict[str, asyncio.Task[None]] = {}

    def reconcile_tasks(
        self, keys: Collection[str], run: Callable[[str], Coroutine[None, None, None]]
    ) -> None:
        for key, task in list(self._tasks.items()):
            if task.done():
                del self._tasks[key]
                if not task.cancelled() and task.exception():
                    logger.error("Task %s failed", key, exc_info=task.exception())
            elif key not in keys and not task.cancelling():
                task.cancel()
        for key in keys:
            if key not in self._tasks:
                self._tasks[key] = asyncio.create_task(run(key))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await cancel_tasks(self._tasks.values())
