"""Turns the member's labels into rows of the catalog for a ``forward`` that applies a margin to them."""

import inspect
from collections.abc import MutableMapping
from typing import Any

import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.torch.data.batches import LABEL_KEYS
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.model.inference import Arguments
from fedmerge.torch.model.margins import is_placeholder
from fedmerge.torch.model.state import unwrap_model

_IGNORE_INDEX = -100  # The default of PyTorch's losses.


class LabelHook:
    """The forward hooks for the parameter ``name``, which has ``index`` in the signature.

    A margin needs a valid row for an ignored label, which the caller's loss ignores. A model that returns
    its own loss gets a negative label instead, from its second call on.
    """

    def __init__(self, mapping: ClassMapping, index: int, name: str) -> None:
        self._mapping, self._index, self._name = mapping, index, name
        self._last_labels: Tensor | None = None
        self._returns_loss = False
        self._has_substitutes: Tensor | None = None

    def __call__(self, _module: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Arguments | None:
        labels = args[self._index] if self._index < len(args) else kwargs.get(self._name)
        self._has_substitutes = None
        if not isinstance(labels, Tensor) or is_placeholder(labels):
            return None
        self._last_labels = labels
        rows = self._mapping.map_labels(labels)
        if rows.ndim > 1 and rows.shape[1] > 1:
            rows = rows.clamp(min=0)  # An ignored soft label has no target.
        elif self._returns_loss:
            rows = rows.masked_fill((rows < 0) & (labels >= 0), _IGNORE_INDEX)
        else:
            rows, self._has_substitutes = rows.clamp(min=0), (rows < 0).any()
        if self._index < len(args):
            return (*args[: self._index], rows, *args[self._index + 1 :]), kwargs
        return args, kwargs | {self._name: rows}

    def cancel_wrong_loss(self, _module: nn.Module, _args: object, output: Any) -> Any:
        """Give a loss of the model no gradient if it took an ignored label for row 0."""
        if self._has_substitutes is None:
            return output
        if isinstance(output, MutableMapping):
            loss = output.get("loss")
        else:
            loss = output[0] if type(output) in (tuple, list) and output else output
        if not (isinstance(loss, Tensor) and loss.ndim == 0):
            return output
        self._returns_loss, loss = True, loss * ~self._has_substitutes.to(loss.device)
        if isinstance(output, MutableMapping):
            output["loss"] = loss
            return output
        return loss if isinstance(output, Tensor) else type(output)([loss, *output[1:]])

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
