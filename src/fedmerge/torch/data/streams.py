"""Bounds the reading of a stream whose size is known, so that it may be endless."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.importance import CLASS_SAMPLE_COUNT
from fedmerge.torch.data.batches import SelectedSamples, check_reiterable
from fedmerge.torch.data.samplers import (
    can_rebuild_loader,
    include_last_batch,
    is_indexed_loader,
    list_epoch_batches,
    list_sample_indices,
    skip_unreadable_samples,
)

LabelReader = Callable[[Any], Array]
"""Returns the int64 label of each sample of a loader's item."""


@dataclass(frozen=True)
class LoaderPrefix:
    """The first items of ``loader``, until they hold ``sample_limit`` labelled samples.

    It has at least ``min_item_count`` items, if ``loader`` has.
    """

    loader: Iterable[Any]
    read_labels: LabelReader
    sample_limit: int
    min_item_count: int = 0

    def __iter__(self) -> Iterator[Any]:
        indices = list_sample_indices(self.loader) if getattr(self.loader, "drop_last", False) else None
        sample_count = 0
        for item_count, item in enumerate(
            skip_unreadable_samples(include_last_batch(self.loader, indices)), 1
        ):
            sample_count += int(np.count_nonzero(self.read_labels(item) >= 0))
            yield item
            if sample_count >= self.sample_limit and item_count >= self.min_item_count:
                return


def limit_epoch(loader: Iterable[Any], read_labels: LabelReader) -> Iterable[Any]:
    """End an indexed loader that cannot be read by index, and may be endless, after one epoch.

    ``__iter__`` may split or extend the batches, so the epoch has at least their number and their samples.
    Any other loader is returned as it is.
    """
    if not is_indexed_loader(loader) or (can_rebuild_loader(loader) and list_sample_indices(loader)):
        return loader
    batches = list_epoch_batches(loader)
    return LoaderPrefix(loader, read_labels, sum(map(len, batches)), len(batches))


def limit_stream(
    loader: Iterable[Any],
    read_labels: LabelReader,
    sample_count: int | None,
    label_counts: Array | None = None,
    min_sample_count: int = 0,
) -> Iterable[Any]:
    """Return the first ``sample_count`` samples of a stream, or one epoch of any other loader.

    With ``label_counts``, a shorter prefix suffices once it has ``min_sample_count`` samples and represents
    every label: by the samples that the class statistics need, and by half of the label's expected share.
    """
    check_reiterable(loader, "loader")
    is_bounded = isinstance(loader, list | tuple | SelectedSamples | LoaderPrefix)
    if not sample_count or is_bounded:
        return loader
    if is_indexed_loader(loader):
        return limit_epoch(loader, read_labels)
    prefix = LoaderPrefix(loader, read_labels, sample_count)
    if label_counts is not None and label_counts.any():
        shares, counts = label_counts / label_counts.sum(), np.zeros(len(label_counts), np.int64)
        required_counts = np.minimum(np.rint(shares * sample_count), CLASS_SAMPLE_COUNT)
        for labels in map(read_labels, prefix):
            np.add.at(counts, labels[(labels >= 0) & (labels < len(counts))], 1)
            total = int(counts.sum())
            if (
                total >= min_sample_count
                and (counts >= np.maximum(required_counts, shares * total / 2)).all()
            ):
                return LoaderPrefix(loader, read_labels, total)
    return prefix
