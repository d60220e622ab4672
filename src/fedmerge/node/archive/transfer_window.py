"""Bounds the concurrent work by its size, so that small objects overlap their round trips."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import TypeVar

from fedmerge.concurrency import cancel_tasks

_Item = TypeVar("_Item")

# Each concurrent call can need a connection. A burst of TLS handshakes would cost the coordinator its lease.
_INITIAL_CALL_COUNT = 4
_MAX_CALL_COUNT = 64
_GROWTH_DELAY_SECONDS = 0.02
_TARGET_SECONDS = 3.0


class TransferWindow:
    """Starts calls in the order of their items, while their sizes add up to less than ``capacity``.

    The capacity follows the throughput, up to ``max_capacity``, so that a call lasts about
    ``_TARGET_SECONDS``. On a slow link, more calls would only time out.
    """

    def __init__(self, min_capacity: int, max_capacity: int | None = None) -> None:
        self.capacity: float = min_capacity
        self._min_capacity = min_capacity
        self._max_capacity = max_capacity or min_capacity
        self._used_capacity = self._call_count = 0
        self._allowed_call_count = _INITIAL_CALL_COUNT
        self._admission_lock = asyncio.Lock()
        self._call_finished = asyncio.Event()

    async def run_for_each(
        self,
        function: Callable[[_Item], Awaitable[object]],
        items: Iterable[_Item],
        get_size: Callable[[_Item], int],
    ) -> None:
        """Like ``concurrency.run_for_each``. All items of an earlier caller start before these."""
        calls: set[asyncio.Future[object]] = set()
        failed_calls: list[asyncio.Future[object]] = []

        def finish_call(size: int, start_time: float, call: asyncio.Future[object]) -> None:
            calls.remove(call)
            if call.cancelled() or call.exception():
                failed_calls.append(call)
            if time.monotonic() > start_time + _TARGET_SECONDS:
                self.capacity = max(self.capacity - size / 2, self._min_capacity)
            elif not failed_calls and self._used_capacity >= self.capacity:
                self.capacity = min(self.capacity + size / 2, self._max_capacity)
            self._used_capacity -= size
            self._call_count -= 1
            if not self._call_count and not self._admission_lock.locked():  # Idle connections close.
                self._allowed_call_count = _INITIAL_CALL_COUNT
            self._call_finished.set()

        try:
            async with self._admission_lock:
                for item in items:
                    while self._is_full() and not failed_calls:
                        self._call_finished.clear()
                        await self._call_finished.wait()
                    if self._call_count >= self._allowed_call_count and not failed_calls:
                        await asyncio.sleep(_GROWTH_DELAY_SECONDS)
                        self._allowed_call_count += 1
                    if failed_calls:
                        break
                    self._used_capacity += (size := get_size(item))
                    self._call_count += 1
                    calls.add(call := asyncio.ensure_future(function(item)))
                    call.add_done_callback(partial(finish_call, size, time.monotonic()))
            if calls and not failed_calls:
                await asyncio.wait(calls, return_when=asyncio.FIRST_EXCEPTION)
            if failed_calls:
                failed_calls[0].result()
        finally:
            await cancel_tasks(calls)

    def _is_full(self) -> bool:
        return self._used_capacity >= self.capacity or self._call_count >= _MAX_CALL_COUNT
