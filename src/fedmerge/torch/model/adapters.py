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


def list_merged_adapters(model: nn.Module) -> dict[str, list[str]]:
    return {name: list(layer.merged_adapters) for name, layer in _find_merged_layers(model).items()}


def _compute_distance(layer: Any, weight: Tensor) -> float:
    current = layer.get_base_layer().weight.detach()
    return float(torch.dist(current.float(), weight.to(current).float()))


def _has_trainable_adapter(layer: Any) -> bool:
    trainable_names = (name for name, parameter in layer.named_parameters() if parameter.requires_grad)
    return any(name.partition(".")[0] in layer.adapter_layer_names for name in trainable_names)


def _contains_adapter(layer: Any, weight: Tensor) -> bool:
    """Whether the published ``weight`` contains the adapter that ``layer`` has merged.

    If it is neither the merged nor the unmerged weight, it can contain only a frozen adapter, because
    ``refuse_merged_adapters`` lets no other be published.
    """
    if weight.shape != layer.get_base_layer().weight.shape:
        return False
    (unmerged_layer := deepcopy(layer)).unmerge()
    merged_distance, unmerged_distance = (_compute_distance(item, weight) for item in (layer, unmerged_layer))
    if unmerged_distance <= _MAX_DISTANCE_RATIO * merged_distance:
        return False
    return merged_distance <= _MAX_DISTANCE_RATIO * unmerged_distance or not _has_trainable_adapter(layer)


def unmerge_adapters(model: nn.Module, state: Mapping[str, Tensor]) -> None:
    """Unmerge each layer whose base weight in ``state`` does not contain its adapter."""
    for name, layer in _find_merged_layers(model).items():
        weight = state.get(f"{name}.base_layer.weight")
        if weight is None or not _contains_adapter(layer, weight):
            layer.unmerge()


def refuse_merged_adapters(model: nn.Module) -> None:
    """Whoever loaded the model's tensors to train them would apply each adapter twice."""
    for name, layer in _find_merged_layers(model).items():
        if _has_trainable_adapter(layer):
            raise InvalidInputError(
                "unsupported_model",
                f"The trainable adapter of layer {name!r} is merged into its weight. Call unmerge_adapter() "
                "first, or set the adapter's requires_grad to False if every member merges it.",
            )


def refuse_merged_inference_model(model: nn.Module) -> None:
    """``PeftModel.from_pretrained`` freezes every parameter, including the adapters that members train."""
    names = list(_find_merged_layers(model))
    if names and not any(parameter.requires_grad for parameter in model.parameters()):
        raise InvalidInputError(
            "unsupported_model",
            f"The adapter of layer {names[0]!r} is merged into its weight, and every parameter is frozen, as "
            "after PeftModel.from_pretrained. Call unmerge_adapter() first. If every member merges the "
            "adapter, set requires_grad to True for the parameters that they train.",
        )
