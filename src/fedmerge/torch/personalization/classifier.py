"""The personalised logits: a z + b v + log prior, with the model's logits z and a discriminant's v.

The factors a and b minimise the cross-entropy of the held-out samples. Where it is cheap, a logistic
correction follows.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

import torch
from torch import Tensor, nn

from fedmerge.formats.head_rows import encode_rows, equalize_row_norms
from fedmerge.torch.data.batches import Batch
from fedmerge.torch.model.head import HeadFunction
from fedmerge.torch.model.state import convert_to_numpy
from fedmerge.torch.personalization.discriminant import FeatureMoments
from fedmerge.torch.personalization.logistic import correct_matrix, minimize_objective
from fedmerge.torch.personalization.results import HeldOutResult
from fedmerge.torch.personalization.samples import MemberData, read_labels, report_progress

_MAX_SAMPLE_COUNT = 200_000
_CANDIDATE_COUNT = 64
_MAX_CORRECTION_SIZE = 2**23  # Samples times the larger of the class count and the feature width.
_PENALTIES = (30.0, 3.0, 0.3)


@dataclass
class _Samples:
    moments: FeatureMoments
    keeps_batches: bool
    batches: list[tuple[Tensor, Tensor]] = field(default_factory=list)

    def add_batch(self, features: Tensor, labels: Tensor) -> None:
        self.moments.add_samples(features[:, :-1], labels)
        if self.keeps_batches:
            self.batches.append((features, labels))

    def correct_matrix(self, matrix: Tensor, penalty: float) -> Tensor:
        features, labels = map(torch.cat, zip(*self.batches, strict=True))
        return correct_matrix(matrix, features, labels, penalty)


@dataclass(frozen=True)
class ClassifierFit:
    """``matrix`` [C, D + 1] holds the rows and the bias for the head of the model with ``tensors``."""

    function: HeadFunction
    tensors: Mapping[str, Tensor]
    moments: FeatureMoments
    matrix: Tensor

    def constrain_matrix(self, matrix: Tensor) -> Tensor:
        """Return the equivalent of ``matrix`` that the head can hold."""
        if not self.function.head.has_unit_rows:
            return matrix
        centered, axis = matrix[:, :-1] - matrix[:, :-1].mean(dim=0), self.moments.find_unused_axis()
        rows = equalize_row_norms(convert_to_numpy(centered), convert_to_numpy(axis))
        return torch.column_stack([torch.from_numpy(rows).to(matrix), matrix[:, -1]])

    def create_tensors(self, matrix: Tensor) -> dict[str, Tensor]:
        """Return the head's tensors for a constrained ``matrix``."""
        head = self.function.head
        arrays = encode_rows(head, convert_to_numpy(matrix[:, :-1]))
        values = {name: torch.from_numpy(array) for name, array in arrays.items()}
        if head.bias:
            values[head.bias] = matrix[:, -1] / self.function.bias_scale
        return {
            name: item.to(self.tensors[name]).reshape_as(self.tensors[name]) for name, item in values.items()
        }


def fit_classifier(
    data: MemberData, tensors: Mapping[str, Tensor], function: HeadFunction, log_prior: Tensor
) -> ClassifierFit:
    """Fit the classifier of the model with ``tensors``, with the prior added."""
    (weight, bias), has_bias = function.compute_linear_layer(tensors), function.head.bias is not None

    def read_features(batch: Batch) -> tuple[Tensor, Tensor]:
        """The features get a last column for the bias, which is 0 if there is none."""
        features, logits = function.compute_features(data.root, batch, tensors)
        padded = nn.functional.pad(features, (0, 1), value=has_bias)
        return padded.to(weight.device), read_labels(batch, logits)

    sample_count = min(data.sample_count, _MAX_SAMPLE_COUNT)
    keeps_samples = sample_count * max(weight.shape) <= _MAX_CORRECTION_SIZE
    samples, withheld_batches = _Samples(FeatureMoments(weight), keeps_samples), []
    batches, batch_count = data.draw_batches(sample_count), math.ceil(sample_count / data.batch_size)
    for batch in report_progress(batches, "class statistics", batch_count):
        features, labels = read_features(batch)
        is_fitted = torch.zeros_like(labels, dtype=torch.bool)
        is_fitted[data.split_pass(batch, sample_count)] = True
        samples.add_batch(features[is_fitted], labels[is_fitted])
        if not is_fitted.all():
            withheld_batches.append((features[~is_fitted], labels[~is_fitted]))
    discriminant = samples.moments.compute_discriminant()
    held_out = list(map(read_features, data.held_out)) if data.identifies_held_out else withheld_batches
    published = torch.column_stack([weight, bias])
    fit = ClassifierFit(function, tensors, samples.moments, published)
    prior = nn.functional.pad(log_prior[:, None], (weight.shape[1], 0))

    def build_matrix(discriminant: Tensor, factors: Sequence[float], penalty: float | None) -> Tensor:
        matrix = factors[0] * published + factors[1] * discriminant + prior
        matrix = matrix if has_bias else samples.moments.fold_bias(matrix)
        return fit.constrain_matrix(matrix if penalty is None else samples.correct_matrix(matrix, penalty))

    def evaluate_matrix(matrix: Tensor) -> HeldOutResult:
        return HeldOutResult.measure_logits((features @ matrix.T, labels) for features, labels in held_out)

    def evaluate_fit(factors: Sequence[float], penalty: float | None = None) -> HeldOutResult:
        return evaluate_matrix(build_matrix(discriminant, factors, penalty))

    best_factors, best_penalty = [1.0, 0.0], None
    if held_out and discriminant.any():
        best_result = evaluate_fit(best_factors)
        factors = _fit_factors(held_out, (published, discriminant), log_prior)
        if (result := evaluate_fit(factors)).improves_on(best_result):
            best_factors, best_result = factors, result
        for penalty in _PENALTIES if keeps_samples else ():
            if (result := evaluate_fit(best_factors, penalty)).improves_on(best_result):
                best_penalty, best_result = penalty, result
    if withheld_batches:
        for features, labels in withheld_batches:
            samples.add_batch(features, labels)
        discriminant = samples.moments.compute_discriminant()
    matrix = build_matrix(discriminant, best_factors, best_penalty)
    if function.head.has_unit_rows and evaluate_matrix(published).improves_on(evaluate_matrix(matrix)):
        return fit  # The constraint costs more than the prior gains.
    return replace(fit, matrix=matrix)


@torch.enable_grad()
def _fit_factors(
    held_out: Sequence[tuple[Tensor, Tensor]], matrices: Sequence[Tensor], log_prior: Tensor
) -> list[float]:
    """Return a positive factor for each matrix. A sample competes only with its most probable classes."""
    candidate_logits, candidate_priors = [], []
    for features, labels in held_out:
        logits = [features @ matrix.T for matrix in matrices]
        ranking = sum(logits, log_prior).scatter_(1, labels[:, None], math.inf)  # The label is candidate 0.
        classes = ranking.topk(min(_CANDIDATE_COUNT, len(log_prior))).indices
        candidate_logits.append(torch.stack([item.gather(1, classes) for item in logits], dim=2))
        candidate_priors.append(log_prior[classes])
    terms, priors = torch.cat(candidate_logits).double(), torch.cat(candidate_priors)
    log_factors = terms.new_full((len(matrices),), -math.log(len(matrices)), requires_grad=True)

    def compute_objective() -> Tensor:
        factors = log_factors.exp()
        loss = -(terms @ factors + priors).log_softmax(dim=1)[:, 0].sum()
        return (loss + factors.sum()) / len(terms)  # The penalty bounds them on separable samples.

    minimize_objective(compute_objective, log_factors)
    return log_factors.exp().tolist()
