"""Fits a version to one member's data: a short fine-tuning, then a fit of the classifier.

Held-out samples choose the strength of each stage, and skip it unless it improves on the one before. The
member's log prior ends up in the classifier's bias. journal/personalization.md has the gain of each stage.
"""

import math
from collections.abc import Iterable
from typing import Any

import torch
from torch import nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.batches import BatchUnpacker
from fedmerge.torch.class_mapping import ClassMapping
from fedmerge.torch.classifier_rows import get_recorded_classes
from fedmerge.torch.evaluation import PriorFunction
from fedmerge.torch.model_state import convert_to_numpy, get_state_tensors, index_tensor_names, isolate_model
from fedmerge.torch.personalization.classifier import fit_classifier
from fedmerge.torch.personalization.fine_tuning import fine_tune_model
from fedmerge.torch.personalization.samples import MemberData


def personalize_model(
    model: nn.Module,
    spec: ModelSpec,
    loader: Iterable[Any],
    validation_loader: Iterable[Any] | None,
    unpack_batch: BatchUnpacker | None,
    mapping: ClassMapping | None,
    compute_prior: PriorFunction,
) -> ModelArrays:
    """Return the personalised tensors of ``model``, which stays unchanged."""
    if spec.classifier is None:
        raise InvalidInputError(
            "no_classifier", "personalize needs a linear layer whose output is two or more logits."
        )
    layer = spec.layers_by_name[spec.classifier]
    with isolate_model(model, loader) as root:
        tensors = get_state_tensors(root)
        names = index_tensor_names(tensors)
        # A forward pass may change tensors, so they are copied before the first one.
        values = {name: tensors[name].detach().clone() for name in names.values()}
        weight = values[str(layer.weight)]
        log_prior = torch.full((len(weight),), -math.log(len(weight)))
        if layer.bias:  # Without a bias, the fits have to learn the class mix.
            log_prior = compute_prior(mapping, len(weight))
        log_prior = log_prior.to(weight.device)
        data = MemberData(root, loader, validation_loader, unpack_batch, mapping)
        values |= fine_tune_model(data, log_prior)
        values |= fit_classifier(data, values, layer, log_prior)
        arrays = {name: convert_to_numpy(values[names[id(tensor)]]) for name, tensor in tensors.items()}
        return ModelArrays(arrays, *get_recorded_classes(root))
