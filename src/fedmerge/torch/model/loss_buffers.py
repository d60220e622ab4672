"""The class weights of a loss among the model's submodules. They follow the labels, and stay local."""

from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torch import nn

from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.spec import ModelSpec

_ATTRIBUTE = "_fedmerge_published_buffers"
_BUFFER_NAMES = ("weight", "pos_weight")


def list_loss_buffers(root: nn.Module) -> dict[str, tuple[nn.Module, str]]:
    """Return the module and the attribute of each buffer for class weights, also if its value is None."""
    return {
        f"{prefix}.{name}": (module, name)
        for prefix, module in root.named_modules()
        if isinstance(module, nn.modules.loss._Loss)
        for name in _BUFFER_NAMES
        if name in module._buffers
    }


def separate_loss_buffers(root: nn.Module, spec: ModelSpec) -> None:
    """Give each such buffer a substitute as in ``spec``, into which versions load and which updates hold."""
    for key, (module, name) in list_loss_buffers(root).items():
        tensor = spec.tensors_by_name.get(key)
        if tensor is not None:
            dtype, device = getattr(torch, NUMPY_DTYPES[tensor.dtype].name), next(root.parameters()).device
            substitute = torch.ones(tensor.shape, dtype=dtype, device=device)
            vars(module).setdefault(_ATTRIBUTE, {}).setdefault(name, substitute)
        elif module._buffers[name] is not None:
            vars(module).setdefault(_ATTRIBUTE, {})[name] = None


@contextmanager
def use_published_buffers(module: nn.Module) -> Iterator[None]:
    substitutes = vars(module).get(_ATTRIBUTE, {})
    own_buffers = {name: module._buffers[name] for name in substitutes}
    module._buffers.update(substitutes)
    try:
        yield
    finally:
        module._buffers.update(own_buffers)
