"""Determines which ranks load the same samples, and which hold shards.

Ranks count as copies only if their reads are equal under fixed seeds. A difference proves that they hold
shards only if it is reproducible, so each rank reads its samples twice, and if no reordering explains it.
"""

import sys
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice
from typing import Any

import numpy as np
import torch
from torch.utils import data

from fedmerge.formats.dtypes import Array
from fedmerge.torch.data.fingerprints import compute_checksum, use_fixed_seeds
from fedmerge.torch.data.generators import find_generators, serialize_state
from fedmerge.torch.data.samplers import (
    can_rebuild_loader,
    get_batch_size,
    has_index_batches,
    include_last_batch,
    is_sharded_by_rank,
    list_sample_indices,
    pad_indices,
    rebuild_loader,
)
from fedmerge.torch.data.stratification import read_dataset_labels
from fedmerge.torch.data.streams import LabelReader, LoaderPrefix

FieldReader = Callable[[Any], Iterable[tuple[Hashable, Any]]]
"""Returns the key and the value of each field of a loader's item."""


@dataclass
class LoaderFingerprint:
    """One read of a loader. ``checksums`` has an entry for each field of its items.

    ``checksums`` ignores zero padding on the right, and ``reversed_checksums`` on the left.
    The label checksums cover the labels that the data set exposes, or else those that were read.
    """

    index_checksum: int
    checksums: Counter[Hashable] = field(default_factory=Counter, compare=False)
    reversed_checksums: Counter[Hashable] = field(default_factory=Counter, compare=False)
    label_order_checksum: int = field(default=0, compare=False)
    label_count_checksum: int = 0


def compute_loader_fingerprints(
    loader: Iterable[Any],
    read_labels: LabelReader,
    read_fields: FieldReader,
    read_limit: int,
    has_known_size: bool,
) -> list[LoaderFingerprint]:
    """Read the same ``read_limit`` samples twice; a list is read whole.

    Without ``has_known_size`` there is one read, because the next one may yield other samples of the stream.
    """
    with use_fixed_seeds(loader):  # Ranks seed their samplers and augmentations differently.
        indices = list_sample_indices(loader)
    if indices and has_index_batches(loader) and is_sharded_by_rank(loader):
        return [LoaderFingerprint(len(indices))]
    index_checksum = _compute_index_checksum(loader, indices) if indices else 0
    exposed_labels = read_dataset_labels(getattr(loader, "dataset", None)) if indices else None
    if indices and can_rebuild_loader(loader):
        if len(indices) >= read_limit:
            indices = pad_indices(loader, indices[:: len(indices) // read_limit + 1], indices)
        elif _requires_padding(loader, indices, read_fields):
            indices = pad_indices(loader, indices, indices)
    items = LoaderPrefix(
        include_last_batch(loader, indices),
        read_labels,
        sys.maxsize if isinstance(loader, list | tuple) else read_limit,
    )
    generators = _order_generators(loader, items, read_fields)
    fingerprints = [LoaderFingerprint(index_checksum) for _ in range(2 if has_known_size else 1)]
    for fingerprint in fingerprints:
        loaded_labels: list[int] = []
        with use_fixed_seeds(*generators, loader, read_fields):
            for item in items:
                loaded_labels += read_labels(item).tolist()
                for key, value in read_fields(item):
                    fingerprint.checksums[key] += compute_checksum(value)
                    fingerprint.reversed_checksums[key] += compute_checksum(value, reverses_rows=True)
        labels: Array = np.array(loaded_labels) if exposed_labels is None else exposed_labels
        fingerprint.label_order_checksum = compute_checksum(labels.tobytes())
        fingerprint.label_count_checksum = compute_checksum(np.sort(labels).tobytes())
    return fingerprints


def _requires_padding(loader: data.DataLoader[Any], indices: Sequence[Any], read_fields: FieldReader) -> bool:
    """Return whether the short last batch raises. Padding makes reordered copies differ."""
    if not has_index_batches(loader):
        return False

    def read_samples(sample_indices: Sequence[Any]) -> None:
        for item in rebuild_loader(loader, sample_indices):
            read_fields(item)

    with use_fixed_seeds(loader, read_fields):
        start_index = len(indices) - len(indices) % get_batch_size(loader)
        for _ in range(2):  # A transient error would make only this rank pad.
            with suppress(Exception):
                read_samples(indices[start_index:])
                return False
            # This raises an error that does not depend on the batch size.
            read_samples(pad_indices(loader, indices, indices)[start_index:])
    return True


def _order_generators(loader: Iterable[Any], items: Iterable[Any], read_fields: FieldReader) -> list[Any]:
    """Sort the generators that the first of ``items`` advances first, so that unused ones shift no seed.

    Those of ``loader`` come next, because its workers advance only copies of them.
    """
    generators = [*find_generators([loader]), *find_generators([read_fields]), *torch.cuda.default_generators]
    with use_fixed_seeds(*generators):
        states = {id(generator): serialize_state(generator) for generator in generators}
        for item in islice(items, 1):
            read_fields(item)
        return sorted(generators, key=lambda generator: serialize_state(generator) == states[id(generator)])


def _compute_index_checksum(loader: Any, indices: Sequence[Any]) -> int:
    """Cover the indices, mapped through each ``Subset``."""
    dataset = loader.dataset
    while isinstance(dataset, data.Subset):
        indices = np.asarray(dataset.indices)[np.asarray(indices)].tolist()
        dataset = dataset.dataset
    return compute_checksum(repr(sorted(indices)))


def _list_different_fields(first: LoaderFingerprint, second: LoaderFingerprint) -> list[Hashable]:
    return [
        key
        for key in {*first.checksums, *second.checksums}
        if first.checksums[key] != second.checksums[key]
        and first.reversed_checksums[key] != second.reversed_checksums[key]
    ]


def _is_copy(first: Sequence[LoaderFingerprint], second: Sequence[LoaderFingerprint]) -> bool:
    return first[0] == second[0] and not _list_different_fields(first[0], second[0])


def _may_be_copy(first: Sequence[LoaderFingerprint], second: Sequence[LoaderFingerprint]) -> bool:
    """Return whether the order of the samples, or randomness within a rank, may explain all differences."""
    if first[0].index_checksum != second[0].index_checksum:
        return False
    if first[0].label_count_checksum == second[0].label_count_checksum:
        if first[0].label_order_checksum != second[0].label_order_checksum:
            return True
    elif all(reads[0].label_count_checksum == reads[-1].label_count_checksum for reads in (first, second)):
        return False
    return all(
        any(reads[0].checksums[key] != reads[-1].checksums[key] for reads in (first, second))
        for key in _list_different_fields(first[0], second[0])
    )


def select_shard_ranks(fingerprints: Sequence[Sequence[LoaderFingerprint]]) -> tuple[list[int], int]:
    """Return the lowest rank of each distinct shard, and the most of these that may hold the same samples.

    ``fingerprints`` is indexed by rank.
    """
    shards: dict[int, Sequence[LoaderFingerprint]] = {}
    for rank, reads in enumerate(fingerprints):
        if not any(_is_copy(reads, other) for other in shards.values()):
            shards[rank] = reads
    copy_counts = (sum(_may_be_copy(reads, other) for other in shards.values()) for reads in shards.values())
    return list(shards), max(copy_counts)
