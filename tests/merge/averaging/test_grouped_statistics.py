"""The running statistics of a BatchNorm that reads a grouped convolution."""

import numpy as np
import pytest
import torch
from torch import nn

from fedmerge import merge_updates
from fedmerge.torch import create_update, derive_spec, load_model
from fedmerge.torch.model.state import copy_model_arrays

WIDTH, MEMBER_COUNT = 16, 4


def create_network(has_input_norm, has_bias):
    convolution = nn.Conv2d(WIDTH, WIDTH, 3, groups=WIDTH, bias=has_bias)
    input_norm = nn.BatchNorm2d(WIDTH, momentum=1.0) if has_input_norm else nn.Identity()
    layers = [input_norm, nn.ReLU(), convolution, nn.BatchNorm2d(WIDTH, momentum=1.0)]
    return nn.Sequential(*layers, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(WIDTH, 3))


@torch.no_grad()
def merge_perturbed_members(model, batches, deviation):
    """Each member adds noise to the convolution's parameters, and measures its statistics on its batch."""
    base, updates = copy_model_arrays(model), []
    for images in batches:
        load_model(model, base)
        for parameter in model[2].parameters():
            parameter += deviation * torch.randn_like(parameter)
        model.train()(images)
        with torch.enable_grad():
            updates.append(create_update(model, [(images, torch.arange(len(images)) % 3)], noise_seed=0))
    spec = derive_spec(model, batches[0][:2])
    spec = spec.model_copy(update={"backbone": None})
    load_model(model, merge_updates(spec, updates, thread_count=1).tensors)
    published = model[3].running_mean.numpy().copy(), model[3].running_var.numpy().copy()
    model.train()(torch.cat(batches))
    return published, (model[3].running_mean.numpy(), model[3].running_var.numpy())


@pytest.mark.parametrize("has_bias", [False, True])
def test_statistics_fit_the_merged_filters(has_bias):
    torch.manual_seed(0)
    batches = [torch.randn(64, WIDTH, 6, 6) for _ in range(MEMBER_COUNT)]
    published, measured = merge_perturbed_members(create_network(True, has_bias), batches, 0.2)
    np.testing.assert_allclose(published[1], measured[1], rtol=0.1)
    assert np.median(np.abs(published[0] - measured[0]) / np.sqrt(measured[1])) < 0.3


def test_variance_includes_the_scatter_of_unnormalized_inputs():
    torch.manual_seed(0)
    batches = [torch.randn(64, WIDTH, 6, 6) + 3 * (1 + index) for index in range(MEMBER_COUNT)]
    published, measured = merge_perturbed_members(create_network(False, False), batches, 0.001)
    np.testing.assert_allclose(published[1], measured[1], rtol=0.1)
