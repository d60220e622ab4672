"""Prevents a deadlock if a member's function runs on one rank and calls a collective operation.

The methods of ``ProcessGroup`` are wrapped, because a ``TorchFunctionMode`` intercepts neither ``barrier``
nor a backward pass.
"""

import inspect
import traceback
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from contextvars import ContextVar
from functools import partialmethod
from typing import Any

import torch
from torch import Tensor, distributed
from torch._ops import OpOverload, OpOverloadPacket

from fedmerge.errors import InvalidInputError

# The full method names depend on the version of torch.
_COLLECTIVE_PREFIXES = ("all", "barrier", "broadcast", "gather", "recv", "reduce", "scatter", "send")
_WRAPPER_PACKAGES = ("accelerate", "fedmerge", "functools", "torch")
_IS_ISOLATED = ContextVar("is_isolated", default=False)
_ALLOWS_ALL_REDUCE = ContextVar("allows_all_reduce", default=False)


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


def _is_transformers_loss() -> bool:
    """Return whether the caller is a loss of transformers, which caches no reduced value."""
    names = (
        str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(inspect.currentframe())
    )
    caller_name = next((name for name in names if name.partition(".")[0] not in _WRAPPER_PACKAGES), "")
    return caller_name.startswith(("transformers.loss.", "transformers.models."))


def _call_collective(group: Any, name: str, method: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    if not _IS_ISOLATED.get() or group.size() == 1:
        return method(group, *args, **kwargs)
    match name, args:
        case "barrier" | "monitored_barrier", _:
            return _CompletedWork()
        case "allreduce", (list(tensors), distributed.AllreduceOptions(reduceOp=operation)):
            is_allowed = _ALLOWS_ALL_REDUCE.get() or _is_transformers_loss()
            if is_allowed and _emulate_all_reduce(group.size(), tensors, operation):
                return _CompletedWork()
    raise _create_error(f"ProcessGroup.{name}")


def _call_operator(operator: Any, method: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    """Refuse functional collectives, which do not call the Python methods of ``ProcessGroup``."""
    if _IS_ISOLATED.get() and str(operator).startswith("_c10d_functional"):
        names = (argument.name for argument in getattr(operator, "default", operator)._schema.arguments)
        group = (dict(zip(names, args, strict=False)) | kwargs).get("group_name")
        if isinstance(group, str):
            group = torch._C._distributed_c10d._resolve_process_group(group)  # type: ignore[arg-type]
        if group is not None and group.size() > 1:
            raise _create_error(str(operator))
    return method(operator, *args, **kwargs)


def _create_error(name: str) -> InvalidInputError:
    return InvalidInputError(
        "invalid_argument",
        f"loss_function, score_function, the model or a loader called {name}, but Member runs them without "
        "the other ranks. Pass functions that use only local batches, and compute values of all ranks, such "
        "as class counts, before start_round. For torchmetrics, set sync_on_compute=False.",
    )


@contextmanager
def allow_all_reduce() -> Iterator[None]:
    """Emulate ``all_reduce`` for any caller. Before training, a caller could cache the emulated result."""
    token = _ALLOWS_ALL_REDUCE.set(True)
    try:
        yield
    finally:
        _ALLOWS_ALL_REDUCE.reset(token)


@contextmanager
def isolate_rank(is_isolated: bool = True) -> Iterator[None]:
    """Emulate or refuse this thread's collective operations. ``is_isolated=False`` suspends an outer context.

    ``barrier`` returns immediately. In a loss of transformers and under ``allow_all_reduce``, ``all_reduce``
    acts as if every rank had passed the same tensor.
    """
    with ExitStack() as stack:
        stack.callback(_IS_ISOLATED.reset, _IS_ISOLATED.set(is_isolated))
        if is_isolated and distributed.is_available() and distributed.is_initialized():
            # A backward pass on a GPU would otherwise run in another thread.
            stack.enter_context(torch.autograd.set_multithreading_enabled(False))
            for operator_class in (OpOverloadPacket, OpOverload):
                call_method = operator_class.__call__
                stack.callback(setattr, operator_class, "__call__", call_method)
                operator_class.__call__ = partialmethod(_call_operator, call_method)  # type: ignore[assignment]
            for name, descriptor in list(vars(distributed.ProcessGroup).items()):
                if name.removeprefix("monitored").lstrip("_").startswith(_COLLECTIVE_PREFIXES):
                    wrapper = partialmethod(_call_collective, name, getattr(distributed.ProcessGroup, name))
                    stack.callback(setattr, distributed.ProcessGroup, name, descriptor)
                    setattr(distributed.ProcessGroup, name, wrapper)
        yield
