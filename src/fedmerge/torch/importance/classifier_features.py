"""The classifier's input under the member's model and under the base model, and the statistics of both."""

from collections.abc import Collection, Iterable, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import CLASS_COUNTS_KEY
from fedmerge.importance import ClassStatistics, OverconfidenceCurve, compute_accuracy_gain
from fedmerge.torch.data.batches import Batch
from fedmerge.torch.model.inference import compute_logits
from fedmerge.torch.model.operations import Call, OperationMode
from fedmerge.torch.model.state import convert_to_numpy, load_substitutes


class _LinearInputRecorder(OperationMode):
    def __init__(self, weight: Tensor) -> None:
        super().__init__()
        self._weight = weight
        self.features: Tensor | None = None

    def handle_call(self, call: Call) -> Any:
        if call.name == "linear" and call.get_argument(1, "weight") is self._weight:
            self.features = call.args[0].detach()
        return call.run()


@torch.no_grad()
def compute_features(
    model: nn.Module, batch: Batch, weight: Tensor, substitutes: Mapping[str, Tensor] | None = None
) -> tuple[Array, Tensor]:
    """Return the float32 input [N, D] of the linear layer with ``weight``, and the logits [N, C]."""
    recorder = _LinearInputRecorder(weight)
    logits = compute_logits(model, batch, recorder, substitutes)
    assert recorder.features is not None
    return _convert_features(recorder.features), logits


def _convert_features(features: Tensor) -> Array:
    return convert_to_numpy(features.float()).reshape(-1, features.shape[-1])


class FeatureCollector:
    """Keeps one row for each sample of the uniform sample in host memory, and only sums for the others."""

    def __init__(
        self,
        model: nn.Module,
        tensors: Mapping[str, Tensor],
        spec: ModelSpec,
        base_arrays: Mapping[str, Array] | None,
        log_prior: Array | None,
        omitted_names: Collection[str] = (),
    ) -> None:
        self._model, self._class_count = model, spec.class_count
        self._classifier_names = spec.layers_by_name[str(spec.classifier)].tensor_names  # Without aliases.
        self._weight_name = self._classifier_names[0]
        self._classifier = [tensors[name].detach() for name in self._classifier_names]
        self._weight = tensors[self._weight_name]
        self._log_prior = 0 if log_prior is None else torch.from_numpy(log_prior).to(self._weight.device)
        changed = {name: tensor for name, tensor in tensors.items() if name not in omitted_names}
        self._base = None if base_arrays is None else load_substitutes(changed, base_arrays)
        self._has_base_backbone = changed.keys() <= set(self._classifier_names)
        self._rows: list[tuple[Array, ...]] = []
        self._model_bytes = sum(tensor.nbytes for tensor in tensors.values())
        self._curve = OverconfidenceCurve(spec.class_count)
        self._arrays: dict[str, Array] = {}

    def _evaluate_base(
        self, base: Mapping[str, Tensor], batch: Batch, features: Array
    ) -> tuple[Array, Tensor]:
        """Return the base's features and logits. ``features`` are those of the member's model."""
        if self._has_base_backbone:
            classifier = (base[name] for name in self._classifier_names)
            return features, nn.functional.linear(torch.from_numpy(features).to(self._weight), *classifier)
        return compute_features(self._model, batch, base[self._weight_name], base)

    def add_uniform_batch(self, batch: Batch, features: Tensor) -> None:
        """Add samples of the uniform sample, with their ``features`` under the member's model."""
        row = (batch.get_class_indices(), _convert_features(features))
        if self._base is None:
            self._rows.append(row)
            return
        base_features, base_logits = self._evaluate_base(self._base, batch, row[1])
        logits = nn.functional.linear(features.to(self._weight), *self._classifier).reshape(len(batch), -1)
        predictions = (
            scores.argmax(dim=1).cpu().numpy() for scores in (logits + self._log_prior, base_logits)
        )
        self._rows.append((*row, base_features, *predictions))
        self._curve.add_samples(convert_to_numpy(base_logits.float()), row[0])

    def finish_uniform_sample(self) -> Array:
        """Return how many samples of each class ``compute_arrays`` should get."""
        labels, features, *base_columns = map(np.concatenate, zip(*self._rows, strict=True))
        base_features = None
        if base_columns:
            base_features, member_predictions, base_predictions = base_columns
            self._arrays = compute_accuracy_gain(member_predictions, base_predictions, labels)
        self._statistics = ClassStatistics(features, labels, self._class_count, base_features)
        return self._statistics.count_missing_samples()

    def compute_arrays(
        self, stratified_batches: Iterable[Batch], sample_count: int, noise_seed: int | None
    ) -> dict[str, Array]:
        """Return the class statistics and the comparison with the base, under their update keys."""
        for batch in stratified_batches:
            labels, base_features = batch.get_class_indices(), None
            features = compute_features(self._model, batch, self._weight)[0]
            if self._base is not None:
                base_features, base_logits = self._evaluate_base(self._base, batch, features)
            self._statistics.add_samples(features, labels, base_features)
            if self._base is not None:  # The curve needs only one sample of each class that it still lacks.
                classes, rows = np.unique(labels, return_index=True)
                rows = rows[self._curve.counts[classes] == 0]
                self._curve.add_samples(convert_to_numpy(base_logits[rows.tolist()].float()), labels[rows])
        if self._base is not None:
            self._arrays |= self._curve.compute_arrays()
        if statistics := self._statistics.compute_arrays(noise_seed, self._model_bytes):
            statistics[CLASS_COUNTS_KEY] = self._statistics.estimate_class_counts(sample_count)
        return self._arrays | statistics
