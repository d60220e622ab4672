"""Turns the member's labels into rows of the catalog for a ``forward`` that applies a margin to them."""

import inspect
from dataclasses import is_dataclass
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves, tree_map_only

from fedmerge.errors import InvalidInputError
from fedmerge.torch.data.batches import LABEL_KEYS
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.model.inference import Arguments
from fedmerge.torch.model.margins import is_placeholder
from fedmerge.torch.model.state import unwrap_model


class LabelHook:
    """The forward hooks for the parameter ``name``, which has ``index`` in the signature.

    A margin needs a valid row for an ignored label, which ``compute_loss`` ignores. A model's own loss would
    train that row, so once it has returned one, other samples of a training batch replace the ignored ones.
    """

    def __init__(self, mapping: ClassMapping, index: int, name: str) -> None:
        self._mapping, self._index, self._name = mapping, index, name
        self._last_labels: Tensor | None = None
        self._returns_loss = False
        self._has_substitutes: Tensor | None = None

    def __call__(self, module: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Arguments | None:
        labels = args[self._index] if self._index < len(args) else kwargs.get(self._name)
        self._has_substitutes = None
        if not isinstance(labels, Tensor) or is_placeholder(labels):
            return None
        self._last_labels = labels
        rows = self._mapping.map_labels(labels)
        if module.training and rows.ndim and rows.numel() == len(rows):  # A soft label needs no substitute.
            if self._returns_loss and bool((is_ignored := rows.flatten() < 0).any()):
                args, kwargs, rows = _replace_samples((args, kwargs, rows), is_ignored)
            self._has_substitutes = (rows < 0).any()
        rows = rows.clamp(min=0)
        if self._index < len(args):
            return (*args[: self._index], rows, *args[self._index + 1 :]), kwargs
        return args, kwargs | {self._name: rows}

    def cancel_wrong_loss(self, _module: nn.Module, _args: object, output: Any) -> None:
        """Give a loss of the model no gradient if it took an ignored label for row 0."""
        if (has_substitutes := self._has_substitutes) is None:
            return
        for value in tree_leaves(vars(output) if is_dataclass(output) else output):
            if isinstance(value, Tensor) and value.ndim == 0 and value.grad_fn is not None:
                self._returns_loss = True
                value.register_hook(lambda gradient: gradient * ~has_substitutes.to(gradient.device))

    def refuse_mapped_labels(self, labels: Tensor, rows: Tensor) -> None:
        """Raise if the model's last call got ``rows`` instead of ``labels``, so they were mapped twice."""
        given = self._last_labels
        if given is not None and torch.equal(given.to(rows), rows) and not torch.equal(labels.to(rows), rows):
            raise InvalidInputError(
                "invalid_labels",
                f"The model's argument {self._name!r} holds rows of the catalog; pass it the labels that "
                "compute_loss gets. Member converts them.",
            )


def _replace_samples(arguments: Any, is_ignored: Tensor) -> Any:
    """Return ``arguments`` with a copy of another sample for each ignored one, if the batch has any other."""
    indices = torch.arange(len(is_ignored), device=is_ignored.device)
    if len(kept := indices[~is_ignored]):
        indices = torch.where(is_ignored, kept[is_ignored.cumsum(0) % len(kept)], indices)

    def select_samples(tensor: Tensor) -> Tensor:
        return tensor[indices.to(tensor.device)] if tensor.shape[:1] == indices.shape else tensor

    return tree_map_only(Tensor, select_samples, arguments)


def add_label_hook(model: nn.Module, mapping: ClassMapping) -> LabelHook | None:
    """Return None if ``forward`` takes no labels."""
    with unwrap_model(model, allow_sharded=True) as root:
        for index, name in enumerate(inspect.signature(root.forward).parameters):
            if index and name in LABEL_KEYS:
                root.register_forward_pre_hook(hook := LabelHook(mapping, index, name), with_kwargs=True)
                root.register_forward_hook(hook.cancel_wrong_loss)
                return hook
    return None


def remove_label_hook(model: nn.Module) -> None:
    """A handle would not do: a copy of the model has the hook too."""
    with unwrap_model(model, allow_sharded=True) as root:
        for key, hook in list(root._forward_pre_hooks.items()):
            if isinstance(hook, LabelHook):
                del root._forward_pre_hooks[key], root._forward_pre_hooks_with_kwargs[key]
        for key, hook in list(root._forward_hooks.items()):
            if isinstance(getattr(hook, "__self__", None), LabelHook):
                del root._forward_hooks[key]
