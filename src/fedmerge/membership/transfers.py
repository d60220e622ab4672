"""Tracks a node's transfers of chunks and results, which can be slow or stall while its heartbeats pass."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from aiohttp import StreamReader

from fedmerge.relay.bodies import BulkPayload

STALL_TIMEOUT_SECONDS = 15
"""Below the timeouts of a chunk's transfer, and above the time that a merge waits for one silent worker."""

_SAMPLE_INTERVAL_SECONDS = 1


@dataclass(eq=False)
class Transfer:
    node_name: str
    request_body: BulkPayload | None = None
    response_body: StreamReader | None = None

    @property
    def byte_count(self) -> int:
        sent_byte_count = self.request_body.sent_byte_count if self.request_body else 0
        return sent_byte_count + (self.response_body.total_bytes if self.response_body else 0)


class TransferTracker:
    def __init__(self) -> None:
        self._transfers: set[Transfer] = set()
        self.broken_names: set[str] = set()  # The peers that ``LinkProber`` reaches with no large packet.
        self._completed_count = 0
        self._ended_byte_counts: Counter[str] = Counter()
        self._slow_until: dict[str, float] = {}

    def mark_slow(self, node_name: str, seconds: float) -> None:
        self._slow_until[node_name] = max(time.monotonic() + seconds, self._slow_until.get(node_name, 0.0))

    def is_slow(self, node_name: str) -> bool:
        """Such a node runs no tasks, and is the last choice for reading or writing a replica."""
        return time.monotonic() < self._slow_until.get(node_name, 0.0)

    def get_slow_seconds(self) -> dict[str, float]:
        """Return the remaining time of each mark, by node."""
        now = time.monotonic()
        return {name: end_time - now for name, end_time in self._slow_until.items() if end_time > now}

    @contextmanager
    def track_transfer(self, node_name: str) -> Iterator[Transfer]:
        self._transfers.add(transfer := Transfer(node_name))
        try:
            yield transfer
            self._completed_count += 1
        finally:
            self._transfers.remove(transfer)
            self._ended_byte_counts[node_name] += transfer.byte_count

    async def measure_rates(self, window_seconds: float) -> tuple[dict[str, float], frozenset[str]]:
        """Return the bytes per second by peer, and the peers of the transfers that outlast the window."""
        start_counts, start_transfers, start_time = self._count_bytes(), {*self._transfers}, time.monotonic()
        await asyncio.sleep(window_seconds)
        seconds = time.monotonic() - start_time
        rates = {name: count / seconds for name, count in (self._count_bytes() - start_counts).items()}
        return rates, frozenset(transfer.node_name for transfer in start_transfers & self._transfers)

    def _count_bytes(self) -> Counter[str]:
        counts = self._ended_byte_counts.copy()
        for transfer in self._transfers:
            counts[transfer.node_name] += transfer.byte_count
        return counts

    async def wait_for_stall(self, get_progress: Callable[[], object]) -> list[str]:
        """Return the peers' names once transfers have been pending for the timeout, and none has advanced.

        A change of ``get_progress()`` restarts the timeout. Bytes before a transfer's first sample do not,
        because they may only have filled a socket's buffer. A pause of this process counts as one sample.
        """
        stalled_seconds, state = 0, (self._completed_count, get_progress())
        while stalled_seconds < STALL_TIMEOUT_SECONDS:
            byte_counts = {transfer: transfer.byte_count for transfer in self._transfers}
            await asyncio.sleep(_SAMPLE_INTERVAL_SECONDS)
            previous_state, state = state, (self._completed_count, get_progress())
            if state != previous_state or any(t.byte_count > count for t, count in byte_counts.items()):
                stalled_seconds = 0
            elif byte_counts:
                stalled_seconds += _SAMPLE_INTERVAL_SECONDS
        return sorted({transfer.node_name for transfer in byte_counts})
