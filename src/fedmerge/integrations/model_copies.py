"""The copies of a model that a script keeps for EMA or SWA. They must follow it into and out of a round."""

from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.data import DataLoader, Dataset

from fedmerge.integrations.label_rows import LabelOrder, add_loading_hooks, list_class_axes, select_label_rows
from fedmerge.integrations.pretrained_files import convert_pretrained_files, stop_pretrained_conversion
from fedmerge.torch import Member
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.member.label_hook import add_label_hook, remove_label_hook
from fedmerge.torch.member.label_logits import (
    add_logit_hook,
    has_logit_hook,
    remove_logit_hooks,
)
from fedmerge.torch.member.round_state import CurrentRound
from fedmerge.torch.model.state import copy_model_arrays, load_model

_MAX_SEARCH_DEPTH = 4
_MAX_CONTAINER_SIZE = 10_000
_COPY_ATTRIBUTE = "_fedmerge_is_copy"  # After a round, a copy no longer equals the model.


def restore_label_order(model: nn.Module, mapping: ClassMapping | None) -> None:
    """Remove the round's hooks, and leave the classifier with one row for each of the member's labels."""
    remove_logit_hooks(model)
    remove_label_hook(model)
    stop_pretrained_conversion(model)
    if mapping is not None:
        arrays = copy_model_arrays(model).select_classes(mapping.label_names)
        load_model(model, arrays, class_names=mapping.label_names)


def _iterate_objects(holders: Iterable[Any]) -> Iterator[Any]:
    """Yield what the attributes and containers of ``holders`` reach, with the submodules of each module."""
    visited: set[int] = set()
    level = list(holders)
    for _ in range(_MAX_SEARCH_DEPTH + 1):
        level, items = [], level
        for item in items:
            if id(item) in visited or isinstance(item, Member | Dataset | DataLoader | Tensor | type):
                continue
            visited.add(id(item))
            yield item
            if isinstance(item, nn.Module):
                items += item.children()
                level += (value for name, value in vars(item).items() if name not in vars(nn.Module()))
            elif isinstance(item, dict | list | tuple):
                values = item.values() if isinstance(item, dict) else item
                level += values if len(values) <= _MAX_CONTAINER_SIZE else ()
            else:
                level += getattr(item, "__dict__", {}).values()


def _name_tensors(item: Any, model: nn.Module, tensors: Mapping[str, Tensor]) -> dict[str, Tensor]:
    """Return the tensors of ``item`` under the model's names, if it has the form of a copy."""
    named: Any = {}
    if isinstance(item, nn.Module):
        named = item.state_dict(keep_vars=True) if type(item) is type(model) else {}
    elif isinstance(item, dict):
        named = item
    elif isinstance(item, list | tuple):
        parameters = dict(model.named_parameters())
        for names in (parameters, [name for name, value in parameters.items() if value.requires_grad]):
            named = dict(zip(names, item, strict=True)) if len(names) == len(item) else named
    is_copy = all(
        isinstance(value, Tensor)
        and name in tensors
        and value.shape == tensors[name].shape
        and (not value.numel() or value.data_ptr() != tensors[name].data_ptr())
        for name, value in named.items()
    )
    return dict(named) if is_copy else {}


def _mark_copy(item: Any, named: Mapping[str, Tensor]) -> None:
    for value in [item] if isinstance(item, nn.Module) else named.values():
        setattr(value, _COPY_ATTRIBUTE, True)


class ModelCopies:
    """The modules, dictionaries and lists of tensors that ``holders`` reach and that equal ``model``.

    A model with other weights, such as a teacher, is left alone.
    """

    def __init__(self, model: nn.Module, holders: Iterable[Any]) -> None:
        self._model, self._holders = model, list(holders)
        self._copies: list[Any] = []
        self._other_items: list[Any] = []
        tensors = model.state_dict()
        for item, named in self._find_candidates():
            is_copy = any(hasattr(value, _COPY_ATTRIBUTE) for value in (item, *named.values())) or all(
                torch.equal(value.cpu(), tensors[name].to("cpu", value.dtype))
                for name, value in named.items()
            )
            (self._copies if is_copy else self._other_items).append((item, named))

    def _find_candidates(self) -> Iterator[tuple[Any, dict[str, Tensor]]]:
        tensors = self._model.state_dict()
        for item in _iterate_objects(self._holders):
            if named := _name_tensors(item, self._model, tensors):
                yield item, named

    def load_starting_point(self, current: CurrentRound, order: LabelOrder | None) -> None:
        """Give each copy the model's weights, and the logits of the member's labels."""
        tensors, row_names = self._model.state_dict(), None
        if current.mapping is not None and current.mapping.row_names != current.spec.class_names:
            row_names = [*filter(None, current.mapping.row_names)]
        for item, named in self._copies:
            _mark_copy(item, named)
            if isinstance(item, nn.Module):
                remove_logit_hooks(item)
                remove_label_hook(item)
                load_model(item, copy_model_arrays(self._model), class_names=row_names, spec=current.spec)
                add_logit_hook(item, current.spec, current.mapping)
                if order is not None:
                    add_loading_hooks(item, order)
                    convert_pretrained_files(item)
                if current.mapping is not None and current.spec.head is not None:
                    add_label_hook(item, current.mapping)
            else:
                for name, value in named.items():
                    value.data = tensors[name].to(value, copy=True)

    def restore_label_order(self, mapping: ClassMapping | None) -> None:
        """Call it while the model has the catalog's rows. It includes the copies made during the round."""
        other_ids, axes = {id(item) for item, _ in self._other_items}, list_class_axes(self._model)
        for item, named in list(self._find_candidates()):
            if isinstance(item, nn.Module):
                if has_logit_hook(item):
                    restore_label_order(item, mapping)
                    _mark_copy(item, named)
            elif id(item) not in other_ids:
                _mark_copy(item, named)
                for name, value in named.items():
                    if mapping is not None and name in axes:
                        value.data = select_label_rows(value, axes[name], mapping)
