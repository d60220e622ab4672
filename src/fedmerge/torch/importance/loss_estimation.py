"""Importance from the gradients of a member's own loss: the empirical Fisher and its Kronecker factors."""

import math
from collections.abc import Callable, Collection, Mapping
from functools import partial
from itertools import chain
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.importance.estimation import ImportanceSums
from fedmerge.torch.importance.observation import GradientObserver
from fedmerge.torch.model.gradient_graph import create_leaves, refuse_reentrant_checkpoints
from fedmerge.torch.model.losses import (
    BatchSample,
    LossFunction,
    call_loss_function,
    collect_outputs,
    compute_batch_loss,
)
from fedmerge.torch.model.operations import CONVOLUTIONS
from fedmerge.torch.spec.layers import describe_layers
from fedmerge.torch.spec.tracing import trace_model

# A batch gives one squared gradient, so the Fisher of few batches is noisy. It is shrunk toward the tensor's
# mean, which has the weight of this many batches.
_PRIOR_BATCH_COUNT = 2
_MIN_RELATIVE_NORM = 1e-3


def _normalize_samples(gradient: Tensor) -> Tensor:
    """Scale each index of the first axis to about the mean norm; a gradient of 0 stays 0.

    Otherwise the few samples that the model gets wrong determine the factor, and the merge does not preserve
    what the member has learned. journal/design/loss-functions.md has the measurements.
    """
    gradient = gradient.float()
    norms = gradient.reshape(len(gradient), math.prod(gradient.shape[1:])).norm(dim=1)
    relative_norms = norms / norms.mean().clamp(min=torch.finfo(torch.float32).tiny)
    normalized: Tensor = gradient / (relative_norms + _MIN_RELATIVE_NORM).view(-1, *[1] * (gradient.ndim - 1))
    return normalized


class LossImportanceEstimator(ImportanceSums):
    """Uses one backward pass per batch, and needs no per-sample loss.

    The gradient of the batch's summed loss at a layer's output has a row for each sample and position, also
    if the loss couples the samples. Those rows, normalised, give the Kronecker factors. Every other parameter
    gets the square of its batch gradient, which estimates the sum of the samples' squares if their mean is 0.
    """

    _batch_count = 0
    _has_gradient = False

    def add_batch(self, model: nn.Module, loss_function: LossFunction, batch: Any, batch_size: int) -> None:
        self._row_indices.clear()
        leaves = create_leaves({name: self._parameters[name] for name in self._fisher})
        observer = GradientObserver(
            {name: tensor for name, tensor in self._parameters.items() if name not in leaves}
        )
        with torch.enable_grad():
            loss = compute_batch_loss(model, loss_function, batch, observer, leaves)
        if not torch.isfinite(loss):
            raise InvalidInputError("non_finite_value", f"loss_function returned {loss.item()} in eval mode.")
        refuse_reentrant_checkpoints(loss)
        for observed in observer.calls:
            if observed.call.name in ("linear", *CONVOLUTIONS):
                self._add_input_rows(observed.call, batch_size)
        gradients = observer.backpropagate(
            loss,
            torch.full_like(loss, batch_size),
            lambda observed, gradient: self._add_gradient_rows(
                observed.call, _normalize_samples(gradient), batch_size
            ),
            leaves=list(leaves.values()),
        )
        for name, gradient in zip(leaves, gradients, strict=True):
            if gradient is not None:
                self._fisher[name] += gradient.to_dense().flatten().float().square()
        self._has_gradient |= loss.requires_grad
        self._added_count += batch_size
        self._batch_count += 1

    def compute_arrays(self) -> dict[str, Array]:
        if self._parameters and not self._has_gradient:
            raise InvalidInputError(
                "invalid_loss",
                "The result of loss_function has no gradient; compute it from the model argument, without "
                "detach or no_grad.",
            )
        for total in self._fisher.values():
            total.lerp_(total.mean(), _PRIOR_BATCH_COUNT / (_PRIOR_BATCH_COUNT + self._batch_count))
        return super().compute_arrays()


def trace_layout(
    model: nn.Module, tensors: Mapping[str, Tensor], loss_function: LossFunction, batch: Any
) -> ModelSpec:
    """Return the tensors and layers that ``derive_spec`` finds with ``loss_function``."""
    function = partial(collect_outputs, partial(call_loss_function, loss_function))
    return describe_layers(model, tensors, trace_model(model, tensors, ((batch,), {}), function))


def estimate_loss_importance(
    model: nn.Module,
    tensors: Mapping[str, Tensor],
    loss_function: LossFunction,
    sample: BatchSample,
    importance: ImportanceKind,
    spec: ModelSpec | None,
    generator: np.random.Generator,
    select_omitted_names: Callable[[ModelSpec], Collection[str]],
) -> tuple[ModelSpec, Collection[str], dict[str, Array]]:
    """Return the layout, which is ``spec`` if there is one, its omitted names and the importance arrays."""
    first_item = next(sample.batches, None)
    if first_item is None:
        raise InvalidInputError("invalid_loader", "loader yielded no samples when it was read again.")
    layout = spec or trace_layout(model, tensors, loss_function, first_item[0])
    names = select_omitted_names(layout)
    estimator = LossImportanceEstimator(tensors, layout, importance, sample.selected_count, generator, names)
    for batch, size in chain([first_item], sample.batches):
        estimator.add_batch(model, loss_function, batch, size)
    return layout, names, estimator.compute_arrays()
