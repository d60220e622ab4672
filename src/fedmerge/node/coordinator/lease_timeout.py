"""Scales the lease's timeouts to the holder's measured load. See journal/design/lease-timeout.md."""

import math
import time
from collections.abc import Callable
from pathlib import Path

from fedmerge.membership.view import Membership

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


def is_zone_unreachable(membership: Membership, holder_name: str) -> bool:
    """Return whether the holder is silent together with all other hosts of its zone, and no other node is.

    Its load does not explain that, so it does not extend the timeout.
    """
    holder = membership.get_node(holder_name)
    if holder is None or holder.zone is None:
        return False
    nodes = [node for node in membership.list_nodes() if node.is_member]
    is_isolated = all(membership.is_live(node.name) == (node.zone != holder.zone) for node in nodes)
    return is_isolated and len({node.host for node in nodes if node.zone == holder.zone}) > 1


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
