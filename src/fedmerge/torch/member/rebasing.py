"""Moves a late member's change onto the newest version, so that its update describes current features."""

from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager

import numpy as np
from torch import Tensor, nn

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.model.modes import use_training_mode
from fedmerge.torch.model.state import convert_to_numpy, convert_to_tensor, get_state_tensors


def _rebase_array(trained: Array, old_base: Array, base: Array, step: float, is_variance: bool) -> Array:
    """Return θ + s (w - θ'). A variance stays positive: it is multiplied by 1 + s (w - θ') / max(w, θ')."""
    dtype = np.promote_types(trained.dtype, np.float32)
    trained, old_base, base = (array.astype(dtype, copy=False) for array in (trained, old_base, base))
    change = trained - old_base
    if is_variance:
        change = change / np.maximum(np.maximum(old_base, trained), np.finfo(dtype).tiny) * base
    return np.asarray(base + step * change)


def _copy_array(array: Array, target: Tensor) -> None:
    target.copy_(convert_to_tensor(array))


@contextmanager
def rebase_model(
    root: nn.Module, spec: ModelSpec, old_base: Mapping[str, Array], base: Mapping[str, Array], age: int
) -> Iterator[dict[str, Array]]:
    """Move the tensors of ``root`` from ``old_base`` to ``base`` until the exit. Yield their own values.

    As in the merge, the change is divided by 1 + ``age``: the newer versions have learned a part of it.
    """
    with use_training_mode(root), ExitStack() as stack:
        tensors, trained = get_state_tensors(root), {}
        for item in spec.tensors:
            if not (item.has_importance or item.role in ("running_mean", "running_var")):
                continue
            name, tensor = item.name, tensors[item.name].detach()
            trained[name] = convert_to_numpy(tensor)
            stack.callback(_copy_array, trained[name], tensor)
            rebased = _rebase_array(
                trained[name], old_base[name], base[name], 1 / (1 + age), item.role == "running_var"
            )
            _copy_array(rebased, tensor)
        yield trained
