"""A temporary unsharded form of a model that ``fully_shard`` (FSDP2) has sharded."""

import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch import Tensor, nn

from fedmerge.torch.model.hooks import suspend_hooks

_FSDP_PACKAGE = "torch.distributed.fsdp"
_GATHERED_ATTRIBUTE = "_fedmerge_is_gathered"


def is_distributed_tensor(tensor: Tensor) -> bool:
    # A class that was never imported has no instance, and importing it is slow.
    package = sys.modules.get("torch.distributed.tensor")
    return package is not None and isinstance(tensor, package.DTensor)


def is_sharded_module(module: nn.Module) -> bool:
    fsdp = sys.modules.get(_FSDP_PACKAGE)
    if fsdp and isinstance(module, fsdp.FullyShardedDataParallel | fsdp.FSDPModule):
        return True
    return any(map(is_distributed_tensor, module.parameters(recurse=False)))


def is_gathered_parameter(parameter: Tensor) -> bool:
    return hasattr(parameter, _GATHERED_ATTRIBUTE)


def get_local_tensor(tensor: Any) -> Tensor:
    local: Tensor = tensor.to_local() if is_distributed_tensor(tensor) else tensor
    return local


def gather_tensor(tensor: Any) -> Tensor:
    """Return the whole tensor. For a distributed tensor, this is a collective operation."""
    if is_distributed_tensor(tensor):
        tensor = tensor.to(tensor.device_mesh.device_type).full_tensor()  # It may be offloaded to the CPU.
    return tensor  # type: ignore[no-any-return]


def distribute_like(tensor: Tensor, parameter: Any) -> Tensor:
    """Return ``tensor``, which all ranks hold, with the device and the sharding of ``parameter``."""
    if is_distributed_tensor(parameter) and not is_distributed_tensor(tensor):
        from torch.distributed.tensor import distribute_tensor

        tensor = distribute_tensor(tensor, parameter.device_mesh, parameter.placements, src_data_rank=None)
    return tensor.to(parameter.device)


@contextmanager
def unshard_model(model: nn.Module) -> Iterator[None]:
    """Give ``model`` whole parameters, its original classes and none of FSDP's hooks, until the exit.

    Every rank must enter. Inside, one rank can run the model without the others. Changes of the parameters'
    values are copied into the shards, whose identities an optimizer relies on.
    """
    fsdp = sys.modules.get(_FSDP_PACKAGE)
    sharded_modules = [item for item in model.modules() if isinstance(item, fsdp.FSDPModule)] if fsdp else []
    gathered: dict[Tensor, nn.Parameter] = {}
    with ExitStack() as stack:
        for module in sharded_modules:
            module.reshard()  # The root stays unsharded after a forward pass without a backward pass.
            stack.callback(setattr, module, "__class__", type(module))
            module.__class__ = type(module).__bases__[-1]
        for module in model.modules() if sharded_modules else ():
            stack.enter_context(suspend_hooks(module, _FSDP_PACKAGE))
            for name, shard in module._parameters.items():
                if shard is not None and is_distributed_tensor(shard):
                    if shard not in gathered:
                        gathered[shard] = _gather_parameter(shard)
                    stack.callback(module._parameters.__setitem__, name, shard)
                    module._parameters[name] = gathered[shard]
        yield
    with torch.no_grad():
        for target, parameter in gathered.items():
            target.copy_(distribute_like(parameter.detach(), target))


def _gather_parameter(shard: Tensor) -> nn.Parameter:
    parameter = nn.Parameter(gather_tensor(shard.detach()).clone(), shard.requires_grad)
    setattr(parameter, _GATHERED_ATTRIBUTE, True)
    return parameter
