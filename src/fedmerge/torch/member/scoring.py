"""Scores a member's stand-alone model and the versions on the same held-out samples, class by class."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np
from torch import nn

from fedmerge.client.reviews import normalize_measurement
from fedmerge.errors import InvalidInputError
from fedmerge.formats.catalog import match_class_names
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.comparison import ClassKey, ModelScores
from fedmerge.torch.data.batches import BatchUnpacker, LabeledBatches, merge_single_samples
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.evaluation import PriorFunction, count_correct_samples
from fedmerge.torch.loss_scores import measure_score
from fedmerge.torch.member.trainer import RoundTrainer
from fedmerge.torch.model.adapters import list_merged_adapters
from fedmerge.torch.model.classifier_rows import get_recorded_classes, pad_row_names
from fedmerge.torch.model.inference import compute_logits
from fedmerge.torch.model.losses import ScoreFunction
from fedmerge.torch.model.state import (
    ModelSource,
    copy_model_arrays,
    isolate_model,
    isolate_parameters,
    load_model,
    read_model_source,
    unwrap_model,
)

Baseline = nn.Module | ModelArrays


class _OwnArrays(ModelArrays):
    merged_adapters: dict[str, list[str]]
    """By layer name, the adapters that the base weights contain."""


def prepare_baseline(baseline_model: nn.Module | ModelSource, model: nn.Module) -> Baseline:
    """Copy the weights of ``model`` if it is its own baseline, because ``start_round`` overwrites them."""
    if baseline_model is model:
        with unwrap_model(model) as root:
            merged_adapters = list_merged_adapters(root)
        arrays = copy_model_arrays(model)
        baseline = _OwnArrays(arrays, arrays.class_names, arrays.class_tensor_names)
        baseline.merged_adapters = merged_adapters
        return baseline
    if not isinstance(baseline_model, nn.Module):
        return read_model_source(baseline_model)
    if not {*baseline_model.parameters()}.isdisjoint(model.parameters()):
        raise InvalidInputError(
            "invalid_argument",
            "baseline_model shares parameters with model, which start_round overwrites; pass a deep copy.",
        )
    return baseline_model


@dataclass(frozen=True)
class HeldOutScorer:
    """Both methods ignore the classes that ``spec`` lacks or has retired, and change no model."""

    trainer: RoundTrainer
    spec: ModelSpec
    loader: Iterable[Any]
    unpack_batch: BatchUnpacker | None
    score_function: ScoreFunction | None
    compute_prior: PriorFunction | None

    def score_version(self, source: ModelSource) -> ModelScores:
        with isolate_parameters(self.trainer.model) as root:
            load_model(root, source, spec=self.spec)
            return self._score_model(root, self.trainer.map_classes(self.spec))[-1]

    def score_baseline(self, baseline: Baseline) -> ModelScores:
        """Its training may have included the class prior, so it gets the prior only if that helps."""
        if isinstance(baseline, nn.Module):
            with unwrap_model(baseline) as root:
                return self._score_baseline_module(root)
        merged_adapters = baseline.merged_adapters if isinstance(baseline, _OwnArrays) else {}
        baseline = self._name_rows(baseline)
        with isolate_parameters(self.trainer.model) as root:
            load_model(root, baseline, class_names=[*filter(None, baseline.class_names or ())] or None)
            for name, adapter_names in merged_adapters.items():
                vars(root.get_submodule(name))["merged_adapters"] = list(adapter_names)
            return self._score_baseline_module(root)

    def _name_rows(self, baseline: ModelArrays) -> ModelArrays:
        """Row i belongs to label i. The member may have added labels since it trained the baseline."""
        tensor_names = self.spec.class_tensor_names
        if baseline.class_names is not None or not tensor_names or tensor_names[0] not in baseline:
            return baseline
        row_count = tensor_names.count_classes(tensor_names[0], np.shape(baseline[tensor_names[0]]))
        if self.trainer.class_names is None and row_count >= self.spec.class_count:
            return baseline
        label_names = self.trainer.class_names or self._map_labels().label_names
        return ModelArrays(baseline, pad_row_names(label_names[:row_count], row_count), tensor_names)

    def _map_labels(self) -> ClassMapping:
        """Without a catalog, each label is its own name."""
        labels = tuple(map(str, range(self.spec.class_count)))
        return self.trainer.map_classes(self.spec) or ClassMapping(labels, labels)

    def _score_baseline_module(self, root: nn.Module) -> ModelScores:
        """Logit i belongs to label i, unless ``load_model`` has recorded the classes of the rows."""
        if self.trainer.loss_function is not None:
            return self._score_model(root, None)[0]
        mapping, row_count = self._map_labels(), self._count_logits(root)
        if self.trainer.class_names is None and row_count >= self.spec.class_count:
            return max(self._score_model(root, None), key=lambda scores: scores.score)
        names, row_names = mapping.label_names, get_recorded_classes(root)[0]
        if row_names:
            row_names = match_class_names([name or "" for name in row_names], names)
        else:
            row_names = pad_row_names(names[:row_count], row_count)
        rows = mapping.label_rows.tolist()
        ignored_names = frozenset(name for name, row in zip(names, rows, strict=True) if row < 0)
        baseline_mapping = ClassMapping(names, row_names, ignored_names)
        if {*names} <= {*row_names, *ignored_names}:
            return max(self._score_model(root, baseline_mapping), key=lambda scores: scores.score)
        return self._score_partial_baseline(root, baseline_mapping, mapping)

    def _count_logits(self, root: nn.Module) -> int:
        with isolate_model(root, self.loader):
            batches = merge_single_samples(root, LabeledBatches(root, self.loader, self.unpack_batch))
            return int(compute_logits(root, next(batches)).shape[1])

    def _score_partial_baseline(
        self, root: nn.Module, baseline_mapping: ClassMapping, mapping: ClassMapping
    ) -> ModelScores:
        """Count the samples of the classes that the baseline has no row for as errors."""
        keys = self._list_row_keys(mapping)
        with isolate_model(root, self.loader):
            batches = mapping.map_batches(LabeledBatches(root, self.loader, self.unpack_batch))
            counts = Counter(keys[row] for batch in batches for row in batch.get_class_indices())
        scores = ModelScores(0.0)
        if not counts.keys().isdisjoint(self._list_row_keys(baseline_mapping).values()):
            scores = max(self._score_model(root, baseline_mapping), key=lambda scores: scores.score)
        score = scores.score * sum(scores.class_sample_counts.values()) / max(counts.total(), 1)
        return ModelScores(
            score, {key: scores.class_accuracies.get(key, 0.0) for key in counts}, dict(counts)
        )

    def _list_row_keys(self, mapping: ClassMapping) -> dict[int, ClassKey]:
        """Return the member's name of each row's class, or without ``class_names`` its label."""
        rows = mapping.label_rows.tolist()
        keys: Iterable[ClassKey] = self.trainer.class_names or range(len(rows))
        return {row: key for row, key in zip(rows, keys, strict=True) if row >= 0}

    def _score_model(self, root: nn.Module, mapping: ClassMapping | None) -> list[ModelScores]:
        """Return a classifier's scores without and with the prior, or the one score of any other model."""
        if (loss_function := self.trainer.loss_function) is not None:
            measurement = measure_score(root, self.loader, loss_function, self.score_function)
            return [ModelScores(normalize_measurement(measurement).score)]
        sample_counts, *correct_counts = count_correct_samples(
            root, self.loader, self.unpack_batch, mapping, self.compute_prior
        )
        keys: dict[int, ClassKey] = {row: row for row in np.flatnonzero(sample_counts).tolist()}
        if mapping is not None:
            names = self._list_row_keys(mapping)
            keys = {row: names[row] for row in keys}
        return [
            ModelScores(
                float(counts.sum() / sample_counts.sum()),
                {key: float(counts[row] / sample_counts[row]) for row, key in keys.items()},
                {key: int(sample_counts[row]) for row, key in keys.items()},
            )
            for counts in correct_counts
        ]
