"""Observes the inputs of a member's model, without becoming a part of its copies, pickles or exports."""

from collections import OrderedDict
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.jit._trace import is_tracing
from torch.utils._pytree import tree_leaves, tree_map_only

from fedmerge.torch.model.inference import Arguments

_is_exporting = getattr(torch.compiler, "is_exporting", bool)  # torch 2.6 lacks it.


def list_tensors(value: Any) -> list[Tensor]:
    return [leaf for leaf in tree_leaves(value) if isinstance(leaf, Tensor)]


def list_call_tensors(arguments: Arguments) -> list[Tensor]:
    """Return the tensors of a call, with the keyword arguments in alphabetical order."""
    args, kwargs = arguments
    return list_tensors((args, [kwargs[key] for key in sorted(kwargs)]))


class InputHook:
    """A forward pre-hook. ``calls`` holds the first and the last training pass since it was emptied.

    ``copy``, ``pickle`` and ``torch.jit.script`` look up their protocol methods on the instance, so two
    attributes of the model hide the hook from them.
    """

    def __init__(self, model: nn.Module) -> None:
        self.calls: tuple[Arguments, ...] = ()
        self._model = model
        # The model's own pre-hooks may transform the inputs, and run again on recorded ones.
        self._handle = model.register_forward_pre_hook(self, prepend=True, with_kwargs=True)
        vars(model).update({name: partial(method, model) for name, method in _PROTOCOL_METHODS.items()})

    def __call__(self, module: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        if torch.is_grad_enabled() and not (is_tracing() or _is_exporting()):
            # The model may normalise its inputs in place.
            copies = tree_map_only(Tensor, lambda tensor: tensor.detach().clone(), (args, kwargs))
            self.calls = (*self.calls[:1], copies)

    def __reduce__(self) -> tuple[Any, ...]:
        """The ``__deepcopy__`` of a parametrized module bypasses ``__getstate__``."""
        return partial, (_ignore_call,)

    def remove_hook(self) -> None:
        self._handle.remove()
        self.calls = ()
        if not _list_hook_ids(self._model):
            for name in _PROTOCOL_METHODS:
                vars(self._model).pop(name, None)


def _ignore_call(*_: Any) -> None:
    return None


def _list_hook_ids(model: nn.Module) -> list[int]:
    return [key for key, hook in model._forward_pre_hooks.items() if isinstance(hook, InputHook)]


def _omit_hooks(model: nn.Module, attributes: dict[str, Any]) -> dict[str, Any]:
    hook_ids = _list_hook_ids(model)
    result = {name: value for name, value in attributes.items() if name not in _PROTOCOL_METHODS}
    for name in result.keys() & {"_forward_pre_hooks", "_forward_pre_hooks_with_kwargs"}:
        result[name] = OrderedDict(item for item in result[name].items() if item[0] not in hook_ids)
    return result


def _get_state(model: nn.Module) -> Any:
    state = type(model).__getstate__(model)
    return _omit_hooks(model, state) if isinstance(state, dict) else state


def _prepare_scriptable(model: nn.Module) -> Any:
    """Return a module without the hooks that shares the tensors and submodules of ``model``."""
    clone: Any = object.__new__(type(model))
    vars(clone).update(_omit_hooks(model, vars(model)))
    return clone.__prepare_scriptable__() if hasattr(clone, "__prepare_scriptable__") else clone


_PROTOCOL_METHODS = {"__getstate__": _get_state, "__prepare_scriptable__": _prepare_scriptable}
