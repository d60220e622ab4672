"""Parallel transfer of the parts of a file, with a stream count that adapts to the link."""

import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import contextmanager
from contextvars import ContextVar
from itertools import zip_longest
from typing import Protocol, TypeVar

from fedmerge.client.connection import POLL_SECONDS, ConnectionFailedError
from fedmerge.client.packet_loss import SAMPLE_INTERVAL_SECONDS, LossLimitedError, LossMonitor
from fedmerge.client.stream_count import StreamCountController
from fedmerge.client.transport import RetryTimeoutError, RetryTimer, Transport
from fedmerge.errors import UnavailableError

ProgressCallback = Callable[[int, int], None]
"""Receives the completed and the total amount. Transfer threads call it one at a time."""

PartAttempt = Callable[[Callable[[int], None]], None]
"""Makes one attempt to transfer a part, and reports how many of its bytes are done so far."""

SLICE_BYTES = 2**20
_TRANSFER_TIMEOUT_FACTOR = 10
_MISSING_CHUNK_TIMEOUT_SECONDS = 5.0
# With 1% loss, TCP carries 12 segments per round trip, so above this 8 streams stay below 56 Mbit/s.
_MIN_SPLIT_ROUND_TRIP_SECONDS = 0.02
_MAX_SMALL_PART_STREAM_COUNT = 32
_LOSS_EXPIRY_SECONDS = 600.0
_MIN_INTERRUPTED_PART_SECONDS = 3.0  # Above the connect timeout. An earlier failure has lost little.

_is_optional = ContextVar("is_optional", default=False)


class _Placed(Protocol):
    @property
    def urls(self) -> tuple[str, ...]: ...


Placed = TypeVar("Placed", bound=_Placed)


class _OptionalFileTimer(RetryTimer):
    """Also expires soon after nodes answer that they lack a chunk, because the caller can do without it."""

    _missing_chunk_time: float | None = None

    def record_progress(self) -> None:
        super().record_progress()
        self._missing_chunk_time = None

    def record_failure(self, error: UnavailableError) -> None:
        super().record_failure(error)
        if error.code == "chunk_unavailable":
            start_time = self._missing_chunk_time = self._missing_chunk_time or time.monotonic()
            if time.monotonic() - start_time >= _MISSING_CHUNK_TIMEOUT_SECONDS:
                raise RetryTimeoutError(error.code, error.message)


@contextmanager
def treat_downloads_as_optional() -> Iterator[None]:
    """For a caller with a fallback: a chunk that no node has fails the block's downloads within seconds."""
    token = _is_optional.set(True)
    try:
        yield
    finally:
        _is_optional.reset(token)


def create_transfer_timer(transport: Transport) -> RetryTimer:
    """A transfer that has started outlasts a longer outage than a single call does."""
    timer_type = _OptionalFileTimer if _is_optional.get() else RetryTimer
    return transport.create_timer(timer_type, _TRANSFER_TIMEOUT_FACTOR)


def is_distant(transport: Transport) -> bool:
    """With packet loss, a chunk on one connection can then take minutes (journal/design/chunk-parts.md)."""
    return transport.get_round_trip_seconds() >= _MIN_SPLIT_ROUND_TRIP_SECONDS


def needs_small_parts(transport: Transport) -> bool:
    """Whether packet loss has recently limited a transfer, so that the next one need not detect it again."""
    return is_distant(transport) and time.monotonic() - transport.loss_limit_time <= _LOSS_EXPIRY_SECONDS


def interleave_by_node(parts: Iterable[Placed]) -> list[Placed]:
    """Alternate between the parts' first nodes, in a random order.

    All members' copies of a layer go to one node, so in index order a burst would load one node at a time.
    """
    parts_by_node: dict[tuple[str, ...], list[Placed]] = defaultdict(list)
    for part in parts:
        parts_by_node[part.urls[:1]].append(part)
    queues = random.SystemRandom().sample(list(parts_by_node.values()), len(parts_by_node))
    return [part for row in zip_longest(*queues) for part in row if part is not None]


class _StreamLimiter:
    """Admits as many concurrent attempts as the controller allows."""

    def __init__(self, timer: RetryTimer, controller: StreamCountController) -> None:
        self._timer = timer
        self._condition = threading.Condition()
        self.active_count = 0
        self._controller = controller

    def acquire_stream(self) -> float:
        """Wait for a free stream and return the start time."""
        with self._condition:
            self._timer.check_cancelled()
            while self.active_count >= self._controller.limit:
                self._condition.wait(POLL_SECONDS)
                self._timer.check_cancelled()
            self.active_count += 1
        return time.monotonic()

    def release_stream(self) -> None:
        with self._condition:
            self.active_count -= 1
            self._condition.notify_all()

    def record_slice(self, byte_count: int, start_time: float) -> None:
        with self._condition:
            self._controller.record_slice(byte_count, start_time, time.monotonic(), self.active_count)

    def record_completion(self, start_time: float) -> None:
        with self._condition:
            self._controller.record_completion(start_time, time.monotonic())

    def record_interruption(self, start_time: float) -> None:
        with self._condition:
            self._controller.record_interruption(start_time, time.monotonic())


def transfer_parts(
    attempts: Sequence[PartAttempt],
    timer: RetryTimer,
    on_progress: ProgressCallback | None,
    completed_amount: int,
    total_amount: int,
    max_stream_count: int,
    has_small_parts: bool = False,
    can_split: bool = False,
) -> None:
    """Retry each attempt until it succeeds. The first permanent error cancels the others and is raised.

    ``has_small_parts`` says that each part has about ``SLICE_BYTES``, and replaces ``max_stream_count``.
    With ``can_split``, the call raises ``LossLimitedError`` once small parts would be faster.
    """
    max_stream_count = _MAX_SMALL_PART_STREAM_COUNT if has_small_parts else max_stream_count
    limiter = _StreamLimiter(
        timer, StreamCountController(max_stream_count, time.monotonic(), has_small_parts)
    )
    amounts, max_amounts = [0] * len(attempts), [0] * len(attempts)
    progress_lock, monitor = threading.Lock(), LossMonitor()

    def run_attempt(index: int) -> None:
        report_time: float | None = None

        def report_amount(amount: int) -> None:
            nonlocal completed_amount, report_time
            timer.check_cancelled()
            with progress_lock:
                if amount > max_amounts[index]:  # An upload's attempt starts at byte 0.
                    max_amounts[index] = amount
                    timer.record_progress()
                if report_time is not None and not has_small_parts:
                    limiter.record_slice(max(amount - amounts[index], 0), report_time)
                report_time = time.monotonic()
                completed_amount += amount - amounts[index]
                amounts[index] = amount
                if on_progress is not None:
                    on_progress(completed_amount, total_amount)

        start_time = limiter.acquire_stream()
        try:
            attempts[index](report_amount)
            if has_small_parts:
                limiter.record_slice(amounts[index], start_time)
            limiter.record_completion(start_time)
            timer.record_progress()
        except ConnectionFailedError:
            seconds = time.monotonic() - start_time
            if seconds >= _MIN_INTERRUPTED_PART_SECONDS if has_small_parts else report_time is not None:
                limiter.record_interruption(start_time)
            raise
        finally:
            limiter.release_stream()

    def transfer_part(index: int) -> None:
        with monitor.observe_connections():
            timer.retry(lambda: run_attempt(index))

    if on_progress is not None:
        on_progress(completed_amount, total_amount)
    with ThreadPoolExecutor(max_stream_count, "fedmerge-transfer") as pool:
        try:
            pending = {pool.submit(transfer_part, index) for index in range(len(attempts))}
            while pending:
                done, pending = wait(pending, SAMPLE_INTERVAL_SECONDS, FIRST_EXCEPTION)
                for future in done:
                    future.result()
                if can_split and pending:
                    monitor.record_sample(limiter.active_count)
                    if monitor.is_loss_limited():
                        raise LossLimitedError
        except BaseException:
            timer.is_cancelled = True
            raise
