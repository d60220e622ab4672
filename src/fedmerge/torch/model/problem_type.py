"""Keeps a transformers model with one label a classifier.

transformers infers ``problem_type="regression"`` from ``num_labels == 1``, stores that in the configuration,
and refuses to load a configuration of one label with ``"single_label_classification"``.
"""

from typing import Any

import torch
from torch import nn

_CLASSIFICATION = "single_label_classification"


def reset_problem_type(config: Any) -> None:
    """Let transformers infer ``problem_type`` again, unless it is a multi-label classification."""
    if getattr(config, "problem_type", None) in ("regression", _CLASSIFICATION):
        config.problem_type = None


def _list_one_label_configs(root: nn.Module) -> list[Any]:
    configs: list[Any] = [vars(module).get("config") for module in root.modules()]
    return [item for item in configs if hasattr(item, "problem_type") and getattr(item, "num_labels", 0) == 1]


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _select_classification(root: nn.Module, *_: Any) -> None:
    for config in _list_one_label_configs(root):
        reset_problem_type(config)
        config.problem_type = config.problem_type or _CLASSIFICATION


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _reset_problem_types(root: nn.Module, *_: Any) -> None:
    for config in _list_one_label_configs(root):
        reset_problem_type(config)


def add_problem_type_hooks(root: nn.Module, weight_name: str) -> None:
    """Select the cross-entropy for the duration of each forward pass, if ``root`` has one label.

    A script can call any ancestor of the classifier's ``weight_name``, and peft bypasses its base model's
    hooks. A module inside a transformers model gets none, because it returns before the loss is computed.
    """
    parts = weight_name.split(".")
    for depth in range(len(parts)):
        module = root.get_submodule(".".join(parts[:depth]))
        if not _list_one_label_configs(module):
            return
        module.register_forward_pre_hook(_select_classification)
        module.register_forward_hook(_reset_problem_types, always_call=True)
        if hasattr(type(module), "config_class"):
            return


def remove_problem_type_hooks(module: nn.Module) -> None:
    for hooks in (module._forward_pre_hooks, module._forward_hooks):
        for key, hook in list(hooks.items()):
            if hook is _select_classification or hook is _reset_problem_types:
                del hooks[key]
                module._forward_hooks_always_called.pop(key, None)
