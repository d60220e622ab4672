"""Determines which ranks load the same samples, and which hold shards.

An augmentation with its own generator makes equal samples differ. So each rank reads its samples twice, and
two ranks hold shards only if their reads differ more than the two reads of one rank.
"""

import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import product
from typing import Any

import numpy as np
from torch.utils import data

from fedmerge.torch.data.fingerprints import compute_checksum, compute_row_means, use_fixed_seeds
from fedmerge.torch.data.samplers import (
    has_index_batches,
    include_last_batch,
    is_sharded_by_rank,
    list_sample_indices,
)
from fedmerge.torch.data.stratification import read_dataset_labels
from fedmerge.torch.data.streams import LabelReader, LoaderPrefix

FieldReader = Callable[[Any], Iterable[tuple[Hashable, Any]]]
"""Returns the key and the value of each field of a loader's item."""

# The expected ratio is 1 for independently augmented copies of the same samples.
_MAX_COPY_DISTANCE_RATIO = 1.5


@dataclass(frozen=True)
class LoaderFingerprint:
    """One read of a loader. ``checksums`` and ``row_means`` have an entry for each field of its items."""

    index_checksum: int
    checksums: Counter[Hashable] = field(default_factory=Counter)
    row_means: defaultdict[Hashable, list[float]] = field(default_factory=lambda: defaultdict(list))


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
    with use_fixed_seeds():  # Ranks seed their samplers and augmentations differently.
        indices = list_sample_indices(loader)
    if indices and has_index_batches(loader) and is_sharded_by_rank(loader):
        return [LoaderFingerprint(len(indices))]
    index_checksum = _compute_index_checksum(loader, indices) if indices else 0
    items = LoaderPrefix(
        include_last_batch(loader, indices and indices[:: len(indices) // read_limit + 1]),
        read_labels,
        sys.maxsize if isinstance(loader, list | tuple) else read_limit,
    )
    fingerprints = [LoaderFingerprint(index_checksum) for _ in range(2 if has_known_size else 1)]
    for fingerprint in fingerprints:
        with use_fixed_seeds():
            for key, value in (pair for item in items for pair in read_fields(item)):
                fingerprint.checksums[key] += compute_checksum(value)
                if len(fingerprint.row_means[key]) < read_limit:
                    fingerprint.row_means[key] += compute_row_means(value)
    return fingerprints


def _compute_index_checksum(loader: Any, indices: Sequence[Any]) -> int:
    """Cover the indices, mapped through each ``Subset``, and the labels that the data set exposes."""
    dataset, labels = loader.dataset, read_dataset_labels(loader.dataset)
    while isinstance(dataset, data.Subset):
        indices = np.asarray(dataset.indices)[np.asarray(indices)].tolist()
        dataset = dataset.dataset
    return compute_checksum([repr(sorted(indices)), b"" if labels is None else labels.tobytes()])


def _is_field_equal(key: Hashable, reads: Sequence[LoaderFingerprint]) -> bool:
    """``reads`` has two reads of one rank, followed by two of another."""
    checksums, means = [read.checksums[key] for read in reads], [read.row_means[key] for read in reads]
    if checksums[0] == checksums[1] and checksums[2] == checksums[3]:
        return checksums[0] == checksums[2]
    if len({*map(len, means)}) > 1:  # The rows do not correspond, so they are no evidence of a difference.
        return True

    def measure_distance(pairs: Iterable[tuple[list[float], list[float]]]) -> float:
        return float(np.mean([np.nansum(np.abs(np.subtract(*pair))) for pair in pairs]))

    noise_distance = measure_distance([(means[0], means[1]), (means[2], means[3])])
    return measure_distance(product(means[:2], means[2:])) <= _MAX_COPY_DISTANCE_RATIO * noise_distance


def _has_same_samples(first: Sequence[LoaderFingerprint], second: Sequence[LoaderFingerprint]) -> bool:
    reads = first[0], first[-1], second[0], second[-1]
    return first[0].index_checksum == second[0].index_checksum and all(
        _is_field_equal(key, reads) for key in {*first[0].checksums, *second[0].checksums}
    )


def select_shard_ranks(fingerprints: Sequence[Sequence[LoaderFingerprint]]) -> list[int]:
    """Return the lowest rank of each distinct shard. ``fingerprints`` is indexed by rank."""
    shard_ranks: list[int] = []
    for rank, reads in enumerate(fingerprints):
        if not any(_has_same_samples(reads, fingerprints[other]) for other in shard_ranks):
            shard_ranks.append(rank)
    return shard_ranks
