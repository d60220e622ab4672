"""Lets the ranks of a data-parallel job act as one member: rank 0 talks to the cluster for all of them."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import timedelta
from functools import cached_property
from itertools import chain, islice
from typing import Any, TypeVar

import torch
from torch import distributed

from fedmerge.formats.dtypes import Array

Result = TypeVar("Result")

# Rank 0 can wait for days for a version. NCCL's watchdog would end the other ranks after minutes.
_TIMEOUT = timedelta(days=365)
_STEP_TIMEOUT = timedelta(seconds=10)


def _capture_outcome(function: Callable[[], Result]) -> tuple[Result | None, Exception | None]:
    try:
        return function(), None
    except Exception as error:
        return None, error


class RankGroup:
    """With a process group, every rank must make the same calls in the same order.

    With ``is_local``, the process acts alone even if it has a process group.
    """

    def __init__(self, is_local: bool = False) -> None:
        self._is_local = is_local
        self._sum_count = 0
        self._pending_sum: tuple[Any, torch.Tensor] | None = None

    @property
    def size(self) -> int:
        is_distributed = not self._is_local and distributed.is_available() and distributed.is_initialized()
        return distributed.get_world_size() if is_distributed else 1

    @property
    def rank(self) -> int:
        return distributed.get_rank() if self.size > 1 else 0

    @cached_property
    def _groups(self) -> dict[str, Any]:
        return {name: distributed.new_group(backend="gloo", timeout=_TIMEOUT) for name in ("calls", "sums")}

    def run_on_first_rank(self, function: Callable[[], Result]) -> Result:
        """Call ``function`` on rank 0; return its result, or raise its exception, on every rank."""
        if self.size == 1:
            return function()
        group = self._groups["calls"]
        outcome: list[Any] = [*_capture_outcome(function)] if self.rank == 0 else [None, None]
        distributed.broadcast_object_list(outcome, 0, group)
        if outcome[1] is not None:
            raise outcome[1]
        return outcome[0]  # type: ignore[no-any-return]

    def run_on_all_ranks(self, function: Callable[[], Result]) -> list[Result]:
        """Call ``function`` on every rank; return all results, or raise the first exception, on each."""
        if self.size == 1:
            return [function()]
        outcomes: list[Any] = [None] * self.size
        distributed.all_gather_object(outcomes, _capture_outcome(function), self._groups["calls"])
        for _, error in outcomes:
            if error is not None:
                raise error
        return [result for result, _ in outcomes]

    def send_to_first_rank(self, items: Iterator[Result], chunk_size: int) -> Iterator[Result]:
        """Yield the ``items`` of the other ranks on rank 0. Every rank must exhaust the result."""
        while True:
            chunk = list(islice(items, chunk_size)) if self.rank else []
            if not any(self.run_on_all_ranks(chunk.__len__)):
                return
            chunks: list[Any] | None = None if self.rank else [None] * self.size
            distributed.gather_object(chunk, chunks, 0, self._groups["calls"])
            yield from chain.from_iterable(chunks or ())

    def try_sum(self, values: Array) -> Array | None:
        """Return the sum of each rank's running totals ``values``, or None while a rank makes no calls.

        A rank whose shard has ended takes no more steps under ``DistributedDataParallel.join``, and waiting
        for it would deadlock. Its next call completes the pending sum.
        """
        if self.size == 1:
            return values
        if self._pending_sum is None:
            self._pending_sum = self._start_sum(values)
            with suppress(RuntimeError):  # The timeout leaves the operation pending.
                self._pending_sum[0].wait(_STEP_TIMEOUT)
        work, total = self._pending_sum
        if not work.is_completed():
            return None
        self._pending_sum = None
        work.wait()
        return total.numpy()

    def compute_sum(self, values: Array) -> Array:
        """Return the sum of each rank's ``values``, after completing a pending call of ``try_sum``."""
        if self.size == 1:
            return values
        if self._sum_count < max(self.run_on_all_ranks(lambda: self._sum_count)):
            self._start_sum(values)[0].wait()
        self._pending_sum = None
        work, total = self._start_sum(values)
        work.wait()
        return total.numpy()

    def _start_sum(self, values: Array) -> tuple[Any, torch.Tensor]:
        self._sum_count += 1
        total = torch.from_numpy(values.copy())
        return distributed.all_reduce(total, group=self._groups["sums"], async_op=True), total
