"""The cluster clock, by which deadlines and the weekly limit are measured."""

import time
from collections.abc import Callable, Iterable
from statistics import median_high, median_low

from fedmerge.system import MAX_CLOCK_SKEW_SECONDS

_AGREEMENT_SECONDS = 1.5  # A reported time is up to one renewal and one poll old.
_SLEW_RATE = 0.01


class ClusterClock:
    """Follows the coordinator's time, so that a failover between skewed clocks does not move a deadline.

    Its reference is the median of the nodes' wall clocks, so one wrong clock has no effect. It equals the
    reference if that agrees with it. Otherwise it approaches the reference by 1% of the elapsed time. A
    difference above the supported skew means that the wall clocks were set or the host was suspended, and
    the reference is taken. While ``is_isolated``, the node has no current median, and corrects nothing.

    Until ``is_confirmed``, neither a peer's clock nor a recent renewal of the lease supports the time.
    """

    def __init__(
        self,
        get_wall_time: Callable[[], float] = time.time,
        get_monotonic_time: Callable[[], float] = time.monotonic,
        list_peer_times: Callable[[], Iterable[float]] = tuple,
        is_isolated: Callable[[], bool] = lambda: False,
    ) -> None:
        self._get_wall_time = get_wall_time
        self._get_monotonic_time = get_monotonic_time
        self._list_peer_times = list_peer_times
        self._is_isolated = is_isolated
        self.is_confirmed = False
        self.start_wall_time = get_wall_time()
        self.reset_time()

    def reset_time(self) -> None:
        """Take the earlier median, since a late deadline breaks no promise and an early one does."""
        self.set_time(min(self._list_median_times()))

    def set_time(self, cluster_time: float) -> None:
        self._time, self._monotonic_time = cluster_time, self._get_monotonic_time()

    def get_time(self) -> float:
        elapsed = self._get_monotonic_time() - self._monotonic_time
        self._monotonic_time += elapsed
        self._time += elapsed
        if self._is_isolated():
            return self._time
        difference = min((median - self._time for median in self._list_median_times()), key=abs)
        if _AGREEMENT_SECONDS < abs(difference) <= MAX_CLOCK_SKEW_SECONDS:
            difference = max(-_SLEW_RATE * elapsed, min(_SLEW_RATE * elapsed, difference))
        self._time += difference
        return self._time

    def _list_median_times(self) -> tuple[float, float]:
        """The local clock replaces the peers' that agree with it, because their readings have jitter."""
        local = self._get_wall_time()
        times = [
            local,
            *(local if abs(t - local) <= _AGREEMENT_SECONDS else t for t in self._list_peer_times()),
        ]
        return median_low(times), median_high(times)
