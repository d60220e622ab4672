"""Lets the ranks of a data-parallel job act as one member: rank 0 talks to the cluster for all of them."""

from collections.abc import Callable
from datetime import timedelta
from typing import Any, TypeVar

from torch import distributed

Result = TypeVar("Result")

# Rank 0 can wait for days for a version. NCCL's watchdog would end the other ranks after minutes.
_TIMEOUT = timedelta(days=365)


class RankGroup:
    """With a process group, every rank must make the same calls in the same order."""

    def __init__(self) -> None:
        self._group: Any = None

    def run_on_first_rank(self, function: Callable[[], Result]) -> Result:
        """Call ``function`` on rank 0; return its result, or raise its exception, on every rank."""
        if not (
            distributed.is_available() and distributed.is_initialized() and distributed.get_world_size() > 1
        ):
            return function()
        if self._group is None:
            self._group = distributed.new_group(backend="gloo", timeout=_TIMEOUT)
        outcome: list[Any] = [None, None]
        if distributed.get_rank() == 0:
            try:
                outcome[0] = function()
            except Exception as error:
                outcome[1] = error
        distributed.broadcast_object_list(outcome, 0, self._group)
        if outcome[1] is not None:
            raise outcome[1]
        return outcome[0]  # type: ignore[no-any-return]
