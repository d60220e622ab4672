"""The samples behind a ``DataLoader``. Sharding, oversampling and ``drop_last`` do not change that set."""

from collections.abc import Hashable, Sequence
from itertools import chain
from typing import Any, TypeGuard

import torch
from torch import Tensor
from torch.utils import data

# A balanced sampler of unknown type misses a third or more of its samples in each pass.
_MAX_PASS_COUNT = 32
_STABLE_PASS_COUNT = 4


def list_sample_indices(loader: Any) -> Sequence[Any] | None:
    """Return, once each, the data set indices that ``loader`` can draw on any rank; None if it has none."""
    if not isinstance(loader, data.DataLoader) or isinstance(loader.dataset, data.IterableDataset):
        return None
    sampler, yields_batches = _get_outer_sampler(loader), has_index_batches(loader)
    while hasattr(sampler, "num_processes") and hasattr(sampler, "batch_sampler"):  # Sharded by accelerate.
        sampler = sampler.batch_sampler
    if _is_distributed(sampler):
        return range(len(loader.dataset))  # type: ignore[arg-type]
    if type(sampler) is data.BatchSampler:
        sampler, yields_batches = sampler.sampler, False
    if type(sampler) in (data.SequentialSampler, data.RandomSampler):
        return range(len(sampler.data_source))
    if type(sampler) is data.WeightedRandomSampler:
        return torch.nonzero(sampler.weights).flatten().tolist()
    return _collect_indices(sampler, yields_batches)


def _get_outer_sampler(loader: data.DataLoader[Any]) -> Any:
    return loader.sampler if loader.batch_sampler is None else loader.batch_sampler


def _is_distributed(sampler: Any) -> bool:
    """``DistributedSampler`` and its equivalents in other libraries have ``num_replicas``."""
    return sampler is not None and (
        hasattr(sampler, "num_replicas") or _is_distributed(getattr(sampler, "sampler", None))
    )


def _collect_indices(sampler: Any, yields_batches: bool) -> Sequence[Any] | None:
    """Return the union of passes over ``sampler``, once its last passes have added less than 0.1%."""
    indices: set[Any] = set()
    sizes: list[int] = []
    for _ in range(_MAX_PASS_COUNT):
        for index in chain.from_iterable(sampler) if yields_batches else sampler:
            key = index.tolist() if isinstance(index, Tensor) else index
            if not isinstance(key, Hashable):  # The data set is indexed by whole batches.
                return None
            indices.add(key)
        if len(sizes) >= _STABLE_PASS_COUNT and len(indices) <= 1.001 * sizes[-_STABLE_PASS_COUNT]:
            break
        sizes.append(len(indices))
    return sorted(indices)


def has_index_batches(loader: Any) -> bool:
    """Return whether an index is one sample. Otherwise each item of the data set is a whole batch."""
    return loader.batch_sampler is not None or isinstance(loader.sampler, data.BatchSampler)


def get_batch_size(loader: data.DataLoader[Any]) -> int:
    sampler = _get_outer_sampler(loader)
    return getattr(sampler, "batch_size", None) or len(next(iter(sampler)))


def can_rebuild_loader(loader: Any) -> TypeGuard[data.DataLoader[Any]]:
    """A subclass that overrides ``__iter__`` may transform its batches."""
    return isinstance(loader, data.DataLoader) and type(loader).__iter__ is data.DataLoader.__iter__


def rebuild_loader(loader: data.DataLoader[Any], indices: Sequence[Any] | None) -> data.DataLoader[Any]:
    """Return a loader like ``loader`` that yields each of ``indices``, or all of an iterable data set."""
    options: dict[str, Any]
    if indices is None:
        options = {"batch_size": loader.batch_size}
    elif not has_index_batches(loader):
        options = {"batch_size": None, "sampler": indices}
    else:
        batches = data.BatchSampler(indices, get_batch_size(loader), drop_last=False)
        options = (
            {"batch_size": None, "sampler": batches}
            if loader.batch_sampler is None
            else {"batch_sampler": batches}
        )
    return create_loader(loader, **options)


def create_loader(loader: data.DataLoader[Any], **options: Any) -> data.DataLoader[Any]:
    """Return a loader with the data set, collation and workers of ``loader``. ``options`` set sampling."""
    return data.DataLoader(
        loader.dataset,
        collate_fn=loader.collate_fn,
        num_workers=loader.num_workers,
        worker_init_fn=loader.worker_init_fn,
        multiprocessing_context=loader.multiprocessing_context,
        **options,
    )
