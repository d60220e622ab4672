"""Lets one thread at a time read a file, so that a file whose reads never return blocks only one thread."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager


class ReadLocks:
    def __init__(self, stall_seconds: float) -> None:
        self._stall_seconds = stall_seconds
        self._condition = threading.Condition()
        self._holders: dict[str, tuple[int, float]] = {}  # The thread id and its deadline, by file name.

    @contextmanager
    def lock_file(self, name: str) -> Iterator[Callable[[], bool] | None]:
        """Yield None if the lock's holder has stalled, else a function that tells if it was broken."""
        holder = self._acquire_lock(name)
        if holder is None:
            yield None
            return
        try:
            yield lambda: self._holders.get(name) != holder
        finally:
            with self._condition:
                if self._holders.get(name) == holder:
                    self.break_lock(name)

    def break_lock(self, name: str) -> None:
        """Call this when another file has replaced the one that the holder reads."""
        with self._condition:
            self._holders.pop(name, None)
            self._condition.notify_all()

    def list_stalled_names(self) -> set[str]:
        with self._condition:
            return {name for name, (_, deadline) in self._holders.items() if deadline <= time.monotonic()}

    def _acquire_lock(self, name: str) -> tuple[int, float] | None:
        with self._condition:
            while name in self._holders:
                if (timeout_seconds := self._holders[name][1] - time.monotonic()) <= 0:
                    return None
                self._condition.wait(timeout_seconds)
            self._holders[name] = (threading.get_ident(), time.monotonic() + self._stall_seconds)
            return self._holders[name]
