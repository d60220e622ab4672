"""Fits a version to one member's data: a fine-tuning, a fit of the classifier, and a bound on its scale.

Held-out samples choose the strength of each stage, and skip it unless it improves on the one before. The
member's log prior ends up in the classifier's bias.
journal/design/personalization.md has the gain of each stage.
"""

from collections.abc import Iterable
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import CLASSIFIER_HINT, ModelSpec
from fedmerge.torch.data.batches import BatchUnpacker
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.evaluation import PriorFunction
from fedmerge.torch.importance.screening import SampleScreen
from fedmerge.torch.model.classifier_rows import get_recorded_classes
from fedmerge.torch.model.head import measure_head
from fedmerge.torch.model.memory import BatchSizeLimit
from fedmerge.torch.model.state import convert_to_numpy, get_state_tensors, index_tensor_names, isolate_model
from fedmerge.torch.personalization.classifier import fit_classifier
from fedmerge.torch.personalization.confidence import find_logit_scale, include_unknown_classes
from fedmerge.torch.personalization.fine_tuning import fine_tune_model
from fedmerge.torch.personalization.samples import MemberData

_RETIRED_BIAS_OFFSET = -16.0


def personalize_model(
    model: nn.Module,
    spec: ModelSpec,
    loader: Iterable[Any],
    validation_loader: Iterable[Any] | None,
    unpack_batch: BatchUnpacker | None,
    mapping: ClassMapping | None,
    compute_prior: PriorFunction,
    compute_batch_prior: PriorFunction | None = None,
) -> ModelArrays:
    """Return the personalised tensors of ``model``, which stays unchanged.

    ``compute_prior`` describes the data set, and ``compute_batch_prior`` the batches if a sampler differs.
    """
    if spec.classifier is None:
        raise InvalidInputError("no_classifier", f"personalize needs a classifier. {CLASSIFIER_HINT}")
    screen = SampleScreen(BatchSizeLimit())
    prior_functions = compute_prior, compute_batch_prior or compute_prior
    arguments = model, spec, loader, validation_loader, unpack_batch, mapping, prior_functions
    return screen.run_attempts(partial(_fit_model, *arguments, screen), "samples")


def _fit_model(
    model: nn.Module,
    spec: ModelSpec,
    loader: Iterable[Any],
    validation_loader: Iterable[Any] | None,
    unpack_batch: BatchUnpacker | None,
    mapping: ClassMapping | None,
    prior_functions: tuple[PriorFunction, PriorFunction],
    screen: SampleScreen,
) -> ModelArrays:
    head = spec.classifier_head
    with isolate_model(model, loader) as root:
        tensors = get_state_tensors(root)
        names = index_tensor_names(tensors)
        # A forward pass may change tensors, so they are copied before the first one.
        values = {name: tensors[name].detach().clone() for name in names.values()}
        weight = values[head.weight]
        log_prior, batch_log_prior = (
            include_unknown_classes(compute_prior(mapping, weight.shape[head.class_axis])).to(weight.device)
            for compute_prior in prior_functions
        )
        data = MemberData(root, loader, validation_loader, unpack_batch, mapping, screen)
        published = dict(values)
        if validation_loader is None and data.held_out:
            function = measure_head(root, spec, published, data.held_out[0].inputs)
            data.exclude_near_copies(lambda batch: function.compute_features(root, batch, published)[0])
        values |= fine_tune_model(data, log_prior, batch_log_prior, head.tensor_names)
        inputs = spec.head and next(data.draw_batches(2)).inputs
        fit = fit_classifier(data, values, measure_head(root, spec, values, inputs), log_prior)
        matrix = fit.matrix
        if (
            data.held_out
            and (scale := find_logit_scale(data, values | fit.create_tensors(matrix), published)) < 1
        ):
            matrix = fit.constrain_matrix(scale * matrix)
        if spec.retired_rows:
            matrix = fit.constrain_matrix(_keep_rows_retired(matrix, list(spec.retired_rows)))
        values |= fit.create_tensors(matrix)
        arrays = {name: convert_to_numpy(values[names[id(tensor)]]) for name, tensor in tensors.items()}
        return ModelArrays(arrays, *get_recorded_classes(root))


def _keep_rows_retired(matrix: Tensor, retired_rows: list[int]) -> Tensor:
    """Put each retired logit at or below the active mean, also in a version from before the retirement."""
    is_active = torch.ones(len(matrix), dtype=torch.bool, device="cpu")
    is_active[retired_rows] = False
    result = matrix.clone()
    result[retired_rows] = matrix[is_active].mean(dim=0)
    result[retired_rows, -1] += _RETIRED_BIAS_OFFSET
    return result
