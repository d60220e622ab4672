"""Turns the member's labels into rows of the catalog for a ``forward`` that applies a margin to them."""

import inspect
from typing import Any

import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.torch.data.batches import LABEL_KEYS
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.model.inference import Arguments
from fedmerge.torch.model.margins import is_placeholder
from fedmerge.torch.model.state import unwrap_model


class LabelHook:
    """A forward pre-hook for the parameter ``name``, which has ``index`` in the signature."""

    def __init__(self, mapping: ClassMapping, index: int, name: str) -> None:
        self._mapping, self._index, self._name = mapping, index, name
        self._last_labels: Tensor | None = None

    def __call__(self, _module: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Arguments | None:
        labels = args[self._index] if self._index < len(args) else kwargs.get(self._name)
        if not isinstance(labels, Tensor) or is_placeholder(labels):
            return None
        self._last_labels = labels
        rows = self._mapping.map_labels(labels).clamp(min=0)  # The loss ignores a label without a row.
        if self._index < len(args):
            return (*args[: self._index], rows, *args[self._index + 1 :]), kwargs
        return args, kwargs | {self._name: rows}

    def refuse_mapped_labels(self, labels: Tensor, rows: Tensor) -> None:
        """Raise if the model's last call got ``rows`` instead of ``labels``, so they were mapped twice."""
        given = self._last_labels
        if given is not None and torch.equal(given.to(rows), rows) and not torch.equal(labels.to(rows), rows):
            raise InvalidInputError(
                "invalid_labels",
                f"The model's argument {self._name!r} holds rows of the catalog; pass it the labels that "
                "compute_loss gets. Member converts them.",
            )


def add_label_hook(model: nn.Module, mapping: ClassMapping) -> LabelHook | None:
    """Return None if ``forward`` takes no labels."""
    with unwrap_model(model, allow_sharded=True) as root:
        for index, name in enumerate(inspect.signature(root.forward).parameters):
            if index and name in LABEL_KEYS:
                root.register_forward_pre_hook(hook := LabelHook(mapping, index, name), with_kwargs=True)
                return hook
    return None


def remove_label_hook(model: nn.Module) -> None:
    """A handle would not do: a copy of the model has the hook too."""
    with unwrap_model(model, allow_sharded=True) as root:
        for key, hook in list(root._forward_pre_hooks.items()):
            if isinstance(hook, LabelHook):
                del root._forward_pre_hooks[key], root._forward_pre_hooks_with_kwargs[key]
