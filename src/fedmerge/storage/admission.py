"""Backpressure: a budget for the bytes that a node buffers, shared fairly between owners."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from fedmerge.errors import UnavailableError

# Charged for a small request too, so that the budget also bounds the number of open streams.
_MIN_CHARGE_BYTES = 256 * 1024


@dataclass(eq=False)
class _Request:
    owner: str
    size: int
    admitted: asyncio.Event = field(default_factory=asyncio.Event)


class MemoryBudget:
    """Admits requests until their sizes add up to ``capacity_bytes``.

    An owner's second and later concurrent requests may use only ``shared_fraction`` of the capacity, and
    the owner that holds least is served first. So owners with many streams, fast or stalled, cannot
    starve an owner with none.
    """

    def __init__(
        self, capacity_bytes: int, timeout_seconds: float | None, shared_fraction: float = 0.5
    ) -> None:
        self.capacity_bytes = capacity_bytes
        self._shared_fraction = shared_fraction
        self._timeout_seconds = timeout_seconds
        self._held_bytes: Counter[str] = Counter()
        self._waiting: list[_Request] = []
        self.used_bytes = 0

    @property
    def has_waiting_request(self) -> bool:
        return bool(self._waiting)

    @asynccontextmanager
    async def reserve_bytes(self, owner: str, size: int) -> AsyncIterator[None]:
        """Hold ``size`` bytes of the budget; raise ``UnavailableError`` after the queue timeout."""
        request = _Request(owner, min(max(size, _MIN_CHARGE_BYTES), self.capacity_bytes))
        self._waiting.append(request)
        self._admit_requests()
        try:
            try:
                async with asyncio.timeout(self._timeout_seconds):
                    await request.admitted.wait()
            except TimeoutError:
                raise UnavailableError(
                    "node_overloaded",
                    f"No buffer for {size} bytes became free within {self._timeout_seconds} s.",
                ) from None
            yield
        finally:
            if request.admitted.is_set():
                self.used_bytes -= request.size
                self._held_bytes -= Counter({owner: request.size})
            else:
                self._waiting.remove(request)
            self._admit_requests()

    def _admit_requests(self) -> None:
        while self._waiting:
            request = min(self._waiting, key=lambda request: self._held_bytes[request.owner])
            limit = self.capacity_bytes * (self._shared_fraction if self._held_bytes[request.owner] else 1)
            # A waiting request can exceed a capacity that has decreased since.
            if self.used_bytes and self.used_bytes + request.size > limit:
                return
            self._waiting.remove(request)
            self.used_bytes += request.size
            self._held_bytes[request.owner] += request.size
            request.admitted.set()
