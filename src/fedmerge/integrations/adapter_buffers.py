"""Adds the buffers of a peft model to ``Trainer``'s checkpoint, which has only its adapters.

The running statistics of a frozen BatchNorm change in training mode, and are a part of the update.
"""

from pathlib import Path

from safetensors.torch import load_file, save_file
from torch import Tensor, nn

from fedmerge.torch.model.state import get_state_tensors, unwrap_model

_FILE_NAME = "fedmerge-buffers.safetensors"


def _list_omitted_buffers(model: nn.Module) -> dict[str, Tensor]:
    with unwrap_model(model) as root:
        tensors = get_state_tensors(root) if hasattr(root, "peft_config") else {}
    return {name: tensor for name, tensor in tensors.items() if not isinstance(tensor, nn.Parameter)}


def save_buffers(model: nn.Module, directory: Path) -> None:
    if buffers := _list_omitted_buffers(model):
        copies = {name: item.detach().cpu().contiguous().clone() for name, item in buffers.items()}
        save_file(copies, directory / _FILE_NAME)


def load_buffers(model: nn.Module, directory: Path) -> None:
    """A checkpoint of an earlier release has no such file."""
    if (buffers := _list_omitted_buffers(model)) and (directory / _FILE_NAME).is_file():
        for name, saved_buffer in load_file(directory / _FILE_NAME).items():
            if name in buffers:
                buffers[name].detach().copy_(saved_buffer)
