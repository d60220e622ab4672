"""Renumbers a validation set that numbers its classes differently from the training set."""

import unicodedata
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from numbers import Integral
from typing import Any

import numpy as np
from torch import nn
from torch.utils import data

from fedmerge.torch.data.batches import Batch, BatchUnpacker, LabeledBatches
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.model.state import unwrap_model


def _read_classes(loader: Any) -> Sequence[Any]:
    """Return the class of each label, as ``ImageFolder`` or a Hugging Face data set lists them."""
    dataset: Any = getattr(loader, "dataset", None)
    while isinstance(dataset, data.Subset):
        dataset = dataset.dataset
    names = getattr(dataset, "classes", None)
    if names is None and isinstance(features := getattr(dataset, "features", None), dict):
        names = getattr(features.get("labels") or features.get("label"), "names", None)
    if not isinstance(names, list | tuple) or getattr(dataset, "target_transform", None) is not None:
        return ()
    indices = getattr(dataset, "class_to_idx", None)
    if isinstance(indices, dict) and [indices.get(name) for name in names] != list(range(len(names))):
        return ()  # The data set already follows another numbering.
    return names


def _convert_to_names(classes: Sequence[Any]) -> tuple[str, ...]:
    return tuple(unicodedata.normalize("NFC", str(name)) for name in classes)


@dataclass(frozen=True)
class _RenumberedLoader:
    model: nn.Module
    loader: Iterable[Any]
    unpack_batch: BatchUnpacker | None
    mapping: ClassMapping
    classes: Sequence[Any]

    def _read_batches(self) -> Iterator[Batch]:
        with unwrap_model(self.model) as root:
            return iter(LabeledBatches(root, self.loader, self.unpack_batch))

    @cached_property
    def _has_classes_as_labels(self) -> bool:
        """Whether each label is an element of ``classes``, as with ``classes = sorted(set(labels))``."""
        return all(isinstance(item, Integral) for item in self.classes) and all(
            np.isin(batch.get_class_indices(), self.classes).all() for batch in self._read_batches()
        )

    def __iter__(self) -> Iterator[Batch]:
        batches = self._read_batches()
        return batches if self._has_classes_as_labels else self.mapping.map_batches(batches)


def align_validation_labels(
    model: nn.Module,
    loader: Iterable[Any],
    validation_loader: Iterable[Any],
    class_names: Sequence[str] | None,
    unpack_batch: BatchUnpacker | None,
) -> Iterable[Any]:
    """Return ``validation_loader`` with the labels of ``loader``, and without the classes that only it has.

    A data set that numbers the directories that it finds shifts its labels if it lacks one.
    """
    validation_classes = _read_classes(validation_loader)
    validation_names = _convert_to_names(validation_classes)
    names = _convert_to_names(_read_classes(loader)) or class_names
    if (
        not validation_names
        or not names
        or validation_names == names
        or {*names}.isdisjoint(validation_names)
    ):
        return validation_loader
    mapping = ClassMapping(validation_names, tuple(names))
    return _RenumberedLoader(model, validation_loader, unpack_batch, mapping, validation_classes)
