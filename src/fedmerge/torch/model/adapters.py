"""The adapters that peft's ``merge_adapter`` has added to their layers' weights.

Such a layer skips its adapter, and no state dictionary records that. Members exchange trained adapters
unmerged. A frozen adapter that every member merges is a part of the published weights.
"""

import sys
from collections.abc import Mapping
from copy import deepcopy
from typing import Any

import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError

_MAX_DISTANCE_RATIO = 0.5


def _find_merged_layers(model: nn.Module) -> dict[str, Any]:
    if (tuners := sys.modules.get("peft.tuners.tuners_utils")) is None:
        return {}
    return {
        name: module
        for name, module in model.named_modules()
        if isinstance(module, tuners.BaseTunerLayer) and module.merged
    }


def _compute_distance(layer: Any, weight: Tensor) -> float:
    current = layer.get_base_layer().weight.detach()
    return float(torch.dist(current.float(), weight.to(current).float()))


def unmerge_adapters(model: nn.Module, state: Mapping[str, Tensor]) -> None:
    """Unmerge each layer whose base weight in ``state`` is its unmerged one, up to rounding."""
    for name, layer in _find_merged_layers(model).items():
        weight = state.get(f"{name}.base_layer.weight")
        if weight is not None and weight.shape == layer.get_base_layer().weight.shape:
            (unmerged_layer := deepcopy(layer)).unmerge()
            max_distance = _MAX_DISTANCE_RATIO * _compute_distance(layer, weight)
            if _compute_distance(unmerged_layer, weight) > max_distance:
                continue
        layer.unmerge()


def refuse_merged_adapters(model: nn.Module) -> None:
    """Whoever loaded the model's tensors to train them would apply each adapter twice."""
    for name, layer in _find_merged_layers(model).items():
        trainable_names = (key for key, parameter in layer.named_parameters() if parameter.requires_grad)
        if any(key.partition(".")[0] in layer.adapter_layer_names for key in trainable_names):
            raise InvalidInputError(
                "unsupported_model",
                f"The trainable adapter of layer {name!r} is merged into its weight. Call unmerge_adapter() "
                "first, or set the adapter's requires_grad to False if every member merges it.",
            )
