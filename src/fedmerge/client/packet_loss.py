"""Detects that packet loss limits each connection of a transfer. See journal/design/chunk-parts.md.

Only then do small parts on many connections gain time. On any other link their requests and handshakes
load the nodes. A low rate alone is no evidence, because a busy node causes it too.
"""

import math
import socket
import threading
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import NamedTuple

from fedmerge.client.tcp_state import TcpState, read_tcp_state

SAMPLE_INTERVAL_SECONDS = 1.0
_WINDOW_SAMPLE_COUNT = 10
_MIN_SAMPLE_COUNT = 2  # The first includes the handshakes.
_MIN_LOST_SEGMENT_COUNT = 3
_MAX_LIMITED_BYTES_PER_SECOND = 2 * 2**20  # Of one connection.

_current_monitor: ContextVar["LossMonitor | None"] = ContextVar("loss_monitor", default=None)


class LossLimitedError(Exception):
    """Ends a transfer of whole chunks. The SDK catches it, and continues in small parts."""


class _Sample(NamedTuple):
    byte_count: int
    lost_segment_count: int
    stream_seconds: float


def register_connection(connection: socket.socket) -> None:
    """Add ``connection`` to the monitor whose ``observe_connections`` block this thread is in, if any."""
    if monitor := _current_monitor.get():
        monitor.add_connection(connection)


class LossMonitor:
    """Sums the kernel's counters of one transfer's connections. One thread calls ``record_sample``."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._states: dict[socket.socket, TcpState] = {}  # As of the last sample.
        self._samples: deque[_Sample] = deque(maxlen=_WINDOW_SAMPLE_COUNT)

    @contextmanager
    def observe_connections(self) -> Iterator[None]:
        token = _current_monitor.set(self)
        try:
            yield
        finally:
            _current_monitor.reset(token)

    def add_connection(self, connection: socket.socket) -> None:
        if connection not in self._states and (state := read_tcp_state(connection)):
            with self._lock:
                self._states[connection] = state

    def record_sample(self, stream_count: int) -> None:
        """Record the last ``SAMPLE_INTERVAL_SECONDS``, in which ``stream_count`` streams ran."""
        with self._lock:
            earlier = self._states
            self._states = {item: state for item in earlier if (state := read_tcp_state(item))}
            pairs = [(earlier[item], state) for item, state in self._states.items()]
        self._samples.append(
            _Sample(
                sum(new.byte_count - old.byte_count for old, new in pairs),
                sum(new.lost_segment_count - old.lost_segment_count for old, new in pairs),
                stream_count * SAMPLE_INTERVAL_SECONDS,
            )
        )

    def is_loss_limited(self) -> bool:
        """Whether the recent rate of a stream is low, and the loss rate p explains that.

        Loss-based congestion control carries sqrt(3 / (2 p)) segments per round trip (Mathis et al., 1997).
        """
        with self._lock:
            states = list(self._states.values())
        if len(self._samples) < _MIN_SAMPLE_COUNT or not states:
            return False
        total = _Sample(*map(sum, zip(*self._samples, strict=True)))
        if total.lost_segment_count < _MIN_LOST_SEGMENT_COUNT:
            return False
        segment_bytes = min(state.segment_bytes for state in states)
        segment_count = total.byte_count / segment_bytes
        window_bytes = segment_bytes * math.sqrt(1.5 * max(segment_count / total.lost_segment_count, 1))
        round_trip_seconds = max(state.min_round_trip_seconds for state in states)
        return (
            window_bytes < _MAX_LIMITED_BYTES_PER_SECOND * round_trip_seconds
            and total.byte_count < _MAX_LIMITED_BYTES_PER_SECOND * total.stream_seconds
        )
