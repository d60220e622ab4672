"""Backbones with other tensors than a chain of weights and BatchNorms."""

import numpy as np
import pytest
import torch
from torch import nn

from fedmerge import merge_updates
from fedmerge.torch import create_update, derive_spec, load_model

CLASS_COUNT, WIDTH = 12, 32
CENTERS = torch.randn(CLASS_COUNT, WIDTH, generator=torch.Generator().manual_seed(0))


class ResidualNetwork(nn.Module):
    def __init__(self, variant):
        super().__init__()
        self.register_buffer("offset", torch.full((WIDTH,), 0.5))
        self.layers = nn.ModuleList(nn.Linear(WIDTH, WIDTH, variant != "no_bias") for _ in range(6))
        self.norms = nn.ModuleList(nn.LayerNorm(WIDTH) for _ in self.layers)
        self.head = nn.Linear(WIDTH, CLASS_COUNT)
        if variant == "tied":
            self.layers[3].weight = self.layers[2].weight
        if variant == "frozen":
            nn.init.constant_(self.layers[3].requires_grad_(False).weight, 0.25)
            nn.init.zeros_(self.layers[3].bias)

    def forward(self, inputs):
        values = self.norms[0](self.layers[0](inputs - self.offset))
        for layer, norm in zip(self.layers[1:], self.norms[1:], strict=True):
            values = values + layer(norm(values)).relu()
        return self.head(values)


@pytest.mark.parametrize("variant", ["no_bias", "tied", "frozen", "bfloat16"])
def test_fitted_version_beats_every_member_and_has_the_objective_of_its_manifest(variant):
    torch.set_num_threads(1)
    dtype, updates, accuracies = torch.bfloat16 if variant == "bfloat16" else torch.float32, [], []

    def draw_samples(labels):
        return (CENTERS[labels] + torch.randn(len(labels), WIDTH)).to(dtype), labels

    def compute_accuracy(model):
        inputs, labels = draw_samples(torch.arange(1200) % CLASS_COUNT)
        return (model(inputs).argmax(dim=1) == labels).float().mean().item()

    for index in range(4):
        torch.manual_seed(index)
        model, (inputs, labels) = (
            ResidualNetwork(variant).to(dtype),
            draw_samples((3 * index + torch.randint(6, (600,))) % CLASS_COUNT),
        )
        optimizer = torch.optim.AdamW(model.parameters(), 0.005)
        for rows in torch.randint(len(labels), (40, 64)):
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs[rows]), labels[rows]).backward()
            optimizer.step()
        accuracies.append(compute_accuracy(model))
        updates.append(create_update(model, [(inputs, labels)], noise_seed=index))
    spec = derive_spec(model, inputs[:4])
    result = merge_updates(spec, updates, thread_count=1)
    assert merge_updates(spec, updates, scored_models=[result.tensors]).model_objectives == (
        result.objective,
    )
    load_model(model, result.tensors)
    assert compute_accuracy(model) > max(accuracies)
    assert result.objective < 10  # The relative errors of seven outputs, and the classifier's term.
    if variant == "frozen":
        np.testing.assert_array_equal(result.tensors["layers.3.weight"], 0.25)
