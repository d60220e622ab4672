"""A regularised fit of the classifier on the model's own features.

The new logits are s z + log prior + x Δ, where z are the model's logits and x its whitened features. The
scale s and the correction Δ minimise the cross-entropy plus a penalty on Δ.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from fedmerge.formats.spec import LayerSpec
from fedmerge.torch.classification import validate_targets
from fedmerge.torch.classifier_features import compute_features
from fedmerge.torch.personalization.samples import HeldOutResult, MemberData, split_samples

_MAX_FEATURE_COUNT = 2**27  # Samples times width: 512 MiB.
_MAX_SAMPLE_COUNT = 200_000
_LOGITS_PER_BLOCK = 2**24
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

    def evaluate_classifier(self, matrix: Tensor) -> HeldOutResult:
        blocks = self.split_blocks(len(matrix))
        return HeldOutResult.measure_logits((features @ matrix.T, labels) for features, labels in blocks)


@torch.enable_grad()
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
        fitted, held_out = map(training.select_rows, split_samples(training.labels))
    matrices = {penalty: _fit_matrix(fitted, published, prior, penalty) for penalty in _PENALTIES}
    results = {penalty: held_out.evaluate_classifier(matrix) for penalty, matrix in matrices.items()}
    penalty = min(results, key=lambda penalty: results[penalty].loss)
    if not results[penalty].improves_on(held_out.evaluate_classifier(published + prior)):
        return published + prior
    return matrices[penalty] if fitted is training else _fit_matrix(training, published, prior, penalty)


def fit_classifier(
    data: MemberData, tensors: Mapping[str, Tensor], layer: LayerSpec, log_prior: Tensor
) -> dict[str, Tensor]:
    """Return the tensors of the classifier ``layer`` for the model with ``tensors``, with the prior added."""
    weight = tensors[str(layer.weight)]

    def collect_samples(loader: Iterable[Any]) -> _Samples:
        batches = data.draw_batches(loader, min(_MAX_SAMPLE_COUNT, _MAX_FEATURE_COUNT // weight.shape[1]))
        pairs = []
        for batch in batches:
            features, logits = compute_features(data.root, batch, weight, tensors)
            validate_targets(batch.labels, logits)
            pairs.append((features, batch.get_class_indices()))
        columns = (torch.from_numpy(np.concatenate(arrays)) for arrays in zip(*pairs, strict=True))
        rows, labels = (column.to(weight.device) for column in columns)
        return _Samples(nn.functional.pad(rows, (0, 1), value=1) if layer.bias else rows, labels)

    published = torch.column_stack([tensors[name].float() for name in layer.tensor_names])
    prior = torch.zeros_like(published)
    if layer.bias:
        prior[:, -1] = log_prior
    validation = None if data.validation_loader is None else collect_samples(data.validation_loader)
    matrix = _select_matrix(collect_samples(data.loader), validation, published, prior).to(weight.dtype)
    return dict(zip(layer.tensor_names, (matrix[:, : weight.shape[1]], matrix[:, -1]), strict=False))
