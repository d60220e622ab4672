"""The adapters that peft's ``merge_adapter`` has added to their layers' weights.

Such a layer skips its adapter, and no state dictionary records that. Members exchange unmerged tensors.
"""

import sys
from typing import Any

from torch import nn

from fedmerge.errors import InvalidInputError


def _find_merged_layers(model: nn.Module) -> dict[str, Any]:
    if (tuners := sys.modules.get("peft.tuners.tuners_utils")) is None:
        return {}
    return {
        name: module
        for name, module in model.named_modules()
        if isinstance(module, tuners.BaseTunerLayer) and module.merged
    }


def unmerge_adapters(model: nn.Module) -> None:
    for layer in _find_merged_layers(model).values():
        layer.unmerge()


def refuse_merged_adapters(model: nn.Module) -> None:
    """Whoever loaded the model's tensors would apply each adapter twice."""
    if name := next(iter(_find_merged_layers(model)), None):
        raise InvalidInputError(
            "unsupported_model",
            f"The adapter of layer {name!r} is merged into its weight; call unmerge_adapter() first.",
        )
