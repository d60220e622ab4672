"""Records the samples for an update from the training of a stream, and collects them from all ranks."""

import logging
import os
import shutil
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_map_only

from fedmerge.client.files import translate_state_errors
from fedmerge.formats.dtypes import Array
from fedmerge.importance import IMPORTANCE_SAMPLE_COUNT
from fedmerge.torch.data.batches import Batch, SelectedSamples, merge_batches
from fedmerge.torch.data.sample_store import Sample, SampleStore
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.model.arguments import InputTemplate
from fedmerge.torch.model.input_hook import InputHook, list_tensors

logger = logging.getLogger("fedmerge")

_TRANSFER_SAMPLE_COUNT = 64


@translate_state_errors()
def adopt_sample_directories(prefix: Path, ranks: RankGroup) -> Path:
    """Return this rank's directory, after adding the samples of ranks that a restart has removed."""
    directory = prefix.with_name(f"{prefix.name}-{ranks.rank}")
    for path in prefix.parent.glob(f"{prefix.name}-*"):
        rank = path.name.removeprefix(f"{prefix.name}-")
        if path != directory and rank.isdecimal() and int(rank) % ranks.size == ranks.rank:
            shutil.copytree(path, directory, copy_function=os.replace, dirs_exist_ok=True)
            shutil.rmtree(path)
    return directory


def _add_batches(store: SampleStore, batches: Iterable[Batch]) -> None:
    is_uniform = store.uniform_count < IMPORTANCE_SAMPLE_COUNT
    for batch in batches:
        store.add_samples(list_tensors(batch.inputs), batch.get_class_indices(), is_uniform=is_uniform)


class SampleRecorder:
    """Pairs the model's inputs with the labels of the next ``compute_loss``, and offers them to a store.

    ``template`` is a batch of the loader. Recorded inputs get its structure, so that the update's forward
    passes call the model as they would with the loader's own batches.
    """

    def __init__(
        self,
        model: nn.Module,
        template: Batch,
        directory: Path,
        label_count: int,
        salt: bytes,
        rank_count: int,
    ) -> None:
        self._template, self._batch_size = template.select_rows([0]).inputs, len(template)
        self._open_store = translate_state_errors()(partial(SampleStore, directory, label_count, salt))
        self._store = self._open_store(rank_count)
        self._hook, self._input_template = InputHook(model), InputTemplate(model, self._template)
        self._pending_batch: tuple[list[Tensor], Array] | None = None

    @property
    def has_new_inputs(self) -> bool:
        return bool(self._hook.calls)

    def discard_inputs(self) -> None:
        self._hook.calls = ()

    def stop_recording(self) -> None:
        self._hook.remove_hook()

    def discard_batch(self) -> None:
        """Undo the last ``record_batch``."""
        self._pending_batch = None

    def flush_batch(self) -> None:
        if self._pending_batch is not None:
            self._store.add_samples(*self._pending_batch)
        self._pending_batch = None

    def record_batch(self, labels: Array) -> None:
        """Store the last forward pass's inputs, unless it is uncertain that ``labels`` belong to them."""
        self.flush_batch()
        if len(self._hook.calls) == 1:
            tensors = self._input_template.select_tensors(self._hook.calls[0])
            expected = list_tensors(self._template)
            if len(tensors) == len(expected) and all(
                tensor.ndim == other.ndim and len(tensor) == len(labels)
                for tensor, other in zip(tensors, expected, strict=True)
            ):
                self._pending_batch = tensors, labels
        self.discard_inputs()

    def collect_samples(
        self, ranks: RankGroup, loader_batches: Iterable[Batch], label_counts: Array
    ) -> SelectedSamples:
        """Move every rank's samples to rank 0. ``label_counts`` estimates the distinct samples of each label.

        If a label has no recorded sample, each rank first offers ``loader_batches``.
        """
        self.flush_batch()
        store = self._open_store(ranks.size)  # The directory may have been deleted.
        if ((ranks.compute_sum(store.class_counts) == 0) & (label_counts > 0)).any():
            ranks.run_on_all_ranks(partial(_add_batches, store, loader_batches))
        store = self._open_store()  # Only rank 0 adds samples from here on, so it gets the whole capacity.
        for label, tensors in ranks.send_to_first_rank(store.read_uniform_samples(), _TRANSFER_SAMPLE_COUNT):
            store.add_samples(tensors, np.array([label]), is_stratified=False)
        class_samples = store.read_class_samples(ranks.run_on_all_ranks(lambda: store.class_sample_names))
        for label, tensors in ranks.send_to_first_rank(class_samples, _TRANSFER_SAMPLE_COUNT):
            store.add_samples(tensors, np.array([label]), is_uniform=False)
        if ranks.rank == 0 and (count := np.count_nonzero((store.class_counts == 0) & (label_counts > 0))):
            logger.warning(
                "The update lacks the statistics of %d classes, which are not at the start of loader. A "
                "training batch is recorded only if it has one call of the model and one of compute_loss.",
                count,
            )
        return SelectedSamples(
            lambda: self._create_batches(store.read_uniform_samples(), label_counts),
            lambda: self._create_batches(store.read_class_samples(), label_counts),
        )

    def _create_batches(self, samples: Iterable[Sample], label_counts: Array) -> Iterator[tuple[Any, Tensor]]:
        """Augmented copies of a rare class's few images must not count as more images than it has."""
        remaining_counts = np.maximum(np.rint(label_counts), 1)

        def convert_samples() -> Iterator[Batch]:
            for label, tensors in samples:
                if remaining_counts[label] > 0:
                    remaining_counts[label] -= 1
                    inputs = tree_map_only(Tensor, partial(next, iter(tensors)), self._template)
                    yield Batch(inputs, torch.tensor([label], device="cpu"))

        return ((batch.inputs, batch.labels) for batch in merge_batches(convert_samples(), self._batch_size))
