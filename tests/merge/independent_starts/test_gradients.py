"""The gradient of an exported backbone, against torch's autograd."""

import numpy as np
import pytest
import torch
from torch import nn

from fedmerge.merge.independent_starts.gradients import Differentiator
from fedmerge.torch import derive_spec
from fedmerge.torch.model.state import copy_model_arrays


class IndexingBlock(nn.Module):
    def forward(self, values):
        first, second = values[:, [0, 2, 2]], values[:, 1::2]
        selected = torch.where(first > 0, first.exp(), second / (2 + first.square()))
        return torch.cat([selected, torch.log(1 + second.square()), torch.minimum(first, -second)], dim=1)


def create_convolutions():
    return [
        nn.Conv2d(3, 6, 3, stride=2, padding=1),
        nn.BatchNorm2d(6),
        nn.MaxPool2d(3, 1, 1),
        nn.Conv2d(6, 6, 3, padding=2, dilation=2, groups=6),
        nn.ReLU(),
        nn.Conv2d(6, 8, 2, groups=2),
        nn.GroupNorm(2, 8),
        nn.AdaptiveAvgPool2d(1),
    ]


BACKBONES = {
    "convolutions": (create_convolutions, (3, 9, 9), 8),
    "transformer": (lambda: [nn.TransformerEncoderLayer(8, 2, 16, 0, "gelu", batch_first=True)], (3, 8), 24),
    "indexing": (lambda: [nn.Linear(5, 6), IndexingBlock(), nn.Tanh()], (5,), 9),
}


@pytest.mark.parametrize("name", BACKBONES)
def test_gradient_matches_autograd(name):
    torch.manual_seed(0)
    create_layers, sample_shape, feature_count = BACKBONES[name]
    model = nn.Sequential(*create_layers(), nn.Flatten(), nn.Linear(feature_count, 4)).eval()
    backbone = derive_spec(model, torch.randn(2, *sample_shape)).backbone
    batch = torch.randn(backbone.input_shape, requires_grad=True)
    targets = torch.randn(backbone.batch_size, feature_count)
    ((model[:-1](batch) - targets).square().sum() / 2).backward()
    gradient = Differentiator(backbone, copy_model_arrays(model).__getitem__, 0).compute_gradient(
        batch.detach().numpy(), {len(backbone.operations) - 1: lambda features: features - targets.numpy()}
    )
    assert gradient.dtype == np.float32
    np.testing.assert_allclose(gradient, batch.grad.numpy(), rtol=1e-3, atol=1e-4)
