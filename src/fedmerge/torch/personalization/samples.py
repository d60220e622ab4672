"""A member's samples for personalisation: held-out ones in memory, and the others streamed."""

import itertools
import logging
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, TypeVar

import numpy as np
import torch
from rich.console import Console
from rich.progress import track
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from fedmerge.torch.data.batches import (
    Batch,
    BatchUnpacker,
    LabeledBatches,
    merge_batches,
    merge_single_samples,
    read_indexed_samples,
    sample_loader,
    share_statistics,
    uses_batch_statistics,
)
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.data.fingerprints import compute_sample_keys
from fedmerge.torch.data.samplers import (
    can_rebuild_loader,
    has_index_batches,
    list_drawn_indices,
    list_sample_indices,
    rebuild_loader,
    skip_unreadable_samples,
)
from fedmerge.torch.importance.classification import validate_targets
from fedmerge.torch.importance.screening import SampleScreen
from fedmerge.torch.model.inference import compute_logits
from fedmerge.torch.personalization.near_copies import NearCopies

logger = logging.getLogger("fedmerge")

Sample = TypeVar("Sample")

_MAX_HELD_OUT_COUNT = 2048
_HELD_OUT_DIVISOR = 4
_MAX_BATCH_SIZE = 128


class MemberData:
    """Batches whose labels are rows of the classifier. ``root`` is an isolated model.

    ``held_out`` comes from ``validation_loader``, or else is at most a quarter of the training samples.
    ``has_stable_keys`` is false if a sample's inputs vary between reads, by augmentation or by padding.
    A hash of the inputs then does not identify a held-out sample. Nor does it identify a near copy.
    """

    def __init__(
        self,
        root: nn.Module,
        loader: Iterable[Any],
        validation_loader: Iterable[Any] | None,
        unpack_batch: BatchUnpacker | None,
        mapping: ClassMapping | None,
        screen: SampleScreen,
    ) -> None:
        self._screen = screen
        self.root, self._loader, self._unpack_batch, self._mapping = root, loader, unpack_batch, mapping
        self._generator = np.random.default_rng(0)
        sample = sample_loader(root, loader, unpack_batch, _MAX_HELD_OUT_COUNT, self._generator)
        self._read_fitted_items: Callable[[], Iterable[Any]] = lambda: loader
        self.has_stable_keys = True
        self.sample_count = sample.population_count
        self.batch_size = min(sample.loader_batch_size, _MAX_BATCH_SIZE)
        if validation_loader is None:
            rows = _split_rows(sample.batches)
            self.has_stable_keys = self._compare_reads(rows)
            if self.has_stable_keys:
                rows = self._split_samples(rows, self.sample_count // _HELD_OUT_DIVISOR)[0]
            else:
                rows.clear()  # It frees their memory before the next read.
                rows = self._hold_out_unstable_samples()
            self.held_out = list(self._prepare_batches(rows))
        else:
            self.held_out = list(self.draw_batches(_MAX_HELD_OUT_COUNT, validation_loader))
        if [*map(len, self.held_out)] == [1] and uses_batch_statistics(root):
            typical = max(self.draw_batches(self.batch_size), key=len)
            self.held_out = list(share_statistics(root, self.held_out, typical))
        self._held_out_keys = {
            key for batch in self.held_out if validation_loader is None for key in _compute_keys(batch)
        }
        self._is_copy: Callable[[Batch], list[bool]] | None = None

    @property
    def identifies_held_out(self) -> bool:
        """Whether ``list_fitted_rows`` recognises the held-out samples in any pass."""
        return self.has_stable_keys or self._is_copy is not None

    def exclude_near_copies(self, compute_features: Callable[[Batch], Tensor]) -> None:
        """If ``held_out`` has near copies, keep only a part of it, and fit no near copy of that part."""

        def describe_batch(batch: Batch) -> tuple[Tensor, Tensor]:
            return compute_features(batch).cpu(), torch.from_numpy(batch.get_class_indices())

        if not self.held_out or uses_batch_statistics(self.root):  # Features would depend on their batch.
            return
        features, labels = map(torch.cat, zip(*map(describe_batch, self.held_out), strict=True))
        if (all_copies := NearCopies.find_copies(features, labels)) is None:
            return
        copies, is_held_out = all_copies.select_held_out(self._generator.permutation(len(labels)).tolist())
        rows = itertools.compress(_split_rows(self.held_out), is_held_out.tolist())
        self.held_out = list(merge_batches(rows, self.batch_size))
        self._held_out_keys = {*_count_keys(self.held_out)}
        self._is_copy = lambda batch: copies.match_samples(*describe_batch(batch)).any(dim=1).tolist()

    def _compare_reads(self, rows: list[Batch]) -> bool:
        """Return whether two reads of the same samples have equal keys. ``rows`` is the first selection.

        Reads by index differ in their order, which determines a batch's padding and a seeded augmentation.
        """
        root, loader, unpack_batch = self.root, self._loader, self._unpack_batch
        generator = np.random.default_rng(0)
        if can_rebuild_loader(loader) and list_sample_indices(loader) and has_index_batches(loader):
            drawn_indices = list_drawn_indices(loader)[:_MAX_HELD_OUT_COUNT]
            shuffled_indices = [drawn_indices[index] for index in generator.permutation(len(drawn_indices))]
            drawn_keys, shuffled_keys = (
                _count_keys(
                    LabeledBatches(root, rebuild_loader(loader, indices), unpack_batch, is_subset=True)
                )
                for indices in (drawn_indices, shuffled_indices)
            )
            return drawn_keys == shuffled_keys
        repeated = sample_loader(root, loader, unpack_batch, _MAX_HELD_OUT_COUNT, generator)
        return _count_keys(rows) == _count_keys(repeated.batches)

    def _split_samples(self, samples: Sequence[Sample], count: int) -> tuple[list[Sample], list[Sample]]:
        """Return a random selection of ``count`` samples and the others, each in their order."""
        indices = self._generator.permutation(len(samples))
        return [samples[i] for i in sorted(indices[:count])], [samples[i] for i in sorted(indices[count:])]

    def _hold_out_unstable_samples(self) -> list[Batch]:
        """Hold out by index. A loader without indices is read once, and the trials repeat that sample."""
        loader, indices = self._loader, list_sample_indices(self._loader)
        count = min(self.sample_count // _HELD_OUT_DIVISOR, _MAX_HELD_OUT_COUNT)
        if can_rebuild_loader(loader) and indices and has_index_batches(loader):
            held_out_indices = self._split_samples(indices, count)[0]
            excluded = set(held_out_indices)
            self._read_fitted_items = lambda: rebuild_loader(
                loader, [index for index in list_drawn_indices(loader) if index not in excluded]
            )
            batches, _ = read_indexed_samples(
                self.root, loader, self._unpack_batch, held_out_indices, self._generator, is_subset=True
            )
            return list(batches)
        sample = sample_loader(
            self.root, loader, self._unpack_batch, 2 * _MAX_HELD_OUT_COUNT, self._generator
        )
        held_out, fitted = self._split_samples(_split_rows(sample.batches), count)
        self._read_fitted_items = lambda: merge_batches(
            (fitted[index] for index in self._generator.permutation(len(fitted))), self.batch_size
        )
        return held_out

    def _prepare_batches(self, batches: Iterable[Batch]) -> Iterator[Batch]:
        return self._merge_batches(self._select_samples(batches))

    def _select_samples(self, batches: Iterable[Batch]) -> Iterable[Batch]:
        """Return the usable samples, with their labels mapped to rows."""
        batches = self._screen.select_samples(self.root, batches)
        return self._mapping.map_batches(batches) if self._mapping else batches

    def _merge_batches(self, batches: Iterable[Batch]) -> Iterator[Batch]:
        return merge_single_samples(self.root, merge_batches(batches, self.batch_size))

    def draw_batches(self, sample_limit: int, loader: Iterable[Any] | None = None) -> Iterator[Batch]:
        """Yield a uniform sample of ``loader``, by default the training loader."""
        loader = self._loader if loader is None else loader
        sample = sample_loader(self.root, loader, self._unpack_batch, sample_limit, self._generator)
        return self._prepare_batches(sample.batches)

    def compute_logits(self, batch: Batch, tensors: Mapping[str, Tensor]) -> tuple[Tensor, Tensor]:
        """Return the float32 logits of the model with ``tensors``, and the class indices of ``batch``."""
        logits = compute_logits(self.root, batch, substitutes=tensors).float()
        return logits, read_labels(batch, logits)

    def list_fitted_rows(self, batch: Batch) -> list[int]:
        """Return the indices of the samples of ``batch`` whose inputs are not in ``held_out``."""
        rows = [row for row, key in enumerate(_compute_keys(batch)) if key not in self._held_out_keys]
        if self._is_copy is None:
            return rows
        is_copy = self._is_copy(batch)
        return [row for row in rows if not is_copy[row]]

    def split_pass(self, batch: Batch, pass_sample_count: int) -> list[int]:
        """Return the rows of ``batch`` to fit, in a single pass of ``pass_sample_count`` samples.

        Unless ``identifies_held_out``, the pass holds out samples of its own, with their exact copies.
        """
        if self.identifies_held_out:
            return self.list_fitted_rows(batch)
        divisor = max(_HELD_OUT_DIVISOR, pass_sample_count // _MAX_HELD_OUT_COUNT)
        return [row for row, key in enumerate(_compute_keys(batch)) if int(key, 16) % divisor]

    def repeat_batches(self, *, include_held_out: bool) -> Iterator[Batch]:
        """Yield the training loader's samples epoch after epoch; stop if an epoch has none."""

        def read_epoch() -> Iterator[Batch]:
            items = self._loader if include_held_out else self._read_fitted_items()
            batches = LabeledBatches(
                self.root, skip_unreadable_samples(items), self._unpack_batch, is_subset=True
            )
            for batch in self._select_samples(batches):
                rows = list(range(len(batch))) if include_held_out else self.list_fitted_rows(batch)
                if rows:
                    yield batch.select_rows(self._generator.permutation(rows).tolist())

        while first_batches := list(itertools.islice(epoch := self._merge_batches(read_epoch()), 1)):
            yield from itertools.chain(first_batches, epoch)


def _split_rows(batches: Iterable[Batch]) -> list[Batch]:
    return [batch.select_rows([row]) for batch in batches for row in range(len(batch))]


def _count_keys(batches: Iterable[Batch]) -> Counter[str]:
    return Counter(key for batch in batches for key in _compute_keys(batch))


def _compute_keys(batch: Batch) -> list[str]:
    return compute_sample_keys([leaf for leaf in tree_leaves(batch.inputs) if isinstance(leaf, Tensor)], b"")


def read_labels(batch: Batch, logits: Tensor) -> Tensor:
    """Return the class indices of ``batch``. Integer labels in range skip the validation of all logits."""
    labels = torch.from_numpy(batch.get_class_indices()).to(logits.device)
    if batch.labels.is_floating_point() or batch.labels.ndim > 1 or labels.max() >= logits.shape[1]:
        validate_targets(batch.labels, logits)
    return labels


def report_progress(batches: Iterable[Batch], stage: str, batch_count: int) -> Iterable[Batch]:
    """Log ``stage``, and show its progress if stderr is a terminal."""
    logger.info("Personalisation: %s, %d batches.", stage, batch_count)
    console = Console(stderr=True)
    return track(
        batches, f"Personalisation: {stage}", batch_count, console=console, disable=not console.is_terminal
    )
