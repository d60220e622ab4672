"""A confidence threshold that rejects products outside the catalog, and its error rates."""

import math
from collections.abc import Iterable, Iterator
from functools import cache, partial
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_export import OperatingPoint, UnknownThreshold
from fedmerge.torch.data.batches import Batch, BatchUnpacker, merge_single_samples, parse_batch
from fedmerge.torch.data.label_alignment import get_original_loader
from fedmerge.torch.model.inference import compute_logits

DEFAULT_REJECTION_RATE = 0.05
_ALTERNATIVE_REJECTION_RATES = (0.01, 0.02, 0.05, 0.1, 0.2, 0.5)


def read_unknown_batches(
    root: nn.Module, loader: Iterable[Any], unpack_batch: BatchUnpacker | None, labeled_loader: Iterable[Any]
) -> Iterator[Batch]:
    """Yield each sample, whatever its label. An item may also be only the inputs of a ``labeled_loader``."""
    read_labels = cache(partial(_read_first_labels, labeled_loader))
    for item in loader:
        inputs = item[0] if isinstance(item, tuple | list) and len(item) == 1 else item
        if not isinstance(inputs, Tensor | np.ndarray):
            yield parse_batch(root, item, unpack_batch)
        elif unpack_batch is None:
            yield parse_batch(root, (inputs, np.zeros(len(inputs))), None)
        else:  # It may normalise the inputs, and look up the labels.
            labels = read_labels()
            is_array = isinstance(labels, Tensor | np.ndarray)
            labels = labels[[0] * len(inputs)] if is_array else [labels[0]] * len(inputs)
            yield parse_batch(root, (inputs, labels), unpack_batch)


def _read_first_labels(labeled_loader: Iterable[Any]) -> Any:
    match next(iter(get_original_loader(labeled_loader)), None):
        case (Tensor() | np.ndarray(), Tensor() | np.ndarray() | list() | tuple() as labels):
            return labels
    raise InvalidInputError(
        "invalid_batch",
        "unknown_loader yields bare tensors, but unpack_batch takes batches that are not pairs of inputs and "
        "labels. Yield batches like those of validation_loader, with any labels.",
    )


def _iterate_logits(
    root: nn.Module, batches: Iterable[Batch], class_count: int | None
) -> Iterator[tuple[Tensor, Tensor]]:
    for batch in merge_single_samples(root, batches):
        logits = compute_logits(root, batch)[:, :class_count].cpu().double()
        yield logits, torch.from_numpy(batch.get_class_indices())


def _compute_confidences(logits: Tensor) -> list[float]:
    """A sample with a logit of NaN is never accepted."""
    return logits.softmax(dim=1).amax(dim=1).nan_to_num(0).tolist()


def measure_threshold(
    root: nn.Module,
    known_batches: Iterable[Batch],
    unknown_batches: Iterable[Batch] | None,
    class_count: int | None,
    rejection_rate: float,
) -> UnknownThreshold | None:
    """Measure the first ``class_count`` logits of the isolated model; None if no sample has such a class."""
    known: list[float] = []
    unknown: list[float] = []
    is_correct: list[bool] = []
    for logits, labels in _iterate_logits(root, known_batches, class_count):
        logits, labels = (item[labels < logits.shape[1]] for item in (logits, labels))
        known += _compute_confidences(logits)
        is_correct += (logits.argmax(dim=1) == labels).tolist()
        if unknown_batches is None:
            unknown += _compute_confidences(logits.scatter(1, labels[:, None], -math.inf))
    for logits, _ in _iterate_logits(root, unknown_batches or (), class_count):
        unknown += _compute_confidences(logits)
    if not known:
        return None
    if not unknown:
        raise InvalidInputError("invalid_loader", "unknown_loader yielded no samples.")
    point, *alternatives = (
        find_operating_point(np.array(known), np.array(is_correct), np.array(unknown), rate)
        for rate in (rejection_rate, *_ALTERNATIVE_REJECTION_RATES)
    )
    return UnknownThreshold(
        **point.model_dump(),
        known_sample_count=len(known),
        unknown_sample_count=len(unknown),
        unknown_source="masked_classes" if unknown_batches is None else "unknown_loader",
        alternatives=tuple(alternatives),
    )


def find_operating_point(
    known: Array, is_correct: Array, unknown: Array, rejection_rate: float
) -> OperatingPoint:
    """Take the k-th lowest of the n confidences ``known``, with k = max(⌊rejection_rate (n + 1)⌋, 1).

    A new known sample is below it with the probability k / (n + 1), as in split conformal prediction. The
    threshold lies slightly below that confidence, so that rounding does not reject its own sample.
    """
    lowest_accepted = np.sort(known)[max(math.floor(rejection_rate * (len(known) + 1)), 1) - 1]
    lower = np.concatenate([values[values < lowest_accepted] for values in (known, unknown)])
    threshold = float(lowest_accepted - min((lowest_accepted - lower.max(initial=0)) / 2, 1e-4))
    is_accepted = known >= threshold
    return OperatingPoint(
        threshold=threshold,
        false_rejection_rate=float(np.mean(~is_accepted)),
        false_acceptance_rate=float(np.mean(unknown >= threshold)),
        accepted_error_rate=float(np.mean(~is_correct[is_accepted])),
    )
