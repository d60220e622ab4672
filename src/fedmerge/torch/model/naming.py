"""Presents a model under the tensor names of its federation, if ``transformers`` has renamed its modules.

A federation keeps the names of its spec for years. transformers 5 renamed the modules of many architectures,
and converts the names only in ``from_pretrained`` and ``save_pretrained``.
"""

import sys
from collections import OrderedDict
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from torch import nn

_ATTRIBUTE = "_fedmerge_module_names"  # A plain dictionary, so that it survives deepcopy and pickle.


def _rename_tensor(name: str, module_names: Mapping[str, str]) -> str:
    module_name, separator, field = name.rpartition(".")
    return module_names.get(module_name, module_name) + separator + field


def _list_checkpoint_names(module: nn.Module, prefix: str = "") -> Iterator[tuple[str, str]]:
    """Yield the name of each module that has tensors, and its name in the result of ``save_pretrained``."""
    loading = sys.modules.get("transformers.core_model_loading")
    if loading is None:
        return
    if not isinstance(module, sys.modules["transformers"].PreTrainedModel):
        for name, child in module.named_children():
            yield from _list_checkpoint_names(child, f"{prefix}{name}.")
        return
    tensors = module.state_dict()
    names = {id(tensor): name for name, tensor in tensors.items()}
    for saved_name, tensor in loading.revert_weight_conversion(module, tensors).items():
        if id(tensor) in names:  # Otherwise the conversion has split or fused tensors.
            yield (prefix + names[id(tensor)]).rpartition(".")[0], (prefix + saved_name).rpartition(".")[0]


def select_module_names(root: nn.Module, tensor_names: Collection[str]) -> None:
    """Record on the unwrapped model which of its two namings has ``tensor_names``, if one has."""
    own_names = type(root).state_dict(root).keys()
    if own_names == set(tensor_names):
        vars(root).pop(_ATTRIBUTE, None)
        return
    module_names = {name: saved for name, saved in _list_checkpoint_names(root) if name != saved}
    if {_rename_tensor(name, module_names) for name in own_names} == set(tensor_names):
        vars(root)[_ATTRIBUTE] = module_names


class _RenamedMethods:
    """``named_parameters``, ``named_buffers`` and ``get_parameter`` are built on these methods."""

    def __init__(self, root: nn.Module) -> None:
        self._root, self._class = root, type(root)

    @property
    def _published_names(self) -> Mapping[str, str]:
        return getattr(self._root, _ATTRIBUTE, {})

    @property
    def _own_names(self) -> Mapping[str, str]:
        return {published_name: name for name, published_name in self._published_names.items()}

    def named_modules(self, *args: Any, **kwargs: Any) -> Iterator[tuple[str, nn.Module]]:
        for name, module in self._class.named_modules(self._root, *args, **kwargs):
            yield self._published_names.get(name, name), module

    def get_submodule(self, target: str) -> nn.Module:
        return self._class.get_submodule(self._root, self._own_names.get(target, target))

    def state_dict(self, **kwargs: Any) -> Mapping[str, Any]:
        return _rename_state(self._class.state_dict(self._root, **kwargs), self._published_names)

    def load_state_dict(self, state_dict: Mapping[str, Any], **kwargs: Any) -> Any:
        return self._class.load_state_dict(self._root, _rename_state(state_dict, self._own_names), **kwargs)


def _rename_state(state: Mapping[str, Any], module_names: Mapping[str, str]) -> Mapping[str, Any]:
    renamed = OrderedDict((_rename_tensor(name, module_names), value) for name, value in state.items())
    vars(renamed).update(getattr(state, "__dict__", {}))  # The module versions.
    return renamed


@contextmanager
def use_module_names(root: nn.Module) -> Iterator[None]:
    """Apply the naming that ``select_module_names`` has recorded, until the exit."""
    if _ATTRIBUTE not in vars(root) or "named_modules" in vars(root):
        yield
        return
    methods, names = (
        _RenamedMethods(root),
        ("named_modules", "get_submodule", "state_dict", "load_state_dict"),
    )
    vars(root).update({name: getattr(methods, name) for name in names})
    try:
        yield
    finally:
        for name in names:
            del vars(root)[name]
