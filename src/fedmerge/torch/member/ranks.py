"""Lets the ranks of a data-parallel job act as one member: rank 0 talks to the cluster for all of them."""

from collections.abc import Callable, Iterator
from functools import cached_property
from itertools import chain, islice
from typing import Any, TypeVar

import torch
from torch import distributed

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.torch.member.collectives import isolate_rank
from fedmerge.torch.member.process_groups import create_process_group

Result = TypeVar("Result")


def _capture_outcome(function: Callable[[], Result]) -> tuple[Result | None, Exception | None]:
    try:
        return function(), None
    except Exception as error:
        return None, error


def _unpack_outcomes(outcomes: list[Any]) -> list[Any]:
    for _, error in outcomes:
        if error is not None:
            raise error
    return [result for result, _ in outcomes]


class RankGroup:
    """With a process group, every rank must make the same calls in the same order.

    With ``is_local``, the process acts alone even if it has a process group.
    """

    def __init__(self, is_local: bool = False) -> None:
        self._is_local = is_local

    @property
    def size(self) -> int:
        is_distributed = not self._is_local and distributed.is_available() and distributed.is_initialized()
        return distributed.get_world_size() if is_distributed else 1

    @property
    def rank(self) -> int:
        return distributed.get_rank() if self.size > 1 else 0

    def require_size(self, expected_size: int) -> None:
        if self.size != expected_size:
            raise InvalidInputError(
                "round_not_started",
                f"The world size was {expected_size}, but is {self.size} now. "
                "Initialize the process group before start_round; TrainingArguments and Accelerator do that. "
                "Call start_round, finish_round and load_version before destroy_process_group or "
                "Accelerator.end_training.",
            )

    @cached_property
    def _group(self) -> Any:
        return create_process_group()

    def run_on_first_rank(self, function: Callable[[], Result]) -> Result:
        """Call ``function`` on rank 0; return its result, or raise its exception, on every rank."""
        if self.size == 1:
            return function()
        group = self._group
        with isolate_rank():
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
        distributed.all_gather_object(outcomes, _capture_outcome(function), self._group)
        return _unpack_outcomes(outcomes)

    def gather_on_first_rank(self, function: Callable[[], Result]) -> list[Result]:
        """Call ``function`` on every rank. Only rank 0 gets the results, or raises the first exception."""
        outcomes: list[Any] | None = None if self.rank else [None] * self.size
        distributed.gather_object(_capture_outcome(function), outcomes, 0, self._group)
        return _unpack_outcomes(outcomes or [])

    def send_to_first_rank(self, items: Iterator[Result], chunk_size: int) -> Iterator[Result]:
        """Yield the ``items`` of the other ranks on rank 0. Every rank must exhaust the result."""
        while True:
            chunk = list(islice(items, chunk_size)) if self.rank else []
            if not any(self.run_on_all_ranks(chunk.__len__)):
                return
            chunks: list[Any] | None = None if self.rank else [None] * self.size
            distributed.gather_object(chunk, chunks, 0, self._group)
            yield from chain.from_iterable(chunks or ())

    def compute_sum(self, values: Array) -> Array:
        """Return the sum of each rank's ``values``."""
        total = values.copy()
        if self.size > 1:
            distributed.all_reduce(torch.from_numpy(total), group=self._group)
        return total
