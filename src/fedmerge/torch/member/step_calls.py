"""Collective calls from optimizer steps, which also run on the ranks that take no step.

Under ``torch.distributed.algorithms.Join``, a rank whose shard has ended waits in ``Join.__exit__`` while the
others step. So each rank announces a call before it runs it, and all ranks answer announcements immediately
before the collectives of each ``Joinable``. A ``JoinHook`` cannot do that: it runs once per forward pass and
not per step, and only for the objects that the training loop gives to ``Join``.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cache, partial
from importlib import import_module
from typing import Any
from weakref import WeakKeyDictionary, WeakMethod

import torch
from torch import distributed

from fedmerge.torch.member.process_groups import create_process_group
from fedmerge.torch.member.ranks import RankGroup

# A rank announces the index of a callback, or one of these.
_WAITING, _JOINED = -1, -2


@dataclass(frozen=True)
class StepRanks:
    """``caller`` is the highest rank that made the call. The shards of the ``joined`` ranks have ended."""

    caller: int = 0
    joined: tuple[int, ...] = ()


StepCallback = Callable[[StepRanks], None]


class _Dispatcher:
    """The callbacks of all members in this process. Every rank registers them in the same order."""

    def __init__(self) -> None:
        self.current_join: Any = None
        self.has_joined = False
        self._group = create_process_group()
        self._callbacks: list[WeakMethod[StepCallback]] = []

    def register_callback(self, method: StepCallback) -> Callable[[], None]:
        self._callbacks.append(WeakMethod(method))
        return partial(self.run_callbacks, len(self._callbacks) - 1)

    def run_callbacks(self, request: int) -> None:
        """Run the callbacks that any rank announces, until ``request`` has run or none is announced."""
        while True:
            announcements = torch.zeros(distributed.get_world_size(), dtype=torch.int64, device="cpu")
            announcements[distributed.get_rank()] = request
            distributed.all_reduce(announcements, group=self._group)
            requests = announcements.tolist()
            if (index := min((item for item in requests if item >= 0), default=None)) is None:
                return
            caller = max(rank for rank, item in enumerate(requests) if item == index)
            joined = tuple(rank for rank, item in enumerate(requests) if item == _JOINED)
            callback = self._callbacks[index]()
            assert callback is not None, f"Rank {caller} steps with a Member that this rank has deleted."
            callback(StepRanks(caller, joined))
            if index == request:
                return


# The key is the default process group, which a program can destroy and initialize again.
_DISPATCHERS: WeakKeyDictionary[Any, _Dispatcher] = WeakKeyDictionary()


def register_step_call(ranks: RankGroup, method: StepCallback) -> Callable[[], None]:
    """Return a function that runs the bound ``method`` on every rank, even if only some ranks call it."""
    if ranks.size == 1:
        return partial(method, StepRanks())
    if (world := distributed.group.WORLD) not in _DISPATCHERS:
        _DISPATCHERS[world] = _Dispatcher()
        _patch_join()
    return _DISPATCHERS[world].register_callback(method)


def answer_step_calls(ranks: RankGroup) -> None:
    """Run the calls of the ranks that are still stepping, until every rank has called this function."""
    if ranks.size > 1:
        _DISPATCHERS[distributed.group.WORLD].run_callbacks(_WAITING)


def _find_dispatcher() -> _Dispatcher | None:
    world = distributed.group.WORLD
    return None if world is None else _DISPATCHERS.get(world)


def _run_main_hook(dispatcher: _Dispatcher, hook: Any) -> None:
    dispatcher.run_callbacks(_JOINED)
    type(hook).main_hook(hook)


@cache
def _patch_join() -> None:
    """Pair each ``notify_join_context`` of the active ranks with ``run_callbacks`` on the joined ranks."""
    join_class: Any = import_module("torch.distributed.algorithms.join").Join
    enter_context, exit_context = join_class.__enter__, join_class.__exit__
    notify, count_ranks = join_class.notify_join_context, join_class._get_num_nonjoined_procs

    def enter_join(join: Any) -> Any:
        has_all_ranks = join._enable and distributed.get_world_size(join._process_group) == RankGroup().size
        if has_all_ranks and (dispatcher := _find_dispatcher()):
            dispatcher.current_join, dispatcher.has_joined = join, False
            for hook in join._join_hooks[1:]:  # count_nonjoined_ranks precedes the first hook.
                hook.main_hook = partial(_run_main_hook, dispatcher, hook)
        return enter_context(join)

    def notify_join_context(joinable: Any) -> Any:
        dispatcher = _find_dispatcher()
        joinables = dispatcher.current_join._joinables if dispatcher and dispatcher.current_join else ()
        # The main hook of ZeroRedundancyOptimizer calls this function on a joined rank.
        if dispatcher and joinable in joinables and not dispatcher.has_joined:
            dispatcher.run_callbacks(_WAITING)
        return notify(joinable)

    def count_nonjoined_ranks(join: Any) -> Any:
        dispatcher = _find_dispatcher()
        if dispatcher and dispatcher.current_join is join:
            dispatcher.has_joined = True
            dispatcher.run_callbacks(_JOINED)
        return count_ranks(join)

    def exit_join(join: Any, *exception: Any) -> Any:
        try:
            return exit_context(join, *exception)
        finally:
            if dispatcher := _find_dispatcher():
                dispatcher.current_join = None

    join_class.__enter__, join_class.__exit__ = enter_join, exit_join
    join_class.notify_join_context = staticmethod(torch.compiler.disable(notify_join_context))
    join_class._get_num_nonjoined_procs = count_nonjoined_ranks
