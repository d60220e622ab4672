"""A sample with a few images of every class. With a label index, it loads no other image."""

import logging
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import ArrayLike
from torch import Tensor
from torch.utils import data

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.importance import CLASS_SAMPLE_COUNT
from fedmerge.torch.data.batches import Batch, SelectedSamples, shuffle_across_batches
from fedmerge.torch.data.samplers import (
    can_rebuild_loader,
    get_batch_size,
    has_index_batches,
    include_last_batch,
    list_sample_indices,
    rebuild_loader,
)

logger = logging.getLogger("fedmerge")

_LABEL_ATTRIBUTES = ("targets", "labels")
_MIN_REPORTED_SAMPLE_COUNT = 100_000
# A uniform sample that is expected to hold this many samples of a class practically never has too few.
_AMPLE_SAMPLE_COUNT = 4 * CLASS_SAMPLE_COUNT


def read_dataset_labels(dataset: Any) -> Array | None:
    """Return the label of each index of ``dataset``, or None unless it exposes them without loading.

    A transform may change the labels that the loader yields, so these only tell which samples share a class.
    """
    if isinstance(dataset, data.Subset):
        labels = read_dataset_labels(dataset.dataset)
        return None if labels is None else labels[np.asarray(dataset.indices, np.int64)]
    if isinstance(dataset, data.ConcatDataset):
        parts = [read_dataset_labels(part) for part in dataset.datasets]
        return None if any(part is None for part in parts) else np.concatenate(parts)  # type: ignore[arg-type]
    candidates = [getattr(dataset, name, None) for name in _LABEL_ATTRIBUTES]
    if isinstance(dataset, data.TensorDataset):
        candidates = [*dataset.tensors[1:2]]
    for candidate in candidates:
        if isinstance(candidate, list | tuple | np.ndarray | Tensor) and len(candidate) == len(dataset):
            with suppress(InvalidInputError):
                labels = _convert_labels(candidate)
                if labels.ndim == 1 and labels.dtype.kind != "O":
                    return labels
    return None


def _convert_labels(labels: ArrayLike | Tensor) -> Array:
    try:
        return labels.detach().cpu().numpy() if isinstance(labels, Tensor) else np.asarray(labels)
    except (RuntimeError, TypeError, ValueError) as error:
        raise InvalidInputError(
            "invalid_labels", f"sample_labels cannot be converted to a NumPy array: {error}"
        ) from None


def _rank_within_class(labels: Array) -> Array:
    """Return, for each sample, the number of earlier samples with its label."""
    order = np.argsort(labels, kind="stable")
    ranks = np.empty(len(labels), np.int64)
    ranks[order] = np.arange(len(labels)) - np.searchsorted(labels[order], labels[order])
    return ranks


def create_stratified_loader(
    loader: Iterable[Any],
    sample_labels: ArrayLike | Tensor | None,
    uniform_fraction: float,
    generator: np.random.Generator,
    shuffle: bool = False,
) -> Iterable[Any]:
    """Return a loader of distinct samples, among them ``CLASS_SAMPLE_COUNT`` of each class that has so many.

    It omits classes that a uniform sample of ``uniform_fraction`` covers. Without labels by index, it yields
    every sample. With ``shuffle``, batches mix the classes even if the data set is sorted by class.
    """
    if isinstance(loader, SelectedSamples):
        return loader.read_class_items()
    if not can_rebuild_loader(loader):
        return loader
    indices = list_sample_indices(loader)
    if not indices:
        return include_last_batch(loader, None)
    positions = generator.permutation(len(indices))
    labels = read_dataset_labels(loader.dataset) if sample_labels is None else _convert_labels(sample_labels)
    if labels is not None and labels.shape != (dataset_size := len(loader.dataset),):  # type: ignore[arg-type]
        raise InvalidInputError(
            "invalid_labels",
            f"sample_labels has shape {list(labels.shape)}; expected one label for each of the "
            f"{dataset_size} samples of loader.dataset.",
        )
    if labels is not None and has_index_batches(loader) and isinstance(indices[0], int):
        _, strata, counts = np.unique(labels[np.asarray(indices)[positions]], False, True, True)
        is_rare = counts[strata] * uniform_fraction < _AMPLE_SAMPLE_COUNT
        positions = np.sort(positions[is_rare & (_rank_within_class(strata) < CLASS_SAMPLE_COUNT)])
    elif len(indices) >= _MIN_REPORTED_SAMPLE_COUNT:
        logger.warning(
            "Reading up to %d samples to find every class. Pass sample_labels, or give the data set a "
            "targets attribute, to read only %d per class.",
            len(indices),
            CLASS_SAMPLE_COUNT,
        )
    selected_indices = [indices[position] for position in positions]
    if shuffle and has_index_batches(loader):
        selected_indices = shuffle_across_batches(selected_indices, get_batch_size(loader), generator)
    return rebuild_loader(loader, selected_indices) if selected_indices else ()


def select_class_samples(batches: Iterable[Batch], missing_counts: Array) -> Iterator[Batch]:
    """Yield the first ``missing_counts[c]`` samples of each class c, and stop once all have been found."""
    remaining = missing_counts.copy()
    for batch in batches:
        labels = batch.get_class_indices()
        # A label outside the classifier is selected, so that the statistics report it.
        limits = np.where(labels < len(remaining), remaining.take(labels, mode="clip"), 1)
        rows = np.flatnonzero(_rank_within_class(labels) < limits)
        if rows.size:
            yield batch.select_rows(rows.tolist())
            np.subtract.at(remaining, labels[rows].clip(max=len(remaining) - 1), 1)
        if not remaining.any():
            return
