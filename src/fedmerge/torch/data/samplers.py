"""The samples behind a ``DataLoader``. Sharding, oversampling and ``drop_last`` do not change that set."""

import copy
import sys
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from itertools import chain, islice
from typing import Any, TypeGuard

import numpy as np
import torch
from torch import Tensor
from torch.utils import data

from fedmerge.torch.data.read_errors import IndexBatches, ShortBatchCollator, read_batches

# A balanced sampler of unknown type misses a third or more of its samples in each pass.
_MAX_PASS_COUNT = 32
_STABLE_PASS_COUNT = 4
_MIN_PASS_LIMIT = 100_000
_PROBE_ITEM_COUNT = 3
_MAX_PROBE_BATCH_COUNT = 16
_FIRST_PART_SAMPLE_COUNT = 256
_PART_GROWTH_FACTOR = 16


def is_indexed_loader(loader: Any) -> TypeGuard[data.DataLoader[Any]]:
    return isinstance(loader, data.DataLoader) and not isinstance(loader.dataset, data.IterableDataset)


def list_sample_indices(loader: Any) -> Sequence[Any] | None:
    """Return, once each, the data set indices that ``loader`` can draw on any rank; None if it has none."""
    if not is_indexed_loader(loader):
        return None
    sampler, yields_batches = _get_outer_sampler(loader), has_index_batches(loader)
    while _is_accelerate_shard(sampler):
        sampler = sampler.batch_sampler
    if _is_distributed(sampler):
        return range(len(loader.dataset))  # type: ignore[arg-type]
    if type(sampler) is data.BatchSampler:
        sampler, yields_batches = sampler.sampler, False
    if type(sampler) in (data.SequentialSampler, data.RandomSampler):
        return range(len(sampler.data_source))
    if type(sampler) is data.WeightedRandomSampler:
        return torch.nonzero(sampler.weights).flatten().tolist()
    return _collect_indices(sampler, yields_batches, len(loader.dataset))  # type: ignore[arg-type]


def list_drawn_indices(loader: data.DataLoader[Any]) -> list[Any]:
    """Return the indices of one pass of this rank, including those that ``drop_last`` omits."""
    sampler = _get_outer_sampler(loader)
    yields_batches = type(sampler) is not data.BatchSampler
    dataset_size = len(loader.dataset)  # type: ignore[arg-type]
    return list(_draw_indices(sampler if yields_batches else sampler.sampler, yields_batches, dataset_size))


def is_oversampled(loader: data.DataLoader[Any], drawn_indices: Sequence[Any], sample_count: int) -> bool:
    """Return whether some of the ``sample_count`` indices are drawn more often than others.

    ``drawn_indices`` is one pass. A pass much shorter than the data set repeats indices only in later ones.
    """
    counts = Counter(drawn_indices)
    pass_count = 1 if is_sharded_by_rank(loader) else sample_count // len(drawn_indices)
    for _ in range(1, min(pass_count, _MAX_PASS_COUNT)):
        counts.update(list_drawn_indices(loader))
    return max(counts.values()) > min(counts.values()) + 1


def _draw_indices(sampler: Any, yields_batches: bool, dataset_size: int) -> Iterator[Any]:
    """A sampler may be endless, so a pass has a limit."""
    indices = chain.from_iterable(sampler) if yields_batches else sampler
    for index in islice(indices, _compute_pass_limit(dataset_size)):
        yield index.tolist() if isinstance(index, Tensor | np.generic) else index


def _compute_pass_limit(dataset_size: int) -> int:
    return max(2 * dataset_size, _MIN_PASS_LIMIT)


def list_epoch_batches(loader: data.DataLoader[Any]) -> list[list[Any]]:
    """Return the indices of each item of one pass over the sampler.

    A sampler that exceeds the pass limit counts as endless, and its epoch has the data set's size.
    """
    dataset_size = len(loader.dataset)  # type: ignore[arg-type]
    batches: list[list[Any]] = []
    index_count = epoch_batch_count = 0
    for key in _get_outer_sampler(loader):
        batches.append(list(key) if has_index_batches(loader) else [key])
        epoch_batch_count += index_count < dataset_size
        index_count += len(batches[-1])
        if index_count > _compute_pass_limit(dataset_size):
            return batches[:epoch_batch_count]
    return batches


def is_sharded_by_rank(loader: Any) -> bool:
    return find_shard_sampler(loader) is not None


def find_shard_sampler(loader: data.DataLoader[Any]) -> Any:
    """``DistributedSampler`` and its equivalents in other libraries have ``num_replicas``."""
    sampler = _get_outer_sampler(loader)
    while not (sampler is None or _is_accelerate_shard(sampler) or hasattr(sampler, "num_replicas")):
        sampler = getattr(sampler, "sampler", None)
    return sampler


def is_prepared_loader(loader: Any) -> bool:
    return "accelerate.data_loader" in sys.modules and hasattr(loader, "base_dataloader")


def is_stream_shard(dataset: Any) -> bool:
    """Return whether accelerate reads a whole stream for ``dataset``, and keeps this rank's batches."""
    accelerate = sys.modules.get("accelerate.data_loader")
    return accelerate is not None and isinstance(dataset, accelerate.IterableDatasetShard)


def is_dispatched_loader(loader: Any) -> bool:
    """Return whether accelerate reads ``loader`` on rank 0 alone, and splits its batches among the ranks."""
    accelerate = sys.modules.get("accelerate.data_loader")
    return accelerate is not None and isinstance(loader, accelerate.DataLoaderDispatcher)


def unwrap_loader(loader: Any, keeps_device: bool) -> Any:
    """Return an equivalent of a loader from ``accelerator.prepare`` that one rank can iterate alone.

    The prepared loader broadcasts its random state, or each batch, and blocks until all ranks iterate it.
    With ``keeps_device``, the batches are still moved to the accelerator's device.
    """
    accelerate = sys.modules.get("accelerate.data_loader")
    if accelerate is None or (base := getattr(loader, "base_dataloader", None)) is None:
        return loader
    if is_stream_shard(base.dataset):  # It repeats samples to fill the last batch of each rank.
        base = create_loader(
            base, dataset=base.dataset.dataset, batch_size=base.batch_size, drop_last=base.drop_last
        )
    if not keeps_device or (device := getattr(loader, "state", loader).device) is None:
        return base
    return accelerate.prepare_data_loader(
        base, device, num_processes=1, process_index=0, put_on_device=True, dispatch_batches=False
    )


def _is_accelerate_shard(sampler: Any) -> bool:
    return hasattr(sampler, "num_processes") and hasattr(sampler, "batch_sampler")


def _get_outer_sampler(loader: data.DataLoader[Any]) -> Any:
    return loader.sampler if loader.batch_sampler is None else loader.batch_sampler


def _is_distributed(sampler: Any) -> bool:
    """``DistributedSampler`` and its equivalents in other libraries have ``num_replicas``."""
    return sampler is not None and (
        hasattr(sampler, "num_replicas") or _is_distributed(getattr(sampler, "sampler", None))
    )


def _collect_indices(sampler: Any, yields_batches: bool, dataset_size: int) -> Sequence[Any] | None:
    """Return the union of passes over ``sampler``, once its last passes have added less than 0.1%."""
    indices: set[Any] = set()
    sizes: list[int] = []
    for _ in range(_MAX_PASS_COUNT):
        for key in _draw_indices(sampler, yields_batches, dataset_size):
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
    return getattr(sampler, "batch_size", None) or max(1, len(next(iter(sampler))))


def pad_indices(
    loader: data.DataLoader[Any], indices: Sequence[Any], all_indices: Sequence[Any]
) -> list[Any]:
    """Fill the last batch of ``indices`` from ``all_indices``, because ``collate_fn`` may require a full one.

    That batch is sorted and has no duplicates, which h5py requires.
    """
    batch_size = min(get_batch_size(loader), len(all_indices)) if has_index_batches(loader) else 1
    start_index = len(indices) - len(indices) % batch_size
    last_batch = set(indices[start_index:])
    padding = islice((index for index in all_indices if index not in last_batch), -len(indices) % batch_size)
    return [*indices[:start_index], *sorted([*last_batch, *padding])]


def can_rebuild_loader(loader: Any) -> TypeGuard[data.DataLoader[Any]]:
    """A subclass that overrides ``__iter__`` is rebuilt only if it may oversample, which needs indices."""
    if not isinstance(loader, data.DataLoader):
        return False
    return not _overrides_iter(loader) or (_may_oversample(loader) and _follows_batch_sampler(loader))


def _overrides_iter(loader: data.DataLoader[Any]) -> bool:
    return type(loader).__iter__ not in (data.DataLoader.__iter__, _FilteredLoader.__iter__)


def _may_oversample(loader: data.DataLoader[Any]) -> bool:
    """Loaders that are sharded or that accelerate prepared are excluded: they may wait for other ranks."""
    if not is_indexed_loader(loader) or is_sharded_by_rank(loader) or hasattr(loader, "base_dataloader"):
        return False
    if type(loader.batch_sampler) is data.BatchSampler:
        return type(loader.batch_sampler.sampler) not in (data.SequentialSampler, data.RandomSampler)
    return loader.batch_sampler is not None


class _ProbeSampler(list[Any]):
    """An endless ``__iter__`` may skip ``batches`` and catch any error, so it later gets ``own_sampler``."""

    def __init__(self, own_sampler: Any, batches: list[Any]) -> None:
        super().__init__(batches)
        self._own_sampler, self.drawn_count = own_sampler, 0

    def __iter__(self) -> Iterator[Any]:
        for batch in super().__iter__() if self.drawn_count <= _MAX_PROBE_BATCH_COUNT else self._own_sampler:
            self.drawn_count += 1
            yield batch


def _follows_batch_sampler(loader: data.DataLoader[Any]) -> bool:
    """Return whether ``__iter__`` yields one item per batch of a replaced ``batch_sampler``."""
    if hasattr(loader, "__del__"):  # The finalizer of a copy would release the resources of loader.
        return False

    def follows_sampler(sampler: _ProbeSampler) -> bool:
        probe = _copy_loader(loader, batch_sampler=sampler, num_workers=0)
        item_count = sum(1 for _ in islice(probe, _PROBE_ITEM_COUNT))
        if item_count == len(sampler):
            return 0 < sampler.drawn_count <= _MAX_PROBE_BATCH_COUNT
        # __iter__ may repeat the sampler. If it stores its iterator, a later copy would read that of loader.
        has_iterator = any(isinstance(value, Iterator) for value in vars(probe).values())
        return item_count == sampler.drawn_count == _PROBE_ITEM_COUNT and not has_iterator

    batches = list(islice(loader.batch_sampler or (), 1))
    try:
        # Rebuilt batches can be short or hold one class, and __iter__ may skip such a batch.
        single_sample_batches = [list(islice(batch, 1)) for batch in batches]
        samplers = (
            _ProbeSampler(loader.batch_sampler, item) for item in (single_sample_batches, batches * 2)
        )
        return bool(batches) and all(map(follows_sampler, samplers))
    except Exception:  # __iter__ needs its own batch sampler, such as its set_epoch or its length.
        return False


class _SubclassLoader(data.DataLoader[Any]):
    """Reads ``batch_sampler`` through the ``__iter__`` of ``loader``."""

    def __init__(self, loader: data.DataLoader[Any], **options: Any) -> None:
        super().__init__(loader.dataset, **options)
        self._loader = loader

    def __iter__(self) -> Any:
        return (item for item, _ in read_index_batches(self._loader, list(self.batch_sampler or ())))


class _FilteredLoader(data.DataLoader[Any]):
    """Skips what ``read_batches`` and ``ShortBatchCollator`` skip."""

    def __iter__(self) -> Any:
        if self.batch_sampler is None or not is_indexed_loader(self):
            return (item for item in super().__iter__() if item is not None)
        items = read_batches(
            self, lambda batches: create_loader(self, batch_sampler=batches), list(self.batch_sampler)
        )
        return (item for item, _ in items)


def _create_collator(loader: data.DataLoader[Any]) -> ShortBatchCollator:
    batch_size = 0 if loader.batch_sampler is None else get_batch_size(loader)
    drops_last = getattr(loader.batch_sampler, "drop_last", False)
    return ShortBatchCollator(loader.collate_fn, batch_size, not _overrides_iter(loader), drops_last)


def read_index_batches(loader: data.DataLoader[Any], batches: IndexBatches) -> Iterator[tuple[Any, int]]:
    """Yield the item and the size of each of ``batches``, without a few unreadable samples."""
    copy_loader: Callable[..., Iterable[Any]] = _copy_loader if _overrides_iter(loader) else create_loader
    collator = _create_collator(loader)
    return read_batches(
        loader, lambda part: copy_loader(loader, batch_sampler=part, collate_fn=collator), batches
    )


def skip_unreadable_samples(loader: Iterable[Any]) -> Iterator[Any]:
    """Yield the items of ``loader`` in its own order, without a few unreadable samples if it has indices.

    The sampler may be endless, so it is read in growing parts. Each part restarts the loader's workers.
    """
    is_plain = getattr(type(loader), "__iter__", None) is data.DataLoader.__iter__
    if not (is_plain and is_indexed_loader(loader)) or loader.batch_sampler is None:
        yield from loader
        return
    batches, batch_count = iter(loader.batch_sampler), -(-_FIRST_PART_SAMPLE_COUNT // get_batch_size(loader))
    while part := [list(batch) for batch in islice(batches, batch_count)]:
        yield from (item for item, _ in read_index_batches(loader, part))
        batch_count *= _PART_GROWTH_FACTOR


def _copy_loader(loader: data.DataLoader[Any], **attributes: Any) -> data.DataLoader[Any]:
    """``DataLoader.__setattr__`` refuses a new sampler. The copy shares no worker with ``loader``."""
    copied = copy.copy(loader)
    vars(copied).update(attributes, persistent_workers=False, _iterator=None, timeout=0, generator=None)
    return copied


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
    return create_loader(loader, _FilteredLoader, collate_fn=_create_collator(loader), **options)


def include_last_batch(loader: Iterable[Any], indices: Sequence[Any] | None) -> Iterable[Any]:
    """Return a loader of all ``indices`` or of a whole stream, which ``drop_last`` would shorten."""
    if can_rebuild_loader(loader) and (indices or isinstance(loader.dataset, data.IterableDataset)):
        return rebuild_loader(loader, indices)
    return loader


def create_loader(
    loader: data.DataLoader[Any], loader_class: type[data.DataLoader[Any]] = data.DataLoader, **options: Any
) -> data.DataLoader[Any]:
    """Return a loader with the data set, collation and workers of ``loader``. ``options`` set sampling."""
    if _overrides_iter(loader):  # Its __iter__ may transform the batches.
        return _SubclassLoader(loader, **options)
    options = {"dataset": loader.dataset, "collate_fn": loader.collate_fn, **options}
    return loader_class(
        num_workers=loader.num_workers,
        worker_init_fn=loader.worker_init_fn,
        multiprocessing_context=loader.multiprocessing_context,
        **options,
    )
