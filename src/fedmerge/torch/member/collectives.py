"""Prevents a deadlock if a member's function runs on one rank and calls a collective operation.

The methods of ``ProcessGroup`` are wrapped, because a ``TorchFunctionMode`` intercepts neither ``barrier``
nor a backward pass.
"""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from contextvars import ContextVar
from functools import partialmethod
from typing import Any

import torch
from torch import Tensor, distributed

from fedmerge.errors import InvalidInputError

# The full method names depend on the version of torch.
_COLLECTIVE_PREFIXES = ("all", "barrier", "broadcast", "gather", "recv", "reduce", "scatter", "send")
_IS_ISOLATED = ContextVar("is_isolated", default=False)


class _CompletedWork:
    """Replaces the ``distributed.Work`` of an emulated operation."""

    def wait(self, timeout: Any = None) -> bool:
        return True

    def is_completed(self) -> bool:
        return True


def _emulate_all_reduce(rank_count: int, tensors: list[Tensor], operation: Any) -> bool:
    """Reduce ``rank_count`` copies of ``tensors`` in place. Return whether ``operation`` is supported."""
    operations = distributed.ReduceOp
    if operation == operations.SUM:
        for tensor in tensors:
            tensor.data.copy_(tensor.data * rank_count)
    return any(operation == item for item in (operations.SUM, operations.AVG, operations.MIN, operations.MAX))


def _call_collective(group: Any, name: str, method: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    if not _IS_ISOLATED.get() or group.size() == 1:
        return method(group, *args, **kwargs)
    match name, args:
        case "barrier" | "monitored_barrier", _:
            return _CompletedWork()
        case "allreduce", (list(tensors), distributed.AllreduceOptions(reduceOp=operation)):
            if _emulate_all_reduce(group.size(), tensors, operation):
                return _CompletedWork()
    raise InvalidInputError(
        "invalid_argument",
        f"loss_function, score_function, the model or a loader called ProcessGroup.{name}, but Member runs "
        "them without the other ranks. Only barrier and all_reduce with SUM, AVG, MIN or MAX are supported. "
        "Pass functions that use only local batches; for torchmetrics, set sync_on_compute=False.",
    )


@contextmanager
def isolate_rank(is_isolated: bool = True) -> Iterator[None]:
    """Emulate or refuse this thread's collective operations. ``is_isolated=False`` suspends an outer context.

    ``all_reduce`` acts as if every rank had passed the same tensor, and ``barrier`` returns immediately.
    """
    with ExitStack() as stack:
        stack.callback(_IS_ISOLATED.reset, _IS_ISOLATED.set(is_isolated))
        if is_isolated and distributed.is_available() and distributed.is_initialized():
            # A backward pass on a GPU would otherwise run in another thread.
            stack.enter_context(torch.autograd.set_multithreading_enabled(False))
            for name, descriptor in list(vars(distributed.ProcessGroup).items()):
                if name.removeprefix("monitored").lstrip("_").startswith(_COLLECTIVE_PREFIXES):
                    wrapper = partialmethod(_call_collective, name, getattr(distributed.ProcessGroup, name))
                    stack.callback(setattr, distributed.ProcessGroup, name, descriptor)
                    setattr(distributed.ProcessGroup, name, wrapper)
        yield
