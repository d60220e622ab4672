"""Converts state dictionaries between the catalog's rows, which a model has in a round, and the labels'.

``state_dict`` keeps the catalog's rows, because an EMA updates its tensors in place. The callbacks convert
what they write for the script, and ``load_state_dict`` converts it back.
journal/design/callback-class-order.md has the alternatives.
"""

import hashlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple, Self

import torch
from torch import Tensor, nn

from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.member.label_logits import LoadingHook, find_label_rows
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.model.classifier_rows import get_original_name, get_recorded_classes
from fedmerge.torch.model.state import unwrap_model


def list_class_axes(model: nn.Module) -> dict[str, int]:
    """Return the axis of the classes in each tensor that has one, including peft's unused original."""
    with unwrap_model(model) as root:
        names = get_recorded_classes(root)[1]
    originals = {get_original_name(name): name for name in names}
    return {key: names.get_axis(name) for key, name in (*originals.items(), *zip(names, names, strict=True))}


def select_label_rows(tensor: Tensor, axis: int, mapping: ClassMapping) -> Tensor:
    """Return the rows of the member's labels. A class that the catalog lacks gets the mean row."""
    rows, tensor = find_label_rows(mapping).to(tensor.device), tensor.detach()
    if (rows < 0).any():
        tensor = torch.cat([tensor, tensor.mean(dim=axis, keepdim=True)], dim=axis)
    return tensor.index_select(axis, rows % tensor.shape[axis])


def _compute_digest(tensor: Tensor) -> str:
    values = tensor.detach().cpu().contiguous().flatten().view(torch.uint8)
    return hashlib.sha256(values.numpy().data).hexdigest()


class LabelOrder:
    """Tells the two orders apart by their row counts.

    With equal counts, the model has the labels' order, unless the script or an earlier release has started
    the round. Then only a tensor's digest tells, and the file ``path`` keeps those for a restart.
    """

    def __init__(self, mapping: ClassMapping, path: Path, is_continued: bool) -> None:
        self.mapping, self._path, ranks = mapping, path, RankGroup()
        self._is_writer = ranks.rank == 0
        self._is_model_order = mapping.label_names == mapping.row_names

        def read_digests() -> set[str]:
            if not is_continued:
                path.unlink(missing_ok=True)
            return set(path.read_text().split()) if path.exists() else set()

        self._digests = ranks.run_on_first_rank(read_digests)

    def __deepcopy__(self, memo: dict[int, Any]) -> Self:
        return self

    @property
    def _has_equal_counts(self) -> bool:
        return len(self.mapping.label_names) == len(self.mapping.row_names)

    def has_label_rows(self, tensor: Tensor, axis: int) -> bool:
        if tensor.shape[axis : axis + 1] != (len(self.mapping.label_names),):
            return False
        return not self._has_equal_counts or _compute_digest(tensor) in self._digests

    def select_rows(self, tensor: Tensor, axis: int) -> Tensor:
        """Return the labels' rows of a tensor with the catalog's, and any other tensor itself."""
        if tensor.shape[axis : axis + 1] != (len(self.mapping.row_names),):
            return tensor
        if self._is_model_order or self.has_label_rows(tensor, axis):
            return tensor
        selected = select_label_rows(tensor, axis, self.mapping)
        if self._has_equal_counts and (digest := _compute_digest(selected)) not in self._digests:
            self._digests.add(digest)
            if self._is_writer:
                self._path.parent.mkdir(parents=True, exist_ok=True)
                with self._path.open("a") as file:
                    file.write(f"\n{digest}")
        return selected

    def expand_rows(self, tensor: Tensor, axis: int, current: Tensor) -> Tensor:
        """Return ``current``, which has the catalog's rows, with those of the labels from ``tensor``."""
        rows = find_label_rows(self.mapping).to(current.device)
        labels = (rows >= 0).nonzero().flatten()
        return current.detach().index_copy(axis, rows[labels], tensor.to(current).index_select(axis, labels))


class _ClassTensorHook(LoadingHook):
    """Marks a module's tensor ``name`` as one with the catalog's rows, and loads the labels' rows into it."""

    def __init__(self, name: str, axis: int, order: LabelOrder) -> None:
        self.name, self.axis, self.order = name, axis, order

    def __call__(self, module: nn.Module, state: dict[str, Any], prefix: str, *_: Any) -> None:
        tensor, current = state.get(prefix + self.name), getattr(module, self.name)
        has_catalog_rows = current.shape[self.axis] == len(self.order.mapping.row_names)
        if has_catalog_rows and isinstance(tensor, Tensor) and self.order.has_label_rows(tensor, self.axis):
            state[prefix + self.name] = self.order.expand_rows(tensor, self.axis, current)


def add_loading_hooks(model: nn.Module, order: LabelOrder) -> None:
    """They last as long as the model's ``LogitHook``."""
    axes = list_class_axes(model)
    with unwrap_model(model) as root:
        for key in (axes.keys() & root.state_dict().keys()) - find_class_tensors(root).keys():
            path, _, name = key.rpartition(".")
            hook = _ClassTensorHook(name, axes[key], order)
            root.get_submodule(path).register_load_state_dict_pre_hook(hook)


class ClassTensor(NamedTuple):
    axis: int
    order: LabelOrder


def find_class_tensors(module: nn.Module) -> dict[str, ClassTensor]:
    """Return the entries of the state dictionary that have the catalog's rows in place of the labels'."""
    return {
        f"{prefix}.{hook.name}".lstrip("."): ClassTensor(hook.axis, hook.order)
        for prefix, item in module.named_modules(remove_duplicate=False)
        for wrapper in item._load_state_dict_pre_hooks.values()
        if isinstance(hook := getattr(wrapper, "hook", None), _ClassTensorHook)
    }


def find_label_order(module: nn.Module) -> LabelOrder | None:
    return next((item.order for item in find_class_tensors(module).values()), None)


def convert_to_label_rows(state: Mapping[str, Any], tensors: Mapping[str, ClassTensor]) -> dict[str, Tensor]:
    """Return the entries of ``state`` that differ in the order of the labels."""
    selected = {
        key: item.order.select_rows(state[key], item.axis)
        for key, item in tensors.items()
        if isinstance(state.get(key), Tensor)
    }
    return {key: tensor for key, tensor in selected.items() if tensor is not state[key]}
