"""The classifier's input under the member's model and under the base model, and the statistics of both."""

from collections.abc import Collection, Iterable, Mapping
from functools import cached_property

import numpy as np
import torch
from torch import Tensor, nn

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import BIAS_SCALES_KEY, CLASS_COUNTS_KEY
from fedmerge.importance import ClassStatistics, OverconfidenceCurve, compute_accuracy_gain
from fedmerge.torch.data.batches import Batch
from fedmerge.torch.model.head import measure_head
from fedmerge.torch.model.shared_outputs import PairedPasses
from fedmerge.torch.model.state import convert_to_numpy, load_substitutes


class FeatureCollector:
    """Keeps one row for each sample of the uniform sample in host memory, and only sums for the others."""

    def __init__(
        self,
        model: nn.Module,
        tensors: Mapping[str, Tensor],
        spec: ModelSpec,
        pair: Batch,
        base_arrays: Mapping[str, Array] | None,
        log_prior: Array | None,
        omitted_names: Collection[str] = (),
    ) -> None:
        self._model, self._class_count = model, spec.class_count
        self._head = self._base_head = measure_head(model, spec, tensors, pair.inputs)
        self._layer = self._head.compute_linear_layer(tensors)
        self._log_prior = 0 if log_prior is None else torch.from_numpy(log_prior).to(self._layer[0].device)
        changed = {name: tensor for name, tensor in tensors.items() if name not in omitted_names}
        self._base = None if base_arrays is None else load_substitutes(changed, base_arrays)
        self._extract_features = self._head.prepare_extraction(model, pair)
        self._paired_passes = None  # If only the classifier has changed, the base has the member's features.
        if self._base is not None and not changed.keys() <= set(spec.classifier_head.tensor_names):
            self._base_head = measure_head(model, spec, self._base, pair.inputs)
            extract_base = self._base_head.prepare_extraction(model, pair, self._base)
            self._paired_passes = PairedPasses(
                model, list(changed.values()), self._extract_features, extract_base, pair
            )
        self._rows: list[tuple[Array, ...]] = []
        self._model_bytes = sum(tensor.nbytes for tensor in tensors.values())
        self._curve = OverconfidenceCurve(spec.class_count)
        self._arrays: dict[str, Array] = {}

    @cached_property
    def _base_layer(self) -> tuple[Tensor, Tensor]:
        return self._base_head.compute_linear_layer(self._base or {})

    def _compute_both_features(self, batch: Batch) -> tuple[Tensor, Tensor]:
        """Return the member's features and the base's."""
        if self._paired_passes is not None:
            return self._paired_passes.compute_features(batch)
        features = self._extract_features(batch)
        return features, features

    def _evaluate_base(self, batch: Batch, features: Tensor) -> tuple[Array, Tensor]:
        """Return the base's features and logits. ``features`` are those of the member's model."""
        if self._paired_passes is None:
            return convert_to_numpy(features), nn.functional.linear(features, *self._base_layer)
        base_features, logits = self._base_head.compute_features(self._model, batch, self._base)
        return convert_to_numpy(base_features), logits

    def compute_feature_pairs(self, batch: Batch) -> Array:
        """Return the base's features beside the member's, [N, 2 D]."""
        features, base_features = self._compute_both_features(batch)
        return convert_to_numpy(torch.hstack([base_features, features]))

    def add_uniform_batch(self, batch: Batch, features: Tensor) -> None:
        """Add samples of the uniform sample, with their ``features`` under the member's model."""
        row = (batch.get_class_indices(), convert_to_numpy(features))
        if self._base is None:
            self._rows.append(row)
            return
        base_features, base_logits = self._evaluate_base(batch, features)
        logits = nn.functional.linear(features, *self._layer)
        predictions = (
            scores.argmax(dim=1).cpu().numpy() for scores in (logits + self._log_prior, base_logits)
        )
        self._rows.append((*row, base_features, *predictions))
        self._curve.add_samples(convert_to_numpy(base_logits.float()), row[0])

    def finish_uniform_sample(self, class_counts: Array | None) -> Array:
        """Return how many samples of each class ``compute_arrays`` should get."""
        labels, features, *base_columns = map(np.concatenate, zip(*self._rows, strict=True))
        base_features = None
        if base_columns:
            base_features, member_predictions, base_predictions = base_columns
            self._arrays = compute_accuracy_gain(member_predictions, base_predictions, labels)
        self._statistics = ClassStatistics(features, labels, self._class_count, base_features)
        missing_counts = self._statistics.count_missing_samples()
        if class_counts is not None:
            missing_counts[class_counts == 0] = 0
            self._curve.limit_added_classes(class_counts > 0)
        return missing_counts

    def compute_arrays(
        self,
        stratified_batches: Iterable[Batch],
        sample_count: int,
        noise_seed: int | None,
        distinct_counts: Array | None,
    ) -> dict[str, Array]:
        """Return the class statistics and the comparison with the base, under their update keys."""
        for batch in stratified_batches:
            labels, (features, base_features) = batch.get_class_indices(), self._compute_both_features(batch)
            if self._base is None:
                self._statistics.add_samples(convert_to_numpy(features), labels)
                continue
            self._statistics.add_samples(convert_to_numpy(features), labels, convert_to_numpy(base_features))
            rows = self._curve.select_missing_samples(labels)
            base_logits = nn.functional.linear(base_features[rows.tolist()], *self._base_layer)
            self._curve.add_samples(convert_to_numpy(base_logits), labels[rows])
        if self._base is not None:
            self._arrays |= self._curve.compute_arrays()
        if (bias_scales := (self._base_head.bias_scale, self._head.bias_scale)) != (1, 1):
            self._arrays[BIAS_SCALES_KEY] = np.array(bias_scales, np.float32)
        if statistics := self._statistics.compute_arrays(noise_seed, self._model_bytes, distinct_counts):
            statistics[CLASS_COUNTS_KEY] = self._statistics.estimate_class_counts(sample_count)
        return self._arrays | statistics
