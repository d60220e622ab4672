"""The structure of an optimizer: the wrappers around it, and the copies of the weights that they keep."""

import math
from collections import defaultdict
from collections.abc import Hashable, Mapping, Sequence
from typing import Any

from torch import Tensor
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves
from torch.utils.hooks import RemovableHandle

from fedmerge.errors import InvalidInputError
from fedmerge.torch.model.sharding import gather_tensor


def list_parameters(optimizer: Any) -> list[Tensor]:
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def has_zero_rates(optimizer: Optimizer) -> bool:
    """``torch.distributed.checkpoint`` takes a step at a rate of 0 before it loads, to create the state."""
    return all(group.get("lr") == 0 for group in optimizer.param_groups)


def supports_hooks(optimizer: Any) -> bool:
    """A wrapper often derives from ``Optimizer`` without calling its constructor."""
    return isinstance(optimizer, Optimizer) and "_optimizer_step_pre_hooks" in vars(optimizer)


def replace_hooks(optimizer: Optimizer, purpose: str, *handles: RemovableHandle) -> None:
    """Remove the hooks that any ``Member`` has registered for ``purpose`` before those of ``handles``."""
    handles_by_purpose = vars(optimizer).setdefault("_fedmerge_handles", {})
    for handle in handles_by_purpose.get(purpose, ()):
        handle.remove()
    handles_by_purpose[purpose] = handles


def _is_optimizer(value: Any) -> bool:
    return hasattr(value, "param_groups") and hasattr(value, "step")


def unwrap_optimizer(optimizer: Any) -> list[Any]:
    """Return ``optimizer`` and the optimizers inside it, ending with the one that updates the weights.

    Each holds the next in an attribute, with the same parameters. Whichever methods the training loop calls
    on a wrapper, the innermost ``step`` runs once for each update.
    """
    layers: list[Any] = []
    candidates = [optimizer] if _is_optimizer(optimizer) else []
    while candidates:
        layers.append(candidates[0])
        parameters = set(list_parameters(layers[-1]))
        candidates = [
            value
            for value in vars(layers[-1]).values()
            if _is_optimizer(value) and value not in layers and set(list_parameters(value)) == parameters
        ]
    if not (layers and supports_hooks(layers[-1])):
        raise InvalidInputError(
            "invalid_argument",
            f"optimizer has type {type(optimizer).__name__}, which has no step hooks. Call attach_optimizer "
            "with each torch.optim.Optimizer that it steps.",
        )
    return layers


class WeightCopies:
    """Finds the state from which an optimizer recomputes the weights, such as Lookahead's slow weights.

    A change of the weights lasts only if those copies change too. Libraries name them differently, so they
    are recognised by value: over all parameters, a copy is closer to the weights than either is to 0.
    """

    def __init__(self, wrappers: Sequence[Any]) -> None:
        self._wrappers = wrappers
        self._is_copy: dict[Hashable, bool] = {}

    def find_tensors(self, optimizer: Optimizer) -> Mapping[Tensor, set[Tensor]]:
        """Return the copies of each parameter, in ``optimizer`` and in its wrappers."""
        parameters, copies = list_parameters(optimizer), defaultdict(set)
        for depth, layer in enumerate((*self._wrappers, optimizer)):
            for key, tensors in _index_state(layer, parameters).items():
                if (depth, key) not in self._is_copy:
                    self._is_copy[depth, key] = _approximates_parameters(tensors)
                if self._is_copy[depth, key]:
                    for parameter, tensor in tensors.items():
                        copies[parameter].add(tensor)
        return copies


def _index_state(layer: Any, parameters: Sequence[Tensor]) -> dict[Hashable, dict[Tensor, Tensor]]:
    """Return the tensors that ``layer`` keeps for each parameter, by attribute name and state key."""
    index: dict[Hashable, dict[Tensor, Tensor]] = defaultdict(dict)
    for attribute, value in vars(layer).items():
        if isinstance(value, dict):
            entries = [value.get(parameter) for parameter in parameters]
        elif isinstance(value, list | tuple) and attribute != "param_groups":
            entries = [leaf for leaf in tree_leaves(value) if isinstance(leaf, Tensor)]
        else:
            continue
        for parameter, entry in zip(parameters, entries, strict=False):
            for key, tensor in entry.items() if isinstance(entry, dict) else [(None, entry)]:
                if isinstance(tensor, Tensor) and tensor is not parameter and tensor.shape == parameter.shape:
                    index[attribute, key][parameter] = tensor
    return index


def _approximates_parameters(tensors: Mapping[Tensor, Tensor]) -> bool:
    if not any(parameter.ndim for parameter in tensors):  # A step counter has the shape of a scalar.
        return False
    differences = (tensor.to(parameter) - parameter for parameter, tensor in tensors.items())
    distance, weight_norm, norm = (
        math.hypot(*(float(gather_tensor(tensor.float().norm())) for tensor in group))
        for group in (differences, tensors, tensors.values())
    )
    return distance < min(weight_norm, norm)
