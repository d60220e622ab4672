"""The loader of the pooled baseline, whose batches mix the samples of all members."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import torch
from torch import Tensor
from torch.utils import data
from torch.utils._pytree import TreeSpec, tree_flatten

from fedmerge.torch.data.samplers import create_loader, is_indexed_loader, list_sample_indices

_SHUFFLED_BATCH_COUNT = 64


def pool_loaders(loaders: Sequence[Any]) -> Iterable[Any]:
    """Return a shuffling ``DataLoader`` like the first if all have indices, and otherwise mix the batches."""
    first = loaders[0]
    if not all(_has_indexed_samples(loader) and loader.collate_fn is first.collate_fn for loader in loaders):
        return (_SizedBatches if all(map(_has_length, loaders)) else _MixedBatches)(loaders)
    dataset: data.ConcatDataset[Any] = data.ConcatDataset(
        data.Subset(loader.dataset, list_sample_indices(loader) or ()) for loader in loaders
    )
    ends_with_one_sample = len(dataset) % first.batch_size == 1  # BatchNorm cannot train on that batch.
    return create_loader(
        first,
        dataset=dataset,
        batch_size=first.batch_size,
        shuffle=True,
        drop_last=first.drop_last or ends_with_one_sample,
    )


def _has_indexed_samples(loader: Any) -> bool:
    """``ConcatDataset`` calls ``__getitem__``, which a data set with ``__getitems__`` may lack."""
    return (
        type(loader) is data.DataLoader
        and is_indexed_loader(loader)
        and loader.batch_size is not None
        and getattr(type(loader.dataset), "__getitem__", None) not in (None, data.Dataset.__getitem__)
    )


def _has_length(loader: Any) -> bool:
    try:
        len(loader)
    except TypeError:
        return False
    return True


class _MixedBatches:
    """Takes each batch from a random loader, and exchanges samples among batches of the same format."""

    def __init__(self, loaders: Sequence[Any]) -> None:
        self.loaders = loaders

    def __iter__(self) -> Iterator[Any]:
        iterators = [iter(loader) for loader in self.loaders]
        has_lengths = all(map(_has_length, self.loaders))
        weights = torch.tensor([float(len(loader)) if has_lengths else 1.0 for loader in self.loaders])
        batches: list[Any] = []
        while weights.any():
            index = int(torch.multinomial(weights, 1))
            try:
                batches.append(next(iterators[index]))
                weights[index] -= int(has_lengths)  # The loaders then end together.
            except StopIteration:
                weights[index] = 0
            if len(batches) == _SHUFFLED_BATCH_COUNT or not weights.any():
                yield from _shuffle_samples(batches)
                batches = []


class _SizedBatches(_MixedBatches):
    def __len__(self) -> int:
        return sum(map(len, self.loaders))


def _shuffle_samples(batches: Sequence[Any]) -> Iterator[Any]:
    """Batches that hold anything but tensors with one row per sample stay as they are."""
    groups: dict[tuple[TreeSpec, tuple[torch.Size, ...]], list[list[Tensor]]] = {}
    for batch in batches:
        leaves, structure = tree_flatten(batch)
        if all(isinstance(leaf, Tensor) and leaf.ndim and len(leaf) == len(leaves[0]) for leaf in leaves):
            groups.setdefault((structure, tuple(leaf.shape[1:] for leaf in leaves)), []).append(leaves)
        else:
            yield batch
    for (structure, _), group in groups.items():
        sizes = [len(leaves[0]) for leaves in group]
        columns = [torch.cat(column) for column in zip(*group, strict=True)]
        for rows in torch.randperm(sum(sizes), device="cpu").split(sizes):
            yield structure.unflatten([column[rows] for column in columns])
