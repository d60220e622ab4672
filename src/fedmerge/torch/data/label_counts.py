"""A first estimate of a loader's size and label counts, from a number of samples that the classes bound."""

from collections import Counter
from collections.abc import Iterable, Sequence, Sized
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from torch.utils import data

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.importance import select_sample_indices
from fedmerge.torch.data.batches import check_label_set
from fedmerge.torch.data.samplers import (
    can_rebuild_loader,
    has_index_batches,
    include_last_batch,
    is_oversampled,
    is_sharded_by_rank,
    list_drawn_indices,
    list_sample_indices,
    pad_indices,
    rebuild_loader,
)
from fedmerge.torch.data.stratification import create_stratified_loader, read_dataset_labels
from fedmerge.torch.data.streams import LabelReader

_PROBE_SAMPLE_COUNT = 64


@dataclass(frozen=True)
class LoaderSummary:
    """One rank's loader.

    Attributes:
        label_counts: How often each label occurred among the inspected samples, in the sampler's proportions.
        sample_count: The distinct labelled samples; None for a stream that exceeds the read limit.
        is_searchable: Whether this rank alone looks up the update's samples, instead of recording them.
        declared_count: The length of a stream that has one.
        is_oversampled: Whether the sampler draws some indices more often than others.
        hides_indices: Whether the loader has indices, but its own ``__iter__`` prevents reading by them.
        distinct_counts: With ``is_oversampled``, how often each label occurred among distinct samples.
    """

    label_counts: Counter[int]
    sample_count: int | None
    is_searchable: bool
    declared_count: int | None = None
    is_oversampled: bool = False
    hides_indices: bool = False
    distinct_counts: Counter[int] | None = None


def summarize_loader(loader: Iterable[Any], read_labels: LabelReader, read_limit: int) -> LoaderSummary:
    """Load about ``read_limit`` samples at most, and almost none if the data set exposes its labels."""
    indices = list_sample_indices(loader)
    if indices and has_index_batches(loader) and can_rebuild_loader(loader):
        summary = _summarize_indexed_loader(loader, indices, read_labels, read_limit)
    else:
        summary = _summarize_stream(loader, indices, read_labels, read_limit)
    label_counts = Counter({label: count for label, count in summary.label_counts.items() if label >= 0})
    check_label_set(summary.label_counts.keys())
    labeled_fraction = label_counts.total() / summary.label_counts.total()
    sample_count = summary.sample_count and max(1, round(summary.sample_count * labeled_fraction))
    return replace(summary, label_counts=label_counts, sample_count=sample_count)


def _summarize_indexed_loader(
    loader: data.DataLoader[Any], indices: Sequence[Any], read_labels: LabelReader, read_limit: int
) -> LoaderSummary:
    def load_labels(selected_indices: Sequence[Any]) -> Array:
        return np.concatenate([read_labels(item) for item in rebuild_loader(loader, selected_indices)])

    def matches_loader(labels: Array) -> bool:
        """A rare value can be missing from an evenly spaced probe, so each distinct value is probed too."""
        first_positions = np.unique(labels[np.asarray(indices)], return_index=True)[1]
        positions = range(0, len(indices), max(1, len(indices) // _PROBE_SAMPLE_COUNT))
        probe = [indices[position] for position in np.union1d(positions, first_positions[:read_limit])]
        probe = pad_indices(loader, probe, indices)
        return np.array_equal(labels[probe], load_labels(probe))

    def count_labels(counted_indices: Sequence[Any]) -> Counter[int]:
        if labels is not None and has_valid_labels:
            return Counter(labels[np.asarray(counted_indices)].astype(np.int64).tolist())
        positions = select_sample_indices(len(counted_indices), read_limit, np.random.default_rng(0))
        return Counter(load_labels([counted_indices[position] for position in positions]).tolist())

    drawn_indices, labels = list_drawn_indices(loader) or indices, read_dataset_labels(loader.dataset)
    has_valid_labels = labels is not None and isinstance(indices[0], int) and matches_loader(labels)
    drawn_counts = count_labels(drawn_indices)
    # Among recorded samples, the augmented copies of an oversampled image would count as distinct images.
    repeats_indices = is_oversampled(loader, drawn_indices, len(indices))
    is_searchable = labels is not None or len(indices) <= read_limit or repeats_indices
    summary = LoaderSummary(drawn_counts, len(indices), is_searchable, None, repeats_indices)
    return replace(summary, distinct_counts=count_labels(indices)) if repeats_indices else summary


def _summarize_stream(
    loader: Iterable[Any], indices: Sequence[Any] | None, read_labels: LabelReader, read_limit: int
) -> LoaderSummary:
    label_counts: Counter[int] = Counter()
    read_count, is_exhausted = 0, True
    for item in include_last_batch(loader, indices):
        if read_count >= read_limit and not isinstance(loader, list | tuple):
            is_exhausted = False
            break
        labels = read_labels(item)
        label_counts.update(labels.tolist())
        read_count += len(labels)
    if indices and isinstance(loader, data.DataLoader) and has_index_batches(loader):
        is_searchable = is_exhausted and not is_sharded_by_rank(loader)
        repeats_indices = is_oversampled(loader, list_drawn_indices(loader) or indices, len(indices))
        return LoaderSummary(label_counts, len(indices), is_searchable, None, repeats_indices, True)
    if is_exhausted:
        return LoaderSummary(label_counts, read_count, True)
    declared_count = None
    if isinstance(loader, data.DataLoader) and loader.batch_size and isinstance(loader.dataset, Sized):
        declared_count = len(loader.dataset)
    return LoaderSummary(label_counts, None, False, declared_count)


def count_distinct_samples(loader: data.DataLoader[Any], read_labels: LabelReader, label_count: int) -> Array:
    """Return float64 [label_count], the samples of each label, of which it may omit those beyond 64.

    If the data set does not expose its labels, this reads all of it.
    """
    counts = np.zeros(label_count)
    for labels in map(read_labels, create_stratified_loader(loader, None, 0, np.random.default_rng(0))):
        np.add.at(counts, labels[(labels >= 0) & (labels < label_count)], 1)
    return counts


def expand_label_counts(counts: Counter[int], label_count: int) -> Array:
    """Return float64 [label_count], or raise if a label is out of range."""
    if (label := max(counts)) >= label_count:
        raise InvalidInputError(
            "invalid_labels", f"loader yields the label {label}; expected 0 to {label_count - 1}."
        )
    return np.bincount(np.array([*counts], np.int64), [*counts.values()], label_count)
