"""Chooses the number of parallel streams of a transfer. See journal/design/client-transfers.md.

With loss and delay, each stream adds throughput. On a saturated link, more streams only hold more of the
nodes' buffers, and lose more unfinished chunks to an interruption. Only a measurement tells the two apart.
"""

import math

_INITIAL_STREAM_COUNT = 2
_INITIAL_SMALL_PART_STREAM_COUNT = 4  # Small parts follow evidence that loss limits each stream.
_QUICK_PART_SECONDS = 10.0
_QUICK_SMALL_PART_SECONDS = 30.0
_SAFE_SMALL_PART_COUNT = 8  # Together they are smaller than one large chunk.
_MIN_WINDOW_SECONDS = 2.0
_MIN_WINDOW_BYTES_PER_STREAM = 2**20
_MIN_GAIN = 1.25


class StreamCountController:
    """``limit`` is the number of streams that may run. ``now`` is a monotonic time in seconds.

    With ``has_small_parts``, each part is one slice, which is timed until its response.
    """

    def __init__(self, max_stream_count: int, now: float, has_small_parts: bool = False) -> None:
        self._has_small_parts = has_small_parts
        initial_count = _INITIAL_SMALL_PART_STREAM_COUNT if has_small_parts else _INITIAL_STREAM_COUNT
        self.limit = min(initial_count, max_stream_count)
        self._max_limit = self._max_unmeasured_limit = max_stream_count
        self._goodputs: dict[int, float] = {}  # Bytes per second, by stream count.
        self._window_start_time, self._window_bytes, self._stream_seconds = now, 0, 0.0
        self._is_steady = False
        self._interruption_time = -math.inf
        self._is_recovering = False  # No part has completed since the last interruption.

    def record_slice(self, byte_count: int, start_time: float, now: float, active_count: int) -> None:
        """One of ``active_count`` streams has carried a slice. Double the limit while that adds goodput."""
        if active_count > self.limit:  # A lower limit takes effect only as parts complete.
            self._set_limit(self.limit, now)
        if active_count != self.limit or start_time < self._window_start_time:
            return
        self._window_bytes += byte_count
        self._stream_seconds += now - start_time
        seconds = self._stream_seconds / self.limit
        if seconds < _MIN_WINDOW_SECONDS or self._window_bytes < _MIN_WINDOW_BYTES_PER_STREAM * self.limit:
            return
        if not self._is_steady:  # The first slices of a new stream only fill the sockets' buffers.
            self._set_limit(self.limit, now)
            self._is_steady = True
            return
        goodput = self._goodputs[self.limit] = self._window_bytes / seconds
        if self._is_recovering:
            limit = self.limit
        elif goodput >= _MIN_GAIN * self._goodputs.get(self.limit // 2, 0.0):
            limit = 2 * self.limit
        else:
            limit = self.limit // 2
        self._set_limit(limit, now)

    def record_completion(self, start_time: float, now: float) -> None:
        """A quick part shows that more streams risk little, before a measurement could.

        If the buffers on the path absorb whole parts, there is no measurement, and the limit rises too.
        """
        self._is_recovering = False
        if self._has_small_parts:
            should_rise = now - start_time < _QUICK_SMALL_PART_SECONDS
        else:
            should_rise = now - start_time < _QUICK_PART_SECONDS or not self._goodputs
        if should_rise and self.limit < self._max_unmeasured_limit:
            self._set_limit(2 * self.limit, now)

    def record_interruption(self, start_time: float, now: float) -> None:
        """Keep only the streams that were measured to add goodput, and one if no part completed with them."""
        if start_time <= self._interruption_time:  # Streams that fail together count once.
            return
        useful_counts = [
            count
            for count, goodput in self._goodputs.items()
            if goodput >= _MIN_GAIN * self._goodputs.get(count // 2, math.inf)
        ]
        if self._has_small_parts:
            useful_counts.append(min(self.limit, _SAFE_SMALL_PART_COUNT))
        self._set_limit(1 if self._is_recovering else max(useful_counts, default=1), now)
        self._interruption_time, self._is_recovering = now, True
        if not self._has_small_parts or self._max_unmeasured_limit > _SAFE_SMALL_PART_COUNT:
            self._max_unmeasured_limit //= 2

    def _set_limit(self, limit: int, now: float) -> None:
        self.limit, self._is_steady = min(limit, self._max_limit), False
        self._window_start_time, self._window_bytes, self._stream_seconds = now, 0, 0.0
