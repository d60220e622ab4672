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
from fedmerge.torch.data.batches import BatchUnpacker, LabeledBatches
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.evaluation import PriorFunction, count_correct_samples
from fedmerge.torch.loss_scores import measure_score
from fedmerge.torch.member.trainer import RoundTrainer
from fedmerge.torch.model.classifier_rows import get_recorded_classes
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


def prepare_baseline(baseline_model: nn.Module | ModelSource, model: nn.Module) -> Baseline:
    """Copy the weights of ``model`` if it is its own baseline, because ``start_round`` overwrites them."""
    if baseline_model is model:
        return copy_model_arrays(model)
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
        label_names = self.trainer.class_names
        if baseline.class_names is None and label_names is not None:
            baseline = ModelArrays(baseline, label_names, self.spec.class_tensor_names)
        with isolate_parameters(self.trainer.model) as root:
            load_model(root, baseline, class_names=[*filter(None, baseline.class_names or ())] or None)
            return self._score_baseline_module(root)

    def _score_baseline_module(self, root: nn.Module) -> ModelScores:
        """Logit i belongs to label i, unless ``load_model`` has recorded the classes of the rows."""
        if (mapping := self.trainer.map_classes(self.spec)) is None:
            return max(self._score_model(root, None), key=lambda scores: scores.score)
        names, row_names = mapping.label_names, get_recorded_classes(root)[0]
        row_names = match_class_names([name or "" for name in row_names], names) if row_names else names
        rows = mapping.label_rows.tolist()
        ignored_names = frozenset(name for name, row in zip(names, rows, strict=True) if row < 0)
        candidates = self._score_model(root, ClassMapping(names, row_names, ignored_names))
        scores = max(candidates, key=lambda scores: scores.score)
        if {*names} <= {*row_names, *ignored_names}:
            return scores
        return self._add_unknown_classes(root, scores, mapping)

    def _add_unknown_classes(
        self, root: nn.Module, scores: ModelScores, mapping: ClassMapping
    ) -> ModelScores:
        """Count the samples of the classes that the baseline has no row for as errors."""
        with isolate_model(root, self.loader):
            batches = mapping.map_batches(LabeledBatches(root, self.loader, self.unpack_batch))
            counts: Counter[ClassKey] = Counter(
                str(mapping.row_names[row]) for batch in batches for row in batch.get_class_indices()
            )
        score = scores.score * sum(scores.class_sample_counts.values()) / counts.total()
        return ModelScores(
            score, {key: scores.class_accuracies.get(key, 0.0) for key in counts}, dict(counts)
        )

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
            names = dict(zip(mapping.label_rows.tolist(), self.trainer.class_names or (), strict=True))
            keys = {row: names[row] for row in keys}
        return [
            ModelScores(
                float(counts.sum() / sample_counts.sum()),
                {key: float(counts[row] / sample_counts[row]) for row, key in keys.items()},
                {key: int(sample_counts[row]) for row, key in keys.items()},
            )
            for counts in correct_counts
        ]
