"""Runs the copies of the pending objects in the background, and repeats the failed ones."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Iterable, Sequence
from typing import NamedTuple

from fedmerge.concurrency import cancel_tasks
from fedmerge.storage.records import StoredObject

# Enough for the transfers until the next ``start_copies``.
_MAX_RUNNING_COUNT = 1024
_MAX_RUNNING_BYTES = 2 * 2**30
_MAX_RETRY_DELAY_SECONDS = 10.0
_UNCOPYABLE_AFTER_SECONDS = 120.0


class _Failure(NamedTuple):
    """Each attempt from ``first_time`` to ``last_time`` has failed, the last one with ``error``."""

    first_time: float
    last_time: float
    error: Exception

    @property
    def retry_time(self) -> float:
        return self.last_time + min(self.last_time - self.first_time, _MAX_RETRY_DELAY_SECONDS)


class ObjectCopier:
    def __init__(self, copy_object: Callable[[StoredObject], Coroutine[None, None, None]]) -> None:
        self._copy_object = copy_object
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._failures: dict[str, _Failure] = {}

    async def aclose(self) -> None:
        await cancel_tasks(self._tasks.values())

    def get_error(self) -> Exception | None:
        return next((failure.error for failure in self._failures.values()), None)

    def is_uncopyable(self, object_id: str) -> bool:
        """Whether the object's attempts have failed for ``_UNCOPYABLE_AFTER_SECONDS``. They continue."""
        failure = self._failures.get(object_id)
        return failure is not None and failure.last_time >= failure.first_time + _UNCOPYABLE_AFTER_SECONDS

    def clear_failures(self) -> None:
        self._failures.clear()

    def remove_finished_tasks(self) -> None:
        """Call it before the read of the pending objects, which then includes the result of each."""
        self._tasks = {object_id: task for object_id, task in self._tasks.items() if not task.done()}

    def start_copies(self, pending: Sequence[StoredObject]) -> None:
        """``pending`` has all objects that the archive lacks, in the order in which they should start."""
        pending_ids, now = {item.object_id for item in pending}, time.monotonic()
        self._failures = {key: failure for key, failure in self._failures.items() if key in pending_ids}
        running_bytes = sum(item.size for item in pending if item.object_id in self._tasks)
        for stored_object in pending:
            if len(self._tasks) >= _MAX_RUNNING_COUNT or running_bytes >= _MAX_RUNNING_BYTES:
                return
            failure = self._failures.get(object_id := stored_object.object_id)
            if object_id not in self._tasks and (failure is None or now >= failure.retry_time):
                self._tasks[object_id] = asyncio.create_task(self._copy_and_record(stored_object))
                running_bytes += stored_object.size

    async def wait_for_copies(self, object_ids: Iterable[str]) -> None:
        if tasks := [self._tasks[object_id] for object_id in object_ids if object_id in self._tasks]:
            await asyncio.wait(tasks)

    async def _copy_and_record(self, stored_object: StoredObject) -> None:
        try:
            await self._copy_object(stored_object)
        except Exception as error:
            earlier, now = self._failures.get(stored_object.object_id), time.monotonic()
            self._failures[stored_object.object_id] = _Failure(
                earlier.first_time if earlier else now, now, error
            )
        else:
            self._failures.pop(stored_object.object_id, None)
