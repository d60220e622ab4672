"""Moves a late member's change onto the newest version, so that its update describes current features."""

from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager

from torch import Tensor, nn

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.member.rebasing import list_rebased_tensors, rebase_array
from fedmerge.torch.model.modes import use_training_mode
from fedmerge.torch.model.state import convert_to_numpy, convert_to_tensor, get_state_tensors


def _copy_array(array: Array, target: Tensor) -> None:
    target.copy_(convert_to_tensor(array))


@contextmanager
def rebase_model(
    root: nn.Module, spec: ModelSpec, old_base: Mapping[str, Array], base: Mapping[str, Array], age: int
) -> Iterator[dict[str, Array]]:
    """Move the tensors of ``root`` from ``old_base`` to ``base`` until the exit. Yield their own values."""
    with use_training_mode(root), ExitStack() as stack:
        tensors, trained = get_state_tensors(root), {}
        for item in list_rebased_tensors(spec):
            name, tensor = item.name, tensors[item.name].detach()
            trained[name] = convert_to_numpy(tensor)
            stack.callback(_copy_array, trained[name], tensor)
            _copy_array(rebase_array(item, trained[name], old_base[name], base[name], age), tensor)
        yield trained
