"""An in-memory cache with a limit in bytes, for chunks and upload plans."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, Generic, TypeVar

from fedmerge.concurrency import cancel_tasks

_Key = TypeVar("_Key")
_Value = TypeVar("_Value")


class SizeBoundedCache(Generic[_Key, _Value]):
    """Evicts the least recently used value. Concurrent requests for one key share one load."""

    def __init__(
        self, capacity_bytes: int, lifetime_seconds: float, get_size: Callable[[_Value], int]
    ) -> None:
        self._get_size = get_size
        self._capacity_bytes = capacity_bytes
        self._lifetime_seconds = lifetime_seconds
        self._entries: OrderedDict[_Key, tuple[_Value, asyncio.TimerHandle]] = OrderedDict()
        self._loads: dict[_Key, asyncio.Task[tuple[_Value, bool]]] = {}
        self.used_bytes = 0

    def __contains__(self, key: _Key) -> bool:
        return key in self._entries

    async def get_or_load(
        self, key: _Key, load: Callable[[], Coroutine[Any, Any, tuple[_Value, bool]]]
    ) -> _Value:
        """``load`` returns the value and whether to keep it."""
        if key in self._entries:
            self._entries.move_to_end(key)
            return self._entries[key][0]
        if key not in self._loads:
            self._loads[key] = asyncio.create_task(load())
            self._loads[key].add_done_callback(partial(self._finish_load, key))
        # A cancelled caller must not cancel the load for the other callers.
        value, _ = await asyncio.shield(self._loads[key])
        return value

    async def close(self) -> None:
        await cancel_tasks(self._loads.values())
        self.evict_entries(lambda _: True)

    def evict_entries(self, is_selected: Callable[[_Key], bool]) -> None:
        for key in list(filter(is_selected, self._entries)):
            self._evict_entry(key)

    def _finish_load(self, key: _Key, task: asyncio.Task[tuple[_Value, bool]]) -> None:
        del self._loads[key]
        if task.cancelled() or task.exception() is not None:
            return
        value, is_cacheable = task.result()
        if not is_cacheable:
            return
        expiry = asyncio.get_running_loop().call_later(self._lifetime_seconds, self._evict_entry, key)
        self._entries[key] = (value, expiry)
        self.used_bytes += self._get_size(value)
        while self.used_bytes > self._capacity_bytes:
            self._evict_entry(next(iter(self._entries)))

    def _evict_entry(self, key: _Key) -> None:
        value, expiry = self._entries.pop(key)
        expiry.cancel()
        self.used_bytes -= self._get_size(value)
