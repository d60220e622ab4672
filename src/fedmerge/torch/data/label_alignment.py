"""Renumbers a validation set that numbers its classes differently from the training set."""

import unicodedata
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import islice
from numbers import Integral
from typing import Any

from torch import nn
from torch.utils import data

from fedmerge.errors import InvalidInputError
from fedmerge.torch.data.batches import Batch, BatchUnpacker, LabeledBatches
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.model.state import unwrap_model

_MAX_TRAINING_LABEL_COUNT = 100_000  # The training loader may be infinite.


def _get_dataset(loader: Any) -> Any:
    dataset = getattr(loader, "dataset", None)
    while isinstance(dataset, data.Subset):
        dataset = dataset.dataset
    return dataset


def _read_classes(loader: Any) -> Sequence[Any]:
    """Return the class of each label, as ``ImageFolder`` or a Hugging Face data set lists them."""
    dataset = _get_dataset(loader)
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
    training_loader: Iterable[Any]
    training_classes: Sequence[Any]

    def _read_batches(self, loader: Iterable[Any]) -> Iterator[Batch]:
        with unwrap_model(self.model) as root:
            return iter(LabeledBatches(root, loader, self.unpack_batch))

    def _read_labels(self, loader: Iterable[Any]) -> Iterator[int]:
        for batch in self._read_batches(loader):
            yield from batch.get_class_indices().tolist()

    @cached_property
    def _has_classes_as_labels(self) -> bool:
        """Whether the labels are elements of ``classes``, as with ``sorted(set(labels))``, and not indices.

        Labels that are valid as both are refused, unless both readings give the same classes.
        """
        if not all(isinstance(item, Integral) for item in self.classes):
            return False
        labels = set(self._read_labels(self.loader))
        if not labels.issubset(self.classes):
            return False
        if any(label >= len(self.classes) for label in labels):
            return True
        if hasattr(_get_dataset(self.loader), "class_to_idx"):
            return False
        training_labels = set(islice(self._read_labels(self.training_loader), _MAX_TRAINING_LABEL_COUNT))
        if any(label >= len(self.mapping.row_names) for label in training_labels):
            return True
        if self.training_classes and not training_labels.issubset(self.training_classes):
            return False
        if any(self.mapping.label_rows[label] != label for label in labels):
            raise InvalidInputError(
                "invalid_labels",
                "The labels of validation_loader can be the elements of its data set's integer classes, or "
                "indices into them, and loader has other classes. If they are indices, give that data set a "
                "class_to_idx. Otherwise give it the classes of loader.dataset.",
            )
        return True

    def __iter__(self) -> Iterator[Batch]:
        batches = self._read_batches(self.loader)
        return batches if self._has_classes_as_labels else self.mapping.map_batches(batches)


def get_original_loader(loader: Iterable[Any]) -> Iterable[Any]:
    """Return the ``validation_loader`` for which ``align_validation_labels`` has returned ``loader``."""
    return loader.loader if isinstance(loader, _RenumberedLoader) else loader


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
    training_classes, validation_classes = _read_classes(loader), _read_classes(validation_loader)
    validation_names = _convert_to_names(validation_classes)
    names = _convert_to_names(training_classes) or class_names
    if (
        not validation_names
        or not names
        or validation_names == names
        or {*names}.isdisjoint(validation_names)
    ):
        return validation_loader
    mapping = ClassMapping(validation_names, tuple(names))
    return _RenumberedLoader(
        model, validation_loader, unpack_batch, mapping, validation_classes, loader, training_classes
    )
