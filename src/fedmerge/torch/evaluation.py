"""Scoring a published model against the member's own, on the member's held-out data."""

from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike
from torch import Tensor, nn

from fedmerge.importance import compute_log_prior
from fedmerge.torch.batches import BatchUnpacker, LabeledBatches
from fedmerge.torch.classification import validate_targets
from fedmerge.torch.inference import add_log_prior, compute_logits, convert_class_counts
from fedmerge.torch.model_state import (
    ModelSource,
    get_state_tensors,
    isolate_model,
    load_substitutes,
    read_model_arrays,
)


class Scores(NamedTuple):
    """Accuracies in [0, 1], in the order of the arguments of ``Client.report_evaluation``."""

    published_score: float
    own_score: float


def score_models(
    own_model: nn.Module,
    published_model: ModelSource,
    loader: Iterable[Any],
    *,
    class_counts: ArrayLike | Tensor | None = None,
    unpack_batch: BatchUnpacker | None = None,
) -> Scores:
    """Return the top-1 accuracy of both models, from one pass over ``loader``. ``own_model`` is unchanged.

    ``published_model`` is a path, or NumPy arrays by name. Pass ``class_counts`` if training added the log
    class prior to the logits: it is then added to the logits of both models, as it is in production.
    """
    log_prior = None if class_counts is None else compute_log_prior(convert_class_counts(class_counts))
    correct_counts, sample_count = np.zeros(2), 0
    with isolate_model(own_model, loader) as root:
        tensors = get_state_tensors(root)
        published_tensors = load_substitutes(tensors, read_model_arrays(published_model, tensors))
        for batch in LabeledBatches(root, loader, unpack_batch):
            sample_count += len(batch)
            for index, substitutes in enumerate((published_tensors, None)):
                outputs = compute_logits(root, batch, substitutes=substitutes)
                validate_targets(batch.labels, outputs)
                logits = add_log_prior(outputs, log_prior)
                is_correct = logits.argmax(axis=1) == batch.get_class_indices()
                correct_counts[index] += (is_correct & ~np.isnan(logits).any(axis=1)).sum()
    return Scores(*(correct_counts / sample_count).tolist())
