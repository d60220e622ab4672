"""Scales the lease's timeouts to the holder's measured load. See journal/design/lease-timeout.md."""

import math
import time
from collections.abc import Callable
from pathlib import Path

_MAX_FACTOR = 16
_WINDOW_SECONDS = 120.0
_THREAD_STATISTICS_PATH = Path("/proc/thread-self/schedstat")


def read_runnable_seconds() -> float:
    """Return the process's CPU time plus, on Linux, the time for which this thread has waited for a core."""
    try:
        wait_nanoseconds = int(_THREAD_STATISTICS_PATH.read_text().split()[1])
    except OSError:
        wait_nanoseconds = 0
    return time.process_time() + wait_nanoseconds / 1e9


class LoadMeter:
    """Measures for how long work delays the polls of the lease.

    Only the time in which this process ran or waited for a core counts. So a pause, a partition or an outage
    of the store extends no later timeout.
    """

    def __init__(
        self,
        get_time: Callable[[], float] = time.monotonic,
        get_runnable_seconds: Callable[[], float] = read_runnable_seconds,
    ) -> None:
        self._get_time = get_time
        self._get_runnable_seconds = get_runnable_seconds
        self._last_sample = (get_time(), get_runnable_seconds())
        self._expiry_times: dict[int, float] = {}  # By factor.

    def record_poll(self) -> None:
        previous_time, previous_seconds = self._last_sample
        now, runnable_seconds = self._last_sample = (self._get_time(), self._get_runnable_seconds())
        busy_seconds = min(now - previous_time, runnable_seconds - previous_seconds)
        self._expiry_times[min(math.ceil(busy_seconds), _MAX_FACTOR)] = now + _WINDOW_SECONDS

    def compute_timeout_factor(self) -> int:
        """Return the longest recent delay in whole seconds. The shortest timeout is 1.5 s per unit."""
        now = self._get_time()
        return max([1, *(factor for factor, expiry_time in self._expiry_times.items() if expiry_time > now)])
