"""Refuses a training loop or a validation loader whose inputs have another scale than the training loader's.

The update, the scores and personalisation call the model on the loaders' batches, so a normalisation in the
loop would make all three wrong. Augmentation and mixup in the loop must pass, so the test is statistical.
journal/design/member-inputs.md has its error rates.
"""

import math
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.torch.data.batches import Batch
from fedmerge.torch.data.copying import copy_item
from fedmerge.torch.member.argument_check import ArgumentCheck
from fedmerge.torch.member.collectives import isolate_rank
from fedmerge.torch.model.arguments import InputTemplate
from fedmerge.torch.model.input_hook import InputHook, list_call_tensors
from fedmerge.torch.model.losses import LossFunction

_QUANTILES = (0.01, 0.99)
# Mixup lowers a sample's standard deviation by at most 30%.
_OUTLIER_DISTANCE = 0.5
# An augmentation that draws its parameters once per batch can move a whole batch up to this distance.
_BATCH_OUTLIER_DISTANCE = 1.25
_MIN_BATCH_COUNT = 4
_REPRESENTATIVE_LABEL_COUNT = 16
_MAX_SAMPLE_COUNT = 512


class _ForwardPassAbortedError(Exception):
    pass


def capture_loss_inputs(model: nn.Module, loss_function: LossFunction, batch: Any) -> list[Tensor]:
    """Return the tensors of the first call of ``model`` in ``loss_function``, without running that call."""
    tensors: list[Tensor] = []

    def abort_call(_module: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        tensors.extend(list_call_tensors((args, kwargs)))
        raise _ForwardPassAbortedError

    hook = model.register_forward_pre_hook(abort_call, prepend=True, with_kwargs=True)
    # The ranks may have different batch counts, so their collective operations would not match.
    with hook, isolate_rank(), suppress(_ForwardPassAbortedError):
        loss_function(model, copy_item(batch))
    return tensors


def _compute_moments(tensors: Sequence[Tensor], sample_count: int) -> Array:
    """Return float32 [samples, tensors, 2]: each mean and standard deviation, or NaN if they do not apply."""
    moments = np.full((sample_count, len(tensors), 2), np.nan, np.float32)
    for index, tensor in enumerate(tensors):
        has_scale = tensor.is_floating_point() or tensor.dtype == torch.uint8
        is_dense = tensor.layout == torch.strided and not tensor.is_nested
        if has_scale and is_dense and tensor.shape[:1] == (sample_count,) and tensor.numel() > sample_count:
            rows = tensor.detach().flatten(1).float()
            means = rows.mean(dim=1)
            deviations = (rows - means[:, None]).norm(dim=1) / math.sqrt(rows.shape[1])
            moments[:, index] = torch.stack([means, deviations], dim=1).cpu().numpy()
    return moments


def _measure_excess(values: Array, reference: Array) -> Array:
    lower, upper = np.quantile(reference, _QUANTILES, axis=0)
    return np.asarray(np.maximum(lower - values, values - upper))


@np.errstate(divide="ignore", invalid="ignore")
def _measure_distances(moments: Array, reference: Array) -> Array:
    """Return [samples, tensors]: how far m - s, m + s or log4(s) is beyond its range in ``reference``.

    m and s are a sample's mean and standard deviation, in units of the median s of ``reference``.
    """
    scale = np.median(reference[..., 1], axis=0)
    distances = _measure_excess(np.log2(moments[..., 1]), np.log2(reference[..., 1])) / 2
    for signs in ((1, -1), (1, 1)):
        distances = np.fmax(distances, _measure_excess(moments @ signs, reference @ signs) / scale)
    return np.where(scale > 0, np.fmax(distances, 0), 0)  # A mask that is mostly constant has no scale.


class LoaderInputs:
    """The labels and the moments of the samples that were read from the training loader."""

    def __init__(self) -> None:
        self._batches: list[tuple[Array, Array]] = []

    def add_batch(self, tensors: Sequence[Tensor], labels: Array | None) -> None:
        if tensors:
            self._batches.append(_describe_batch(tensors, labels))

    def get_samples(self, tensor_count: int) -> tuple[Array, ...]:
        """Return the labels and the moments of the samples with ``tensor_count`` tensors, or ()."""
        batches = [batch for batch in self._batches if batch[1].shape[1] == tensor_count]
        return tuple(map(np.concatenate, zip(*batches, strict=True)))


def _describe_batch(tensors: Sequence[Tensor], labels: Array | None) -> tuple[Array, Array]:
    """Return the labels, which are -1 if they are unknown, and the moments."""
    sample_count = next((len(tensor) for tensor in tensors if tensor.ndim), 0)
    if labels is None or len(labels) != sample_count:  # DataParallel splits a batch among its replicas.
        labels = np.full(sample_count, -1)
    return labels, _compute_moments(tensors, len(labels))


class InputCheck:
    """A sequential sign test of whether most samples of ``subject`` are outliers of ``loader_inputs``."""

    def __init__(self, loader_inputs: LoaderInputs, subject: str, advice: str) -> None:
        self._loader_inputs, self._subject, self._advice = loader_inputs, subject, advice
        self._offered_count = self._batch_count = 0
        self._distances, self._difference = np.empty(0), ""

    def _compute_excess(self, distance: float) -> float:
        """Return by how many times two standard errors the samples beyond ``distance`` exceed one half."""
        return float(((self._distances > distance) - 0.5).sum()) / math.sqrt(len(self._distances) or 1)

    @property
    def has_passed(self) -> bool:
        excess = self._compute_excess(_OUTLIER_DISTANCE)
        return excess < -1 or (excess <= 1 and self._offered_count >= _MAX_SAMPLE_COUNT)

    def add_batch(self, candidates: Sequence[Sequence[Tensor]], labels: Array | None) -> None:
        """``candidates`` are the inputs of one step's calls. The one nearest to the loader's counts."""
        self._offered_count += 1 if labels is None else len(labels)
        if results := [result for tensors in candidates if (result := self._compare_batch(tensors, labels))]:
            distances, self._difference = min(results, key=lambda result: float(np.median(result[0])))
            self._distances = np.concatenate([self._distances, distances])
            self._batch_count += 1

    def _compare_batch(self, tensors: Sequence[Tensor], labels: Array | None) -> tuple[Array, str] | None:
        """Return the distance of each comparable sample and a description, if there is such a sample."""
        if not (loader_samples := self._loader_inputs.get_samples(len(tensors))):
            return None
        (loader_labels, reference), (labels, moments) = loader_samples, _describe_batch(tensors, labels)
        if len(np.unique(loader_labels)) < _REPRESENTATIVE_LABEL_COUNT:  # The loader can be sorted by class.
            is_comparable = np.isin(labels, [-1, *np.unique(loader_labels)])
            labels, moments = labels[is_comparable], moments[is_comparable]
        if not (len(labels) and len(reference)):
            return None
        distances = _measure_distances(moments, reference)
        outlier_labels = labels[distances.max(axis=1) > _OUTLIER_DISTANCE]
        for label in np.intersect1d(outlier_labels, loader_labels):  # A class can be atypical.
            rows, class_reference = labels == label, reference[loader_labels == label]
            distances[rows] = np.minimum(distances[rows], _measure_distances(moments[rows], class_reference))
        index = np.median(distances, axis=0).argmax()
        actual, expected = (
            "mean {:.3g} and standard deviation {:.3g}".format(*np.median(item[:, index], axis=0))
            for item in (moments, reference)
        )
        description = f"inputs with {actual}, but those of loader have {expected}"
        return distances.max(axis=1), description

    def refuse_mismatch(self, min_batch_count: int = _MIN_BATCH_COUNT) -> None:
        """Before ``min_batch_count`` batches, refuse only a distance that no augmentation explains."""
        distance = _BATCH_OUTLIER_DISTANCE if self._batch_count < min_batch_count else _OUTLIER_DISTANCE
        if self._compute_excess(distance) > 1:
            raise InvalidInputError(
                "input_scale_mismatch",
                f"{self._subject} gives the model {self._difference}. {self._advice} If both are normalised "
                "alike, pass check_inputs=False.",
            )


class LoopMonitor:
    """Checks the training loop's first calls of ``model``. With a loss function, ``template`` is None."""

    def __init__(self, model: nn.Module, loader_inputs: LoaderInputs, template: Any) -> None:
        parameter_name = "loss_function" if template is None else "unpack_batch"
        advice = (
            "The update, the scores and personalisation use the loaders' batches, so move the loop's "
            f"normalisation into the loaders, the model or {parameter_name}."
        )
        self._check = InputCheck(loader_inputs, "The training loop", advice)
        self._template = None if template is None else InputTemplate(model, template)
        self.argument_check: ArgumentCheck | None = None
        self.hook = InputHook(model)

    def check_calls(self, labels: Tensor | None) -> None:
        """Add the calls since the last check. After a mismatch, every check raises."""
        self._check.refuse_mismatch()
        calls, self.hook.calls = self.hook.calls, ()
        if calls:
            indices = None if labels is None else Batch(None, labels).get_class_indices()
            if self._template is not None and self.argument_check is None:
                checks = [ArgumentCheck(self._template, call, labels) for call in calls]
                self.argument_check = min(checks, key=lambda check: check.has_differences)
            select_tensors = list_call_tensors if self._template is None else self._template.select_tensors
            self._check.add_batch([select_tensors(call) for call in calls], indices)
            self._check.refuse_mismatch()
            if self._check.has_passed:
                self.hook.remove_hook()
