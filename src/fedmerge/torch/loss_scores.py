"""The held-out score of a model with its own ``loss_function``.

A cross-entropy also rises when a model becomes more or less confident, and a merge changes that. So where
the loss is one, the default score is how well its logits rank its targets, which no scale or offset changes.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from statistics import fmean
from typing import Any

import torch
from torch import Tensor, nn

from fedmerge.client.reviews import Measurement
from fedmerge.errors import InvalidInputError
from fedmerge.protocol.messages import LOSS_METRIC
from fedmerge.torch.model.inference import create_autocast_context
from fedmerge.torch.model.losses import LossFunction, ScoreFunction, compute_batch_loss, count_batch_samples
from fedmerge.torch.model.operations import Call, OperationMode
from fedmerge.torch.model.state import isolate_model


def measure_score(
    model: nn.Module, loader: Iterable[Any], loss_function: LossFunction, score_function: ScoreFunction | None
) -> Measurement:
    """Return the result of ``score_function``, or else the average precision or the negated mean loss."""
    loss_sum, sample_count, mode = 0.0, 0, _PrecisionMode()
    with isolate_model(model, loader) as root:
        for batch in loader:
            sample_count += (size := count_batch_samples(batch))
            if score_function is None:
                loss_sum += size * compute_batch_loss(root, loss_function, batch, mode).item()
        if sample_count == 0:
            raise InvalidInputError("invalid_loader", "validation_loader yielded no samples.")
        if score_function is not None:
            with create_autocast_context(root):
                return Measurement(float(score_function(root, loader)), sample_count)
    if mode.has_other_loss or not mode.counts or not math.isfinite(loss_sum):
        return Measurement(-loss_sum / sample_count, sample_count, LOSS_METRIC)
    precision = fmean(mode.sums[key] / count for key, count in mode.counts.items())
    return Measurement(precision, sample_count, "average_precision")


def compute_average_precisions(scores: Tensor, is_positive: Tensor) -> Tensor:
    """Return float32 [N]: for each row of ``scores`` [N, K], the mean precision at its positive entries.

    The precision at an entry is the positive share of the entries with at least its score.
    """
    keys, order = (-scores.float()).contiguous().sort(dim=1)
    is_positive = is_positive.gather(1, order)
    ranks = torch.searchsorted(keys, keys, right=True).clamp(min=1)
    precisions = is_positive.cumsum(1).gather(1, ranks - 1) / ranks
    return (precisions * is_positive).sum(1) / is_positive.sum(1)


class _PrecisionMode(OperationMode):
    """Sums average precisions by target class, so that a background class does not dominate their mean.

    Binary cross-entropies count as the class -1.
    """

    def __init__(self) -> None:
        super().__init__()
        self.sums: defaultdict[int, float] = defaultdict(float)
        self.counts: Counter[int] = Counter()
        self.has_other_loss = False

    def handle_call(self, call: Call) -> Any:
        result = call.run()
        if call.name in ("cross_entropy", "nll_loss"):
            self._add_categorical(
                call.args[0], call.get_argument(1, "target"), call.kwargs.get("ignore_index", -100)
            )
        elif call.name.startswith("binary_cross_entropy"):
            self._add_binary(call.args[0], call.get_argument(1, "target") > 0.5)
        elif call.name.endswith("_loss") or call.name == "kl_div":
            self.has_other_loss = True
        return result

    def _add_categorical(self, logits: Tensor, targets: Tensor, ignored_index: int) -> None:
        """With one positive class, the average precision is the reciprocal of its rank."""
        axis = min(logits.ndim - 1, 1)
        labels = (targets.argmax(axis) if targets.is_floating_point() else targets.long()).flatten()
        is_labeled = labels != ignored_index
        rows, labels = (
            logits.movedim(axis, -1).reshape(-1, logits.shape[axis])[is_labeled],
            labels[is_labeled],
        )
        self._add_precisions(labels, 1 / (rows >= rows.gather(1, labels[:, None])).sum(1))

    def _add_binary(self, logits: Tensor, is_positive: Tensor) -> None:
        """Rank each sample's labels, or with a single label the batch's samples."""
        if is_positive.any():
            row_count = len(logits) if logits.ndim > 1 and logits[0].numel() > 1 else 1
            rows, is_positive = logits.reshape(row_count, -1), is_positive.reshape(row_count, -1)
            precisions = compute_average_precisions(rows, is_positive)[
                is_positive.any(1) & ~is_positive.all(1)
            ]
            self._add_precisions(torch.full_like(precisions, -1, dtype=torch.int64), precisions)

    def _add_precisions(self, labels: Tensor, precisions: Tensor) -> None:
        classes, indices, counts = labels.cpu().unique(return_inverse=True, return_counts=True)
        sums = indices.bincount(precisions.cpu().double())
        for label, count, total in zip(classes.tolist(), counts.tolist(), sums.tolist(), strict=True):
            self.counts[label] += count
            self.sums[label] += total
