"""Fits a version's classifier to one member's data, on the version's own features.

The personalised logits are s z + log prior + x Δ, where z are the version's logits and x its whitened
features. The scale s and the correction Δ minimise the cross-entropy plus a penalty on Δ. Held-out samples
choose the penalty, and keep s = 1 and Δ = 0 unless the fit is more accurate.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.batches import BatchUnpacker, sample_loader
from fedmerge.torch.class_mapping import ClassMapping
from fedmerge.torch.classification import validate_targets
from fedmerge.torch.classifier_features import compute_features
from fedmerge.torch.classifier_rows import get_recorded_classes
from fedmerge.torch.evaluation import PriorFunction
from fedmerge.torch.model_state import convert_to_numpy, get_state_tensors, isolate_model

_MAX_FEATURE_COUNT = 2**27  # Samples times width: 512 MiB.
_MAX_SAMPLE_COUNT = 200_000
_LOGITS_PER_BLOCK = 2**24
_HELD_OUT_STRIDE = 4
_WHITENING_DAMPING = 0.1
_PENALTIES = (30.0, 3.0, 0.3)
_ITERATION_COUNT = 40


@dataclass(frozen=True)
class _Samples:
    """``features`` (N, D) ends with a column of ones if the classifier has a bias."""

    features: Tensor
    labels: Tensor

    def select_rows(self, rows: Tensor) -> "_Samples":
        return _Samples(self.features[rows], self.labels[rows])

    def split_blocks(self, class_count: int) -> Iterable[tuple[Tensor, Tensor]]:
        size = max(1, _LOGITS_PER_BLOCK // class_count)
        return zip(self.features.split(size), self.labels.split(size), strict=True)

    def evaluate_classifier(self, matrix: Tensor) -> tuple[int, float]:
        """Return the number of wrong predictions and the total cross-entropy of ``matrix`` (C, D)."""
        error_count, loss = 0, 0.0
        for features, labels in self.split_blocks(len(matrix)):
            logits = features @ matrix.T
            error_count += int((logits.argmax(dim=1) != labels).sum())
            loss += float(nn.functional.cross_entropy(logits, labels, reduction="sum"))
        return error_count, loss


def _fit_matrix(samples: _Samples, published: Tensor, prior: Tensor, penalty: float) -> Tensor:
    """Return s ``published`` + ``prior`` + Δ, each (C, D). Only the rows of the sampled classes get a Δ."""
    features, rows = samples.features, samples.labels.unique()
    moments = (features.T @ features).double() / len(features)
    mean = features.mean(dim=0).double()
    damping = _WHITENING_DAMPING * (moments.trace() - mean @ mean) / len(moments) + 1e-12 * moments.trace()
    identity = torch.eye(len(moments), dtype=moments.dtype, device=moments.device)
    whitening = torch.linalg.inv(torch.linalg.cholesky(moments + (damping + 1e-30) * identity)).float()
    correction = features.new_zeros((len(rows), len(moments)), requires_grad=True)
    log_scale = features.new_zeros((), requires_grad=True)
    optimizer = torch.optim.LBFGS(
        [correction, log_scale], max_iter=_ITERATION_COUNT, history_size=8, line_search_fn="strong_wolfe"
    )

    def build_matrix() -> Tensor:
        return (log_scale.exp() * published + prior).index_add(0, rows, correction @ whitening)

    def compute_objective() -> Tensor:
        optimizer.zero_grad()
        matrix = build_matrix()
        objective = (penalty * correction.square().sum() + log_scale.square()) / (2 * len(features))
        leaf, total = matrix.detach().requires_grad_(), objective.detach()
        for block, labels in samples.split_blocks(len(matrix)):
            loss = nn.functional.cross_entropy(block @ leaf.T, labels, reduction="sum") / len(features)
            torch.autograd.backward(loss)
            total = total + loss.detach()
        torch.autograd.backward([matrix, objective], [leaf.grad, None])
        return total

    optimizer.step(compute_objective)
    return build_matrix().detach()


def _select_matrix(
    training: _Samples, validation: _Samples | None, published: Tensor, prior: Tensor
) -> Tensor:
    fitted, held_out = training, validation
    if held_out is None:
        order = training.labels.argsort(stable=True)  # Stratifies the split.
        is_held_out = torch.arange(len(order), device=order.device) % _HELD_OUT_STRIDE == _HELD_OUT_STRIDE - 1
        fitted, held_out = training.select_rows(order[~is_held_out]), training.select_rows(order[is_held_out])
    matrices = {penalty: _fit_matrix(fitted, published, prior, penalty) for penalty in _PENALTIES}
    results = {penalty: held_out.evaluate_classifier(matrix) for penalty, matrix in matrices.items()}
    penalty = min(results, key=lambda penalty: results[penalty][1])
    if not results[penalty] < held_out.evaluate_classifier(published + prior):
        return published + prior
    return matrices[penalty] if fitted is training else _fit_matrix(training, published, prior, penalty)


def fit_classifier(
    model: nn.Module,
    spec: ModelSpec,
    loader: Iterable[Any],
    validation_loader: Iterable[Any] | None,
    unpack_batch: BatchUnpacker | None,
    mapping: ClassMapping | None,
    compute_prior: PriorFunction,
) -> ModelArrays:
    """Return the tensors of ``model``, which stays unchanged, with a personalised classifier."""
    if spec.classifier is None:
        raise InvalidInputError(
            "no_classifier", "personalize needs a linear layer whose output is two or more logits."
        )
    layer = spec.layers_by_name[spec.classifier]
    with isolate_model(model, loader) as root:
        tensors = get_state_tensors(root)
        arrays = {name: convert_to_numpy(tensor) for name, tensor in tensors.items()}
        weight = tensors[str(layer.weight)]

        def collect_samples(source: Iterable[Any]) -> _Samples:
            limit = min(_MAX_SAMPLE_COUNT, _MAX_FEATURE_COUNT // weight.shape[1])
            batches = sample_loader(root, source, unpack_batch, limit, np.random.default_rng(0)).batches
            pairs = []
            for batch in mapping.map_batches(batches) if mapping else batches:
                features, logits = compute_features(root, batch, weight)
                validate_targets(batch.labels, logits)
                pairs.append((features, batch.get_class_indices()))
            columns = (torch.from_numpy(np.concatenate(arrays)) for arrays in zip(*pairs, strict=True))
            rows, labels = (column.to(weight.device) for column in columns)
            return _Samples(nn.functional.pad(rows, (0, 1), value=1) if layer.bias else rows, labels)

        training = collect_samples(loader)
        validation = None if validation_loader is None else collect_samples(validation_loader)
        published = torch.column_stack([tensors[name].detach().float() for name in layer.tensor_names])
        prior = torch.zeros_like(published)
        if layer.bias:
            prior[:, -1] = compute_prior(mapping, len(weight))
        with torch.enable_grad():
            matrix = _select_matrix(training, validation, published, prior)
        for name in spec.class_tensor_names:  # It includes the aliases of the weight and the bias.
            columns = matrix[:, : weight.shape[1]] if tensors[name] is weight else matrix[:, -1]
            arrays[name] = convert_to_numpy(columns.to(weight.dtype))
        return ModelArrays(arrays, *get_recorded_classes(root))
