"""Counts how often a loader yields each label, if possible without loading its samples."""

import hashlib
import time
from collections import Counter
from collections.abc import Iterable, Sized
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
from torch import nn
from torch.utils import data

from fedmerge.errors import FedmergeError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.files import replace_file
from fedmerge.formats.schema import Schema
from fedmerge.torch.batches import BatchUnpacker, LabeledBatches, parse_batch
from fedmerge.torch.samplers import can_rebuild_loader, has_index_batches, list_sample_indices, rebuild_loader
from fedmerge.torch.stratification import read_dataset_labels

_PROBE_SAMPLE_COUNT = 64
_CACHE_LIFETIME_SECONDS = 7 * 24 * 3600


class _CachedCounts(Schema):
    key: str
    counts: dict[int, int]
    counted_at: float


def count_labels(
    model: nn.Module,
    loader: Iterable[Any],
    unpack_batch: BatchUnpacker | None,
    cache_path: Path,
    context: str,
) -> Array:
    """Return the number of samples of each label, up to the largest one. Negative labels are ignored.

    The counts follow the loader's sampler, because the loss must absorb the skew that training sees. They
    come from the data set's labels if the loader yields those. Otherwise they take one pass, whose result is
    cached while ``context``, the loader's size and a probe of its labels stay the same.
    """
    indices, scale, fingerprint = list_sample_indices(loader), 1.0, [context]
    if indices and can_rebuild_loader(loader) and has_index_batches(loader):
        drawn_indices = _list_drawn_indices(loader, indices)
        probe = [indices[i] for i in np.linspace(0, len(indices) - 1, _PROBE_SAMPLE_COUNT, dtype=int)]
        batches = (parse_batch(model, item, unpack_batch) for item in rebuild_loader(loader, probe))
        probe_labels = np.concatenate([batch.get_class_indices() for batch in batches])
        labels, scale = read_dataset_labels(loader.dataset), len(indices) / len(drawn_indices)
        if labels is not None and isinstance(probe[0], int) and np.array_equal(labels[probe], probe_labels):
            labels = labels[np.asarray(drawn_indices)].astype(np.int64)
            return np.bincount(labels[labels >= 0]) * scale
        loader = rebuild_loader(loader, drawn_indices)
        fingerprint += [str(len(indices)), str(scale == 1), str(probe_labels.tolist())]
    elif isinstance(loader, list | tuple):
        return _expand_counts(_count_batches(model, loader, unpack_batch))
    elif isinstance(loader, Sized):
        with suppress(TypeError):  # A DataLoader over an iterable data set has no length.
            fingerprint.append(str(len(loader)))
    key = hashlib.sha256("\n".join(fingerprint).encode()).hexdigest()
    with suppress(FedmergeError, FileNotFoundError):
        cached = _CachedCounts.parse_document(cache_path.read_bytes(), "invalid_state_file", str(cache_path))
        if cached.key == key and time.time() < cached.counted_at + _CACHE_LIFETIME_SECONDS:
            return _expand_counts(cached.counts) * scale
    cached = _CachedCounts(
        key=key, counts=_count_batches(model, loader, unpack_batch), counted_at=time.time()
    )
    with replace_file(cache_path, 0o600) as file:
        file.write(cached.model_dump_json().encode())
    return _expand_counts(cached.counts) * scale


def _list_drawn_indices(loader: data.DataLoader[Any], indices: Any) -> Any:
    """``list_sample_indices`` returns a range only for a sampler that draws every index equally often."""
    if isinstance(indices, range):
        return indices
    batches = loader.sampler if loader.batch_sampler is None else loader.batch_sampler
    return [index.item() if hasattr(index, "item") else index for index in chain.from_iterable(batches)]


def _count_batches(
    model: nn.Module, loader: Iterable[Any], unpack_batch: BatchUnpacker | None
) -> dict[int, int]:
    batches = LabeledBatches(model, loader, unpack_batch)
    counts = Counter(label for batch in batches for label in batch.get_class_indices().tolist())
    return {label: count for label, count in counts.items() if label >= 0}


def _expand_counts(counts: dict[int, int]) -> Array:
    return np.bincount(np.array([*counts], np.int64), [*counts.values()])
