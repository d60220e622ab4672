"""Calls a model whose ``forward`` needs the labels for a margin, as ArcFace does, and removes that margin."""

import inspect
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from fedmerge.torch.data.batches import LABEL_KEYS
from fedmerge.torch.data.copying import copy_item
from fedmerge.torch.model.operations import PRODUCTS, Call, DependencyMode
from fedmerge.torch.model.snapshots import preserve_attributes

_TOLERANCE = 0.02  # Several rounding errors of bfloat16.
_PLACEHOLDER_ATTRIBUTE = "_fedmerge_placeholder"

_needs_labels: WeakKeyDictionary[nn.Module, bool] = WeakKeyDictionary()


class _ProductRecorder(DependencyMode):
    """Keeps the last matrix product, as it was before the labels, this mode's sources, could change it."""

    def __init__(self) -> None:
        super().__init__()
        self.product: Tensor | None = None
        self.product_count = 0
        self._is_copied = False

    def handle_call(self, call: Call) -> Any:
        reads_labels = self.reads_sources(call)
        if reads_labels and self.product is not None and not self._is_copied:
            self.product, self._is_copied = self.product.clone(), True
        result = call.run()
        if call.name in PRODUCTS and not reads_labels:
            self.product, self._is_copied = result, False
            self.product_count += 1
        return result


def find_label_parameter(model: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any]) -> str | None:
    """Return the name of the missing labels, if ``model`` fails or stops before its head without them."""
    unbound_names = list(inspect.signature(model.forward).parameters)[len(args) :]
    name = next((name for name in unbound_names if name in LABEL_KEYS and name not in kwargs), None)
    if name is not None and model not in _needs_labels:
        plain_count, _ = _probe_model(model, None, args, kwargs)
        count, has_logits = _probe_model(model, name, args, kwargs)
        if not (plain_count or count):  # The inputs are invalid, which the caller's own pass reports.
            return None
        _needs_labels[model] = has_logits and count > plain_count
    return name if name is not None and _needs_labels[model] else None


def create_placeholder_labels(arguments: Any) -> Tensor:
    """Return the label 0 for each sample in ``arguments``."""
    inputs = next(leaf for leaf in tree_leaves(arguments) if isinstance(leaf, Tensor))
    labels = torch.zeros(len(inputs), dtype=torch.long, device=inputs.device)
    setattr(labels, _PLACEHOLDER_ATTRIBUTE, True)
    return labels


def is_placeholder(labels: Tensor) -> bool:
    return hasattr(labels, _PLACEHOLDER_ATTRIBUTE)


def call_without_margin(label_parameter: str, model: nn.Module, /, *args: Any, **kwargs: Any) -> Tensor:
    """Return the logits [N, C] that ``model`` gives to the classes other than a sample's label."""
    recorder, outputs = _record_product(model, label_parameter, args, kwargs)
    assert recorder.product is not None
    return _scale_product(recorder.product, outputs[0])


def _record_product(
    model: nn.Module, label_parameter: str | None, args: tuple[Any, ...], kwargs: dict[str, Any]
) -> tuple[_ProductRecorder, list[Tensor]]:
    """Also return the outputs that have the shape of the last product."""
    labels = {label_parameter: create_placeholder_labels((args, kwargs))} if label_parameter else {}
    recorder = _ProductRecorder()
    recorder.mark_sources(labels.values())
    with recorder:
        output = model(*args, **kwargs, **labels)
    shape = None if recorder.product is None else recorder.product.shape
    return recorder, [
        leaf for leaf in tree_leaves(output) if isinstance(leaf, Tensor) and leaf.shape == shape
    ]


def _scale_product(product: Tensor, logits: Tensor) -> Tensor:
    """Return the multiple of each row of ``product`` that is nearest to ``logits`` outside column 0."""
    others = product[:, 1:].float()
    squares = others.square().sum(dim=1, keepdim=True).clamp(min=torch.finfo(torch.float32).tiny)
    return product * ((logits[:, 1:] * others).sum(dim=1, keepdim=True) / squares).to(product.dtype)


@torch.no_grad()
def _probe_model(
    model: nn.Module, label_parameter: str | None, args: tuple[Any, ...], kwargs: dict[str, Any]
) -> tuple[int, bool]:
    """Return the number of products in a pass, or 0 if it fails, and whether the last gives the logits."""
    with preserve_attributes(model):
        try:
            recorder, outputs = _record_product(model, label_parameter, *copy_item((args, kwargs)))
        except torch.OutOfMemoryError:
            raise
        except Exception:  # The model's own code can raise any type.
            return 0, False
    if recorder.product is None or recorder.product.ndim != 2 or not outputs:
        return recorder.product_count, False
    error = (_scale_product(recorder.product, outputs[0]) - outputs[0])[:, 1:].norm()
    return recorder.product_count, bool(error <= _TOLERANCE * outputs[0][:, 1:].norm())
