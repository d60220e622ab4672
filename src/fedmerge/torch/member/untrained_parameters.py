"""Removes the round momentum from the parameters that a member did not train.

The momentum is public. The merge would count it as the member's change, so that it seemed to hide another's.
"""

import zlib
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager

import torch
from torch import Tensor, nn

from fedmerge.formats.dtypes import Array
from fedmerge.torch.model.modes import use_training_mode
from fedmerge.torch.model.state import convert_to_tensor, unwrap_model


def _compute_checksum(parameter: Tensor) -> int:
    return zlib.crc32(parameter.detach().to("cpu", torch.float32).contiguous().view(-1).numpy().data)


def compute_checksums(model: nn.Module) -> dict[str, int]:
    """Return a checksum of each parameter that requires a gradient. A move to another device keeps it."""
    with unwrap_model(model) as root, use_training_mode(root):
        return {name: _compute_checksum(item) for name, item in root.named_parameters() if item.requires_grad}


@contextmanager
def reset_untrained_parameters(
    root: nn.Module, start_checksums: Mapping[str, int], base: Mapping[str, Array]
) -> Iterator[None]:
    """Until the exit, each parameter that still has its starting checksum holds the value of ``base``."""

    def assign_values(values: Mapping[str, Tensor]) -> None:
        with use_training_mode(root):
            for name, value in values.items():
                root.get_parameter(name).detach().copy_(value)

    with ExitStack() as stack:
        with use_training_mode(root):
            untrained = {
                name: parameter.detach().to("cpu", copy=True)
                for name, parameter in root.named_parameters()
                if name in start_checksums and name in base
                if _compute_checksum(parameter) == start_checksums[name]
            }
        if untrained:
            stack.callback(assign_values, untrained)
            assign_values({name: convert_to_tensor(base[name]) for name in untrained})
        yield
