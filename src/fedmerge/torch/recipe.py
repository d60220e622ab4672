"""Helpers for a member's training loop. The merge does not depend on any of them.

    log_prior = recipe.compute_log_prior(class_counts)
    margin = recipe.select_margin(client.get_spec())
    base_model = recipe.load_start_model(model, client, version)
    for inputs, labels in loader:
        recipe.compute_loss(model(inputs), labels, log_prior, margin=margin).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), recipe.MAX_GRADIENT_NORM)
        ...

journal/design/training-recipe.md has the gain of each helper.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import torch
from numpy.typing import ArrayLike
from torch import Tensor, nn

from fedmerge import importance
from fedmerge.errors import InvalidInputError
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.settings import is_extrapolating_merge
from fedmerge.formats.spec import ModelSpec
from fedmerge.member.recipe import CORRECTION_DECAY, MARGIN, MAX_GRADIENT_NORM, PRIOR_OFFSET, ROUND_MOMENTUM
from fedmerge.member.recipe import select_margin as select_margin
from fedmerge.torch.model.classifier_rows import get_recorded_classes
from fedmerge.torch.model.inference import convert_class_counts
from fedmerge.torch.model.modes import use_training_mode
from fedmerge.torch.model.state import (
    ModelSource,
    convert_to_tensor,
    get_state_tensors,
    load_model,
    read_model_arrays,
    read_model_source,
    unwrap_model,
)

# Smoothing shrinks the features against a calibrated classifier in every round. At 0.02 it cost up to 13
# points, and gained on no task; see journal/design/extrapolation.md.
LABEL_SMOOTHING = 0.0


@dataclass(frozen=True)
class Recipe:
    """The constants with which a member trains. docs/member/training-recipe.md has their formulas."""

    prior_offset: float = PRIOR_OFFSET
    label_smoothing: float = LABEL_SMOOTHING
    margin: float = MARGIN
    max_gradient_norm: float = MAX_GRADIENT_NORM
    round_momentum: float = ROUND_MOMENTUM
    correction_decay: float = CORRECTION_DECAY
    margin_warmup: bool = True


class PublishedVersion(Protocol):
    """The part of ``fedmerge.Version`` that the recipe uses."""

    @property
    def manifest(self) -> Manifest: ...


class ModelDownloader(Protocol):
    """The part of ``fedmerge.Client`` that the recipe uses."""

    def download_model(self, version: int, /) -> Path: ...

    def get_spec(self) -> ModelSpec: ...


def compute_log_prior(class_counts: ArrayLike | Tensor, offset: float = PRIOR_OFFSET) -> Tensor:
    """Return log((count + offset) / (n + C offset)) as float32 [C], on the device of ``class_counts`` [C].

    Add it to the published model's logits in production, to predict under the member's own class mix.
    """
    log_prior = torch.from_numpy(importance.compute_log_prior(convert_class_counts(class_counts), offset))
    return log_prior.to(class_counts.device) if isinstance(class_counts, Tensor) else log_prior


def compute_loss(
    logits: Tensor,
    labels: Tensor,
    log_prior: Tensor,
    *,
    label_smoothing: float = LABEL_SMOOTHING,
    margin: float = 0.0,
) -> Tensor:
    """Return the mean cross-entropy of ``logits`` [N, C] + ``log_prior`` [C], in float32.

    The target is (1 - s) onehot(label) + s prior, with s = ``label_smoothing``, and ``margin`` is subtracted
    from the label's logit. ``labels`` holds indices [N], of which the negative ones are ignored, or
    probabilities [N, C]. The prior absorbs the member's class skew, so the model learns balanced logits.
    """
    if logits.ndim != 2 or log_prior.shape != logits.shape[1:]:
        raise InvalidInputError(
            "invalid_class_counts",
            f"logits has shape {tuple(logits.shape)} and log_prior {tuple(log_prior.shape)}; "
            "expected (samples, classes) and (classes,).",
        )
    log_prior = log_prior.to(logits.device)
    logits = logits.float() + log_prior
    if labels.is_floating_point() and logits.shape == (labels.numel(), 2):  # The probability of class 1.
        labels = torch.stack([1 - labels.flatten(), labels.flatten()], dim=1)
    if labels.shape == logits.shape and logits.shape[1] > 1:
        targets, weights = labels.float(), (labels >= 0).all(dim=1).float()
        log_probabilities = torch.log_softmax(logits - margin * targets, dim=1)
        losses = _compute_cross_entropy(log_probabilities, targets)
    else:
        labels = labels.reshape(len(logits), 1).long()
        indices, weights = labels.clamp(min=0), (labels[:, 0] >= 0).float()
        if margin:
            logits = logits.scatter_add(1, indices, torch.full_like(logits[:, :1], -margin))
        log_probabilities = torch.log_softmax(logits, dim=1)
        losses = nn.functional.nll_loss(log_probabilities, indices[:, 0], reduction="none")
    if label_smoothing:
        losses = torch.lerp(
            losses, _compute_cross_entropy(log_probabilities, log_prior.exp()), label_smoothing
        )
    return (losses * weights).sum() / weights.sum().clamp(min=1)


def _compute_cross_entropy(log_probabilities: Tensor, targets: Tensor) -> Tensor:
    """A class whose logit is masked with -inf takes no part."""
    return -(log_probabilities.masked_fill(log_probabilities.isneginf(), 0) * targets).sum(dim=1)


def extrapolate_model(
    model: nn.Module,
    previous_model: ModelSource,
    momentum: float = ROUND_MOMENTUM,
    *,
    spec: ModelSpec | None = None,
) -> None:
    """Replace each trainable parameter θ by θ + ``momentum`` (θ - θ_previous), in place.

    Buffers keep their values: an extrapolated running variance could be negative. So does the classifier
    that ``spec`` or the loaded class names identify: the difference of two fits is no training step.
    This is for versions with diagonal importance; see ``is_extrapolating_merge``.
    """
    with unwrap_model(model) as root, use_training_mode(root), torch.no_grad():
        row_names, class_tensor_names = get_recorded_classes(root)
        arrays = read_model_arrays(previous_model, get_state_tensors(root), row_names)
        kept_names = spec.class_tensor_names if spec else class_tensor_names
        for name, parameter in root.named_parameters():
            if parameter.requires_grad and name not in kept_names:
                parameter.lerp_(convert_to_tensor(arrays[name]).to(parameter), -momentum)


def load_start_model(
    model: nn.Module,
    client: ModelDownloader,
    version: PublishedVersion | None,
    momentum: float = ROUND_MOMENTUM,
    *,
    class_names: Iterable[str] | None = None,
) -> Path | None:
    """Load ``version`` into ``model``, and extrapolate the step from the version that it was merged from.

    Return the path of ``version``, the ``base_model`` of ``create_update``; without a version, return None
    and leave ``model`` unchanged. After a rollback there is no step to continue, so the momentum resets.
    A version with Kronecker importance gets no momentum, because its merge has already extrapolated.
    With a catalog, the classifier gets the rows ``class_names``, or else those of the current catalog.
    """
    if version is None:
        return None
    manifest = version.manifest
    path = client.download_model(manifest.version)
    previous_path = None
    has_momentum = momentum != 0 and not is_extrapolating_merge(manifest.settings.importance)
    if manifest.base_version is not None and manifest.restores_version is None and has_momentum:
        previous_path = client.download_model(manifest.base_version)
    spec = client.get_spec()
    load_model(model, path, class_names=class_names, spec=spec)
    if previous_path is not None:
        extrapolate_model(model, read_model_source(previous_path).apply_catalog(spec), momentum, spec=spec)
    return path
