"""Helpers for a member's training loop. The merge does not depend on any of them.

    log_prior = recipe.compute_log_prior(class_counts)
    base_model = recipe.load_start_model(model, client, version)
    for inputs, labels in loader:
        recipe.compute_loss(model(inputs), labels, log_prior).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), recipe.MAX_GRADIENT_NORM)
        ...

journal/training-recipe.md has the gain of each helper.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Protocol

import torch
from numpy.typing import ArrayLike
from torch import Tensor, nn

from fedmerge import importance
from fedmerge.errors import InvalidInputError
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.classifier_rows import get_recorded_classes
from fedmerge.torch.inference import convert_class_counts
from fedmerge.torch.model_state import (
    ModelSource,
    convert_to_tensor,
    get_state_tensors,
    load_model,
    read_model_arrays,
    read_model_source,
    unwrap_model,
)

LABEL_SMOOTHING = 0.02
MAX_GRADIENT_NORM = 2.0
ROUND_MOMENTUM = 0.5


class PublishedVersion(Protocol):
    """The part of ``fedmerge.Version`` that the recipe uses."""

    @property
    def manifest(self) -> Manifest: ...


class ModelDownloader(Protocol):
    """The part of ``fedmerge.Client`` that the recipe uses."""

    def download_model(self, version: int, /) -> Path: ...

    def get_spec(self) -> ModelSpec: ...


def compute_log_prior(class_counts: ArrayLike | Tensor) -> Tensor:
    """Return log((count + 1) / (n + C)) as float32 [C], on the device of ``class_counts`` [C] if it has one.

    Add it to the published model's logits in production, to predict under the member's own class mix.
    """
    log_prior = torch.from_numpy(importance.compute_log_prior(convert_class_counts(class_counts)))
    return log_prior.to(class_counts.device) if isinstance(class_counts, Tensor) else log_prior


def compute_loss(
    logits: Tensor, labels: Tensor, log_prior: Tensor, *, label_smoothing: float = LABEL_SMOOTHING
) -> Tensor:
    """Return the mean cross-entropy of ``logits`` [N, C] + ``log_prior`` [C], in float32.

    The target is (1 - s) onehot(label) + s prior, with s = ``label_smoothing`` and int64 ``labels`` [N]. The
    prior absorbs the member's class skew, so the model itself learns class-balanced logits.
    """
    if logits.ndim != 2 or log_prior.shape != logits.shape[1:]:
        raise InvalidInputError(
            "invalid_class_counts",
            f"logits has shape {tuple(logits.shape)} and log_prior {tuple(log_prior.shape)}; "
            "expected (samples, classes) and (classes,).",
        )
    log_prior = log_prior.to(logits.device)
    log_probabilities = torch.log_softmax(logits.float() + log_prior, dim=1)
    loss = nn.functional.nll_loss(log_probabilities, labels)
    if not label_smoothing:
        return loss
    prior_loss = -(log_probabilities * log_prior.exp()).sum(dim=1).mean()
    return torch.lerp(loss, prior_loss, label_smoothing)


def extrapolate_model(
    model: nn.Module, previous_model: ModelSource, momentum: float = ROUND_MOMENTUM
) -> None:
    """Replace each trainable parameter θ by θ + ``momentum`` (θ - θ_previous), in place.

    Buffers keep their values: an extrapolated running variance could be negative.
    """
    with unwrap_model(model) as root, torch.no_grad():
        arrays = read_model_arrays(previous_model, get_state_tensors(root), get_recorded_classes(root)[0])
        for name, parameter in root.named_parameters():
            if parameter.requires_grad:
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
    With a catalog, the classifier gets the rows ``class_names``, or else those of the current catalog.
    """
    if version is None:
        return None
    manifest = version.manifest
    path = client.download_model(manifest.version)
    previous_path = None
    if manifest.base_version is not None and manifest.restores_version is None and momentum:
        previous_path = client.download_model(manifest.base_version)
    spec = client.get_spec()
    load_model(model, path, class_names=class_names, spec=spec)
    if previous_path is not None:
        extrapolate_model(model, read_model_source(previous_path).apply_catalog(spec), momentum)
    return path
