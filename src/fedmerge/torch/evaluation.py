"""Scoring a published model against the member's own, on the member's held-out data."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cache, partial
from types import MappingProxyType
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike
from torch import Tensor, nn

from fedmerge.client.reviews import Measurement
from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.importance import compute_log_prior
from fedmerge.torch.data.batches import (
    Batch,
    BatchUnpacker,
    LabeledBatches,
    merge_single_samples,
    uses_batch_statistics,
)
from fedmerge.torch.data.class_mapping import ClassMapping, ClassNames, predict_samples, resolve_mapping
from fedmerge.torch.importance.classification import validate_targets
from fedmerge.torch.model.adapters import unmerge_adapters
from fedmerge.torch.model.classifier_rows import get_recorded_classes
from fedmerge.torch.model.inference import add_log_prior, compute_logits, convert_class_counts
from fedmerge.torch.model.state import (
    ModelSource,
    get_state_tensors,
    index_tensor_names,
    isolate_model,
    load_substitutes,
    read_model_arrays,
    read_model_source,
)

PriorFunction = Callable[[ClassMapping | None, int], Tensor]
"""Returns the log prior of the classifier's rows, from the mapping of the labels and the row count."""


class ClassScores(NamedTuple):
    """The accuracies of both models on the ``sample_count`` samples of one class."""

    sample_count: int
    published_score: float
    own_score: float


class _ScorePair(NamedTuple):
    published_score: float
    own_score: float


class Scores(_ScorePair):
    """Accuracies in [0, 1], in the order of the arguments of ``Client.report_evaluation``.

    ``classes`` has the scores of each class that occurs, by its name or else by its label.
    """

    classes: Mapping[str | int, ClassScores] = MappingProxyType({})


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
        first_names = index_tensor_names(tensors)
        # A merged layer would skip the published adapter. isolate_model restores the merged state.
        unmerge_adapters(root, {key: published_tensors[first_names[id(tensors[key])]] for key in tensors})
        counts = _count_correct(root, batches, (published_tensors, None), lambda _: (log_prior,))
    scores = Scores(*(counts[1:].sum(axis=1) / counts[0].sum()).tolist())
    scores.classes = {
        (row_names and row_names[row]) or row: ClassScores(
            int(counts[0, row]), *(counts[1:, row] / counts[0, row]).tolist()
        )
        for row in np.flatnonzero(counts[0]).tolist()
    }
    return scores


def measure_accuracy(
    model: nn.Module,
    loader: Iterable[Any],
    unpack_batch: BatchUnpacker | None,
    mapping: ClassMapping | None,
    compute_prior: PriorFunction | None,
) -> Measurement:
    """Return the mean top-1 accuracy of the classes in ``loader``, and as ``adjusted_score`` the accuracy
    of all samples with the log prior added. The prior would hide a class that training no longer covers.
    """
    counts = count_correct_samples(model, loader, unpack_batch, mapping, compute_prior)
    sample_counts, correct_counts, adjusted_counts = counts
    rows, sample_count = np.flatnonzero(sample_counts), int(sample_counts.sum())
    accuracy = float(np.mean(correct_counts[rows] / sample_counts[rows]))
    return Measurement(accuracy, sample_count, "balanced_accuracy", int(adjusted_counts.sum()) / sample_count)


def count_correct_samples(
    model: nn.Module,
    loader: Iterable[Any],
    unpack_batch: BatchUnpacker | None,
    mapping: ClassMapping | None,
    compute_prior: PriorFunction | None,
) -> Array:
    """Return int64 [3, classes]: the samples, and the correct predictions without and with the log prior."""
    with isolate_model(model, loader) as root:
        batches: Iterable[Batch] = LabeledBatches(root, loader, unpack_batch)
        batches = mapping.map_batches(batches) if mapping else batches
        get_log_priors = cache(
            lambda row_count: (None, compute_prior(mapping, row_count).numpy() if compute_prior else None)
        )
        return _count_correct(root, batches, (None,), get_log_priors)


def _count_correct(
    root: nn.Module,
    batches: Iterable[Batch],
    models: Sequence[Mapping[str, Tensor] | None],
    get_log_priors: Callable[[int], Sequence[Array | None]],
) -> Array:
    """Return int64 (1 + models x priors, classes): each class's samples, then its correct predictions."""
    counts: Any = 0
    for batch in merge_single_samples(root, batches):
        labels = batch.get_class_indices()
        selections = [labels]
        for substitutes in models:
            try:
                outputs = compute_logits(root, batch, substitutes=substitutes)
            except ValueError as error:
                if len(batch) > 1 or not uses_batch_statistics(root):
                    raise
                raise InvalidInputError(
                    "invalid_loader",
                    "The loader of the held-out samples (validation_loader) has a batch of one sample; a "
                    "BatchNorm with track_running_stats=False needs at least two.",
                ) from error
            validate_targets(batch.labels, outputs)
            for log_prior in get_log_priors(outputs.shape[1]):
                logits = add_log_prior(outputs.clone(), log_prior)
                selections.append(labels[(logits.argmax(axis=1) == labels) & ~np.isnan(logits).any(axis=1)])
        counts += np.array([np.bincount(selection, minlength=logits.shape[1]) for selection in selections])
    if not np.ndim(counts):
        raise InvalidInputError(
            "invalid_loader",
            "The loader of the held-out samples (validation_loader) yielded only samples of retired classes; "
            "expected at least one sample of an active class.",
        )
    return np.asarray(counts)
