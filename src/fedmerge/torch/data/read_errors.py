"""Reads chosen samples of a data set, although the SDK forms other batches than the training loop.

The loop may never have drawn an unreadable sample, and with ``drop_last`` it collates no short batch.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import cycle, islice
from typing import Any

from torch.utils import data

from fedmerge.errors import FedmergeError
from fedmerge.torch.data.skipping import SkipCounter
from fedmerge.torch.data.slicing import slice_item

IndexBatches = list[list[Any]]


@dataclass(frozen=True)
class ShortBatchCollator:
    """If ``collate_fn`` refuses a short batch, it gets repeated samples, which are then removed.

    With ``may_skip``, the result is None for a batch of only None. With ``drops_last`` too, it is None for a
    short batch that fails again.
    """

    collate_fn: Callable[[Any], Any]
    batch_size: int
    may_skip: bool
    drops_last: bool

    def __call__(self, samples: Any) -> Any:
        if not isinstance(samples, list):
            return self.collate_fn(samples)
        if self.may_skip and all(sample is None for sample in samples):
            return None
        try:
            return self.collate_fn(samples.copy())
        except Exception:
            if len(samples) >= self.batch_size:
                raise
            with suppress(Exception):
                padded = self.collate_fn(list(islice(cycle(samples), self.batch_size)))
                if (item := slice_item(padded, self.batch_size, slice(len(samples)))) is not None:
                    return item
            if self.may_skip and self.drops_last:
                return None
            raise


def read_batches(
    loader: data.DataLoader[Any],
    create_loader: Callable[[IndexBatches], Iterable[Any]],
    batches: IndexBatches,
) -> Iterator[tuple[Any, int]]:
    """Yield the item and the size of each batch, without the few samples that raise an error.

    The result of ``create_loader`` yields one item per batch, but it may end early or never.
    """
    counter = SkipCounter("samples that loader cannot read", sum(map(len, batches)))
    repeated_batch, last_error = None, ""
    while batches:
        item_count = 0
        try:
            for batch, item in zip(batches, create_loader(batches), strict=False):
                item_count += 1
                if item is not None:
                    yield item, len(batch)
        except GeneratorExit:  # The caller reads only a prefix.
            break
        except (FedmergeError, MemoryError):
            raise
        except Exception as error:
            failed_batch, *batches = batches[item_count:]
            repeated_batch = (
                [] if failed_batch is repeated_batch else _list_readable_indices(loader, failed_batch)
            )
            counter.skipped_count += len(failed_batch) - len(repeated_batch)
            if counter.is_excessive:
                raise
            batches, last_error = [*filter(None, [repeated_batch]), *batches], repr(error)
        else:
            batches = batches[item_count:] if item_count else []
    counter.log_counts(f"The last error was {last_error}.")


def _list_readable_indices(loader: data.DataLoader[Any], indices: Sequence[Any]) -> list[Any]:
    """A ``DataLoader``'s iterator continues after an error. The data set may only work in a worker."""
    items = iter(
        data.DataLoader(
            loader.dataset,
            sampler=indices,
            collate_fn=len,
            num_workers=min(loader.num_workers, 1),
            worker_init_fn=loader.worker_init_fn,
            multiprocessing_context=loader.multiprocessing_context,
        )
    )
    readable_indices = []
    for index in indices:
        with suppress(Exception):
            next(items)
            readable_indices.append(index)
    return readable_indices
