"""Scoring a published model against the member's own, on the member's held-out data."""

from collections.abc import Iterable
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.spec import ModelSpec
from fedmerge.importance import compute_log_prior
from fedmerge.torch.batches import Batch, BatchUnpacker, LabeledBatches
from fedmerge.torch.class_mapping import ClassNames, predict_samples, resolve_mapping
from fedmerge.torch.classification import validate_targets
from fedmerge.torch.classifier_rows import get_recorded_classes
from fedmerge.torch.inference import add_log_prior, compute_logits, convert_class_counts
from fedmerge.torch.model_state import (
    ModelSource,
    get_state_tensors,
    isolate_model,
    load_substitutes,
    read_model_arrays,
    read_model_source,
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
    class_names: ClassNames | None = None,
    spec: ModelSpec | None = None,
) -> Scores:
    """Return the top-1 accuracy of both models, from one pass over ``loader``. ``own_model`` is unchanged.

    ``published_model`` is a path, or NumPy arrays by name. Pass ``class_counts`` if training added the log
    class prior to the logits: it is then added to the logits of both models, as it is in production.
    ``class_names`` and ``spec`` are those of ``create_update``. Both models choose among the classes that
    ``own_model`` has rows for.
    """
    correct_counts, sample_count = np.zeros(2), 0
    with isolate_model(own_model, loader) as root:
        tensors = get_state_tensors(root)
        batches: Iterable[Batch] = LabeledBatches(root, loader, unpack_batch)
        row_names, tensor_names = get_recorded_classes(root)
        if class_names is not None:
            published = read_model_source(published_model).apply_catalog(spec)
            tensor_names = published.class_tensor_names or tensor_names
            if not tensor_names:
                raise InvalidInputError(
                    "missing_class_names", "published_model has no class names; pass spec=client.get_spec()."
                )
            read_samples = partial(predict_samples, root, loader, unpack_batch)
            mapping = resolve_mapping(root, tensor_names, class_names, spec, published, read_samples)
            batches, row_names = mapping.map_batches(batches), mapping.row_names
            class_counts = None if class_counts is None else mapping.map_class_counts(class_counts)
        log_prior = None if class_counts is None else compute_log_prior(convert_class_counts(class_counts))
        published_arrays = read_model_arrays(published_model, tensors, row_names, spec)
        published_tensors = load_substitutes(tensors, published_arrays)
        for batch in batches:
            sample_count += len(batch)
            for index, substitutes in enumerate((published_tensors, None)):
                outputs = compute_logits(root, batch, substitutes=substitutes)
                validate_targets(batch.labels, outputs)
                logits = add_log_prior(outputs, log_prior)
                is_correct = logits.argmax(axis=1) == batch.get_class_indices()
                correct_counts[index] += (is_correct & ~np.isnan(logits).any(axis=1)).sum()
    return Scores(*(correct_counts / sample_count).tolist())
