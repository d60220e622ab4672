"""What a member trains on, over all ranks: the label counts, the sample count and the update's samples.

A bounded read of each rank's loader gives a first estimate of the label counts. The labels that
``compute_loss`` receives replace it as they outnumber it, so the counts converge to what is really trained
on, whatever the sampler does. journal/design/member-streams.md has the alternatives.
"""

import hashlib
import logging
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.importance import CLASS_SAMPLE_COUNT, IMPORTANCE_SAMPLE_COUNT
from fedmerge.torch.data.batches import Batch, BatchUnpacker, LabeledBatches, parse_batch, read_item_labels
from fedmerge.torch.data.input_scale import InputScale
from fedmerge.torch.data.label_counts import (
    count_distinct_samples,
    expand_label_counts,
    summarize_loader,
)
from fedmerge.torch.data.samplers import (
    can_rebuild_loader,
    is_dispatched_loader,
    is_indexed_loader,
    list_sample_indices,
    rebuild_loader,
)
from fedmerge.torch.data.sharding import Sharding, describe_shard, select_shard_ranks
from fedmerge.torch.data.streams import LoaderPrefix, limit_epoch, limit_stream
from fedmerge.torch.member.argument_check import ArgumentCheck
from fedmerge.torch.member.input_check import InputCheck, LoaderInputs, LoopMonitor, capture_loss_inputs
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.recording import SampleRecorder
from fedmerge.torch.model.inference import compute_logits
from fedmerge.torch.model.input_hook import list_tensors
from fedmerge.torch.model.losses import LossFunction, count_batch_samples
from fedmerge.torch.model.state import isolate_model, unwrap_model

logger = logging.getLogger("fedmerge")

NamedCounts = Mapping[str, float]
"""Positive counts by class name, or else by label. They stay valid if the member renumbers its labels."""

_READ_COUNT_PER_LABEL = 16
_READ_LIMIT_MULTIPLE = 256  # Common global batch sizes divide it, so any rank count reads the same samples.
_DEFAULT_STREAM_LIMIT = 200_000
_MIN_UNMIXED_PROBABILITY = 0.8


@dataclass(frozen=True)
class DataSource:
    """The arguments of ``Member`` that describe its data. With a loss function, every label counts as 0.

    One rank can read ``loader`` without the others, unlike the ``training_loader`` of the loop.
    """

    loader: Iterable[Any]
    unpack_batch: BatchUnpacker | None
    class_names: tuple[str, ...] | None
    class_counts: Array | None
    loss_function: LossFunction | None
    check_inputs: bool
    training_loader: Iterable[Any]
    sharding: Sharding | None

    @property
    def is_dispatched(self) -> bool:
        return is_dispatched_loader(self.training_loader)

    @property
    def has_labels(self) -> bool:
        return self.loss_function is None

    def read_labels(self, root: nn.Module, item: Any) -> Array:
        if self.has_labels:
            return read_item_labels(root, self.unpack_batch, item)
        return np.zeros(count_batch_samples(item), np.int64)

    def read_inputs(self, root: nn.Module, item: Any) -> tuple[list[Tensor], Array | None]:
        """Return the tensors with which the model is called for ``item``, and its labels if it has any."""
        if self.loss_function is not None:
            return capture_loss_inputs(root, self.loss_function, item), None
        batch = parse_batch(root, item, self.unpack_batch)
        return list_tensors(batch.inputs), batch.get_class_indices()

    def read_first_items(self, root: nn.Module, sample_limit: int) -> Iterator[Any]:
        return iter(LoaderPrefix(self.loader, partial(self.read_labels, root), sample_limit))

    def read_first_batches(self, root: nn.Module, sample_limit: int) -> Iterator[Batch]:
        items = self.read_first_items(root, sample_limit)
        return iter(LabeledBatches(root, items, self.unpack_batch, is_subset=True))


class TrainingData:
    """Construction reads the start of each rank's loader. All ranks call the methods together."""

    def __init__(self, model: nn.Module, source: DataSource, spec: ModelSpec, ranks: RankGroup) -> None:
        self._model, self._source, self._ranks = model, source, ranks
        self.input_scale = InputScale()
        self._loader_inputs, self._reads_inputs = LoaderInputs(), source.check_inputs
        shard_ranks, self._copy_count = self._find_shard_ranks()
        with isolate_model(model, source.loader) as root:
            label_count = ranks.run_on_all_ranks(partial(_count_labels, root, source, spec))[0]
            read_limit = 2 * IMPORTANCE_SAMPLE_COUNT + _READ_COUNT_PER_LABEL * label_count
            self._read_limit = (read_limit - read_limit % _READ_LIMIT_MULTIPLE) // ranks.size
            read_labels = partial(self._inspect_item, root)
            summaries = ranks.run_on_all_ranks(
                partial(summarize_loader, source.loader, read_labels, self._read_limit)
            )
        self._label_names = source.class_names or tuple(map(str, range(label_count)))
        self._estimated_counts = expand_label_counts(
            sum((summary.label_counts for summary in summaries), Counter()), label_count
        )
        self._previous_counts = np.zeros(label_count)
        self._shards = [summaries[rank] for rank in shard_ranks]
        self._has_own_shard = ranks.rank in shard_ranks
        self._own_summary = summaries[ranks.rank]
        self._own_counts, self._trained_counts = np.zeros((2, label_count))
        self._recorder: SampleRecorder | None = None
        self._monitor: LoopMonitor | None = None
        self._last_labels: tuple[Tensor, Tensor] | None = None
        self._unlabeled_batch_size = 0
        self._has_replaced_sampler = False

    def _find_shard_ranks(self) -> tuple[list[int], int]:
        """Return one rank for each distinct set of samples, and how many ranks train on each sample."""
        source, ranks = self._source, self._ranks
        if ranks.size == 1:
            return [0], 1
        shards = ranks.run_on_all_ranks(
            partial(describe_shard, source.training_loader, ranks.rank, ranks.size)
        )
        sharding = ranks.run_on_first_rank(lambda: source.sharding)
        copy_count = ranks.size if sharding == "replicated" and not any(shards) else 1
        return select_shard_ranks(sharding, shards), copy_count

    def _inspect_item(self, root: nn.Module, item: Any) -> Array:
        """Return the labels of ``item``, and add its inputs to the reference of the input checks."""
        if not self._reads_inputs:
            return self._source.read_labels(root, item)
        tensors, labels = self._source.read_inputs(root, item)
        self._loader_inputs.add_batch(tensors, labels)
        self.input_scale.add_batch(tensors)
        self._reads_inputs = bool(tensors)  # A loss function that calls only submodules has run in full.
        return self._source.read_labels(root, item) if labels is None else labels

    def check_validation_inputs(self, validation_loader: Iterable[Any]) -> None:
        check = InputCheck(self._loader_inputs, "validation_loader", "Give both the same normalisation.")
        with isolate_model(self._model, validation_loader) as root:
            for item in validation_loader if self._reads_inputs else ():
                tensors, labels = self._source.read_inputs(root, item)
                check.add_batch([tensors], labels)
                check.refuse_mismatch()
                if check.has_passed:
                    break
        check.refuse_mismatch(min_batch_count=0)

    @property
    def is_searchable(self) -> bool:
        """Whether rank 0 finds the update's samples in its own loader."""
        return len(self._shards) == 1 and self._shards[0].is_searchable

    @property
    def _dataset_size(self) -> int | None:
        sizes = [shard.sample_count for shard in self._shards]
        return None if None in sizes else sum(filter(None, sizes))

    def get_label_counts(self) -> Array:
        """Return the samples of each label, for the prior. Repeated epochs add no samples."""
        if self._source.class_counts is not None:
            return self._source.class_counts
        counts: Array = np.maximum(self._estimated_counts, self._trained_counts)  # They share samples.
        if previous_total := self._previous_counts.sum():  # The last round predicts the rest of this one.
            counts = counts + max(0.0, 1 - counts.sum() / previous_total) * self._previous_counts
        return counts * min(1.0, (self._dataset_size or np.inf) / float(counts.sum()))

    def get_distinct_counts(self) -> Array:
        """Like ``get_label_counts``, but with the data set's class mix where a sampler changes that."""
        if self._source.class_counts is not None or not any(shard.distinct_counts for shard in self._shards):
            return self.get_label_counts()
        counts = np.zeros(len(self._label_names))
        for shard in self._shards:
            if labeled := Counter(
                {k: n for k, n in (shard.distinct_counts or shard.label_counts).items() if k >= 0}
            ):
                scale = (shard.sample_count or labeled.total()) / labeled.total()
                counts += scale * expand_label_counts(labeled, len(counts))
        return counts

    def get_sample_count(self) -> int:
        """Return the size of the data set. For a long stream, that is the number of samples trained on."""
        if self._dataset_size is not None:
            return self._dataset_size
        read_count = sum(shard.label_counts.total() for shard in self._shards)
        limit = sum(shard.sample_count or shard.declared_count or np.inf for shard in self._shards)
        return round(max(min(float(self._trained_counts.sum()) / self._copy_count, limit), read_count))

    def name_counts(self) -> tuple[NamedCounts, NamedCounts]:
        """Return the first estimate, and the labels that all ranks have trained on up to the last step."""
        estimated_counts, trained_counts = (
            {self._label_names[label]: float(counts[label]) for label in np.flatnonzero(counts)}
            for counts in (self._estimated_counts, self._trained_counts)
        )
        return estimated_counts, trained_counts

    def restore_counts(self, estimated_counts: NamedCounts, trained_counts: NamedCounts) -> None:
        if (counts := self._index_counts(estimated_counts)).any():
            self._estimated_counts = counts
        self._trained_counts = self._index_counts(trained_counts)
        self._own_counts = self._trained_counts * (self._ranks.rank == 0)

    def add_previous_counts(self, counts: NamedCounts) -> None:
        """Use the last round's counts too, because the start of a long stream can be unrepresentative."""
        if self._dataset_size is None:
            self._previous_counts = self._index_counts(counts)

    def _index_counts(self, counts: NamedCounts) -> Array:
        return np.array([counts.get(name, 0.0) for name in self._label_names])

    def start_recording(self, directory: Path, round_name: str, item: Any) -> None:
        """Observe the loop's inputs, and keep samples below ``directory`` unless the loader can supply them.

        ``item`` is a batch of the loader. An earlier process's samples for ``round_name`` are kept.
        """
        template = None
        if self._source.has_labels:
            self._refuse_uncounted_copies()
            with isolate_model(self._model) as root:
                batch = parse_batch(root, item, self._source.unpack_batch)
            template = batch.inputs
            if not self.is_searchable:
                salt = hashlib.sha256(repr((round_name, self._label_names)).encode()).digest()[:8]
                self._recorder = SampleRecorder(
                    self._model, batch, directory / salt.hex(), len(self._label_names), salt, self._ranks.size
                )
        elif not self.is_searchable:
            self._unlabeled_batch_size = count_batch_samples(item)
        if self._reads_inputs:
            self._monitor = LoopMonitor(self._model, self._loader_inputs, template)

    def _refuse_uncounted_copies(self) -> None:
        if self._source.class_counts is None and any(
            shard.is_oversampled and shard.hides_indices for shard in self._shards
        ):
            raise InvalidInputError(
                "invalid_loader",
                "The sampler of loader repeats samples, and the loader's own __iter__ prevents reading them "
                "by index, so a rare class would get no noise. Pass class_counts, the number of distinct "
                "samples of each label.",
            )

    def stop_recording(self) -> None:
        if self._recorder is not None:
            self._recorder.stop_recording()
        self.stop_input_check()

    def check_loop_inputs(self, labels: Tensor | None = None) -> None:
        if self._monitor is not None:
            self._monitor.check_calls(labels)

    @property
    def argument_check(self) -> ArgumentCheck | None:
        """The comparison of the loop's first call with the loader's, once the loop has called the model."""
        return None if self._monitor is None else self._monitor.argument_check

    def stop_input_check(self) -> None:
        if self._monitor is not None:
            self._monitor.hook.remove_hook()

    def add_labels(self, labels: Tensor) -> None:
        """Count the labels of one training batch, and record its samples."""
        values = labels.detach().to("cpu", copy=True)
        last_labels, self._last_labels = self._last_labels, (labels, values)
        if last_labels is not None:  # The step has several losses.
            has_new_inputs = self._recorder is None or self._recorder.has_new_inputs
            # A sharpness-aware optimizer, a closure or an auxiliary head evaluates one batch repeatedly.
            if torch.equal(last_labels[1], values) and (last_labels[0] is labels or not has_new_inputs):
                if self._recorder is not None:
                    self._recorder.discard_inputs()
                return
            if self._recorder is not None and not has_new_inputs:  # Mixup: each image has two labels.
                self._recorder.discard_batch()
                if torch.equal(last_labels[1].sort(dim=0).values, values.sort(dim=0).values):
                    return
        indices, label_count = Batch(None, values).get_class_indices(), len(self._label_names)
        if indices.max(initial=0) >= label_count:
            raise InvalidInputError(
                "invalid_labels", f"labels holds {indices.max()}; expected 0 to {label_count - 1}."
            )
        np.add.at(self._own_counts, indices[indices >= 0], 1)
        if self._recorder is not None:
            if values.numel() > len(values):  # An image that mixes two classes describes neither.
                indices[(values.flatten(1).amax(dim=1) < _MIN_UNMIXED_PROBABILITY).numpy()] = -1
            self._recorder.record_batch(indices)

    def complete_step(self) -> None:
        """Count and record this rank's last batch. It needs no other rank."""
        self._last_labels = None
        self._own_counts[0] += self._unlabeled_batch_size
        if self._recorder is not None:
            self._recorder.flush_batch()
            self._recorder.discard_inputs()

    def sum_counts(self, has_failed: bool = False) -> bool:
        """Sum the counts over the ranks. Return whether any rank ``has_failed``."""
        totals = self._ranks.compute_sum(np.concatenate([[has_failed], self._own_counts]))
        self._trained_counts = totals[1:]
        return bool(totals[0])

    def select_samples(self, update_options: Mapping[str, Any]) -> tuple[Iterable[Any], dict[str, Any]]:
        """Return the loader and the default options of ``create_update``, for rank 0."""
        self.sum_counts()
        source, label_count = self._source, len(self._label_names)
        counts = np.pad(self.get_label_counts(), (0, label_count))[:label_count]
        options: dict[str, Any] = {}
        if source.class_counts is None:
            counts = counts * (self._estimated_counts + self._trained_counts > 0)
            if update_options.get("class_counts") is None:
                options["sample_count"] = self.get_sample_count()
        if source.has_labels and self._trained_counts.any():
            options["class_counts"] = counts
        is_indexed = not source.has_labels and is_indexed_loader(source.loader)
        if self.is_searchable or is_indexed or update_options.get("sample_labels") is not None:
            return self._limit_epoch(), options | {"unpack_batch": source.unpack_batch}
        with isolate_model(self._model, source.loader) as root:
            if self._recorder is None:
                return list(source.read_first_items(root, IMPORTANCE_SAMPLE_COUNT)), options
            sample_count = update_options.get("sample_count") or options.get("sample_count") or counts.sum()
            batches = source.read_first_batches(root, self._read_limit)
            distinct_counts = counts * (float(sample_count) / counts.sum())
            if source.class_counts is None and any(shard.is_oversampled for shard in self._shards):
                shard_counts = self._ranks.run_on_all_ranks(partial(self._count_distinct_samples, root))
                distinct_counts = np.minimum(distinct_counts, np.sum(shard_counts, axis=0))
            return self._recorder.collect_samples(self._ranks, batches, distinct_counts), options

    def _count_distinct_samples(self, root: nn.Module) -> Array:
        """Return an upper bound for the distinct samples of each label in this rank's shard."""
        loader, label_count = self._source.loader, len(self._label_names)
        if not self._has_own_shard:
            return np.zeros(label_count)
        if not (is_indexed_loader(loader) and can_rebuild_loader(loader)):
            return self._own_counts
        counts = count_distinct_samples(loader, partial(self._source.read_labels, root), label_count)
        return np.where(counts < CLASS_SAMPLE_COUNT, counts, np.inf)

    def _limit_epoch(self) -> Iterable[Any]:
        """Return this rank's loader, with an end if it has indices. A searchable loader has one already."""
        if self._own_summary.is_searchable:
            return self._source.loader
        with isolate_model(self._model, self._source.loader) as root:
            return limit_epoch(self._source.loader, partial(self._source.read_labels, root))

    def select_shard(self) -> Iterable[Any]:
        """Return this rank's part of the data. Of the ranks that hold the same samples, one returns them."""
        loader = self._source.loader
        if not self._has_own_shard:
            return ()
        if len(self._shards) > 1:
            with isolate_model(self._model, loader):  # Listing the indices can draw random numbers.
                if can_rebuild_loader(loader) and (indices := list_sample_indices(loader)):
                    # The sampler may be endless, or omit samples.
                    self._has_replaced_sampler = True
                    order = np.random.default_rng(0).permutation(len(indices))
                    return rebuild_loader(loader, [indices[position] for position in order])
        return self._limit_epoch()

    def get_shard_counts(self) -> Array:
        """Return label counts in the proportions of the batches that ``select_shard`` has returned."""
        if self._has_replaced_sampler:
            return self.get_distinct_counts()
        if self._source.class_counts is not None and any(shard.is_oversampled for shard in self._shards):
            return self._estimated_counts  # class_counts describes the data set, and not the sampler.
        return self.get_label_counts()

    def limit_loader(self, shards: Iterable[Any]) -> Iterable[Any]:
        """Return the data, with an end if it is a stream. ``shards`` interleaves each ``select_shard()``."""
        loader = self._limit_epoch() if len(self._shards) == 1 else shards
        given_total = 0 if self._source.class_counts is None else self._source.class_counts.sum()
        sample_limit = round(given_total or self._previous_counts.sum() or _DEFAULT_STREAM_LIMIT)
        with unwrap_model(self._model) as root:
            read_labels = partial(self._source.read_labels, root)
        return limit_stream(loader, read_labels, None if self._dataset_size else sample_limit)


def _count_labels(root: nn.Module, source: DataSource, spec: ModelSpec) -> int:
    """Return the number of possible labels."""
    if not source.has_labels:
        return 1
    if source.class_names is not None:
        return len(source.class_names)
    if spec.classifier is not None:
        return spec.class_count
    batch = next(source.read_first_batches(root, 1), None)
    return 1 if batch is None else compute_logits(root, batch).shape[1]
