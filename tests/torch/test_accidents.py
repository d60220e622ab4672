"""Three members train a small network from a good base, and one of them makes a mistake."""

import pytest
import torch
from torch import nn

import fedmerge
import fedmerge.torch

CLASS_COUNT = 12


def draw_samples(centers, count):
    labels = torch.arange(count) % CLASS_COUNT
    return centers[labels] + torch.randn(count, centers.shape[1]), labels


def train_model(model, inputs, labels, learning_rate):
    optimizer = torch.optim.Adam(model.train().parameters(), learning_rate)
    for _ in range(60):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()


@pytest.mark.parametrize("accident", ["learning rate", "label order", "running mean"])
def test_an_accident_costs_at_most_one_point(accident):
    torch.manual_seed(0)
    centers = torch.randn(CLASS_COUNT, 16)
    model = nn.Sequential(nn.Linear(16, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, CLASS_COUNT))
    train_model(model, *draw_samples(centers, 1200), 0.01)
    base_model = {name: tensor.numpy().copy() for name, tensor in model.state_dict().items()}
    updates = []
    for count, member_accident in ((300, None), (400, None), (1200, accident)):
        inputs, labels = draw_samples(centers, count)
        labels = labels.roll(1) if member_accident == "label order" else labels
        fedmerge.torch.load_model(model, base_model)
        train_model(model, inputs, labels, 1.0 if member_accident == "learning rate" else 0.003)
        model[1].running_mean *= 900 if member_accident == "running mean" else 1
        updates.append(fedmerge.torch.create_update(model, [(inputs, labels)], base_model=base_model))
    inputs, labels = draw_samples(centers, 3000)
    spec = fedmerge.torch.derive_spec(model, inputs[:4])

    def compute_accuracy(selected_updates):
        result = fedmerge.merge_updates(spec, selected_updates, base_model=base_model, thread_count=1)
        fedmerge.torch.load_model(model, result.tensors)
        return (model.eval()(inputs).argmax(dim=1) == labels).float().mean().item()

    assert compute_accuracy(updates) >= compute_accuracy(updates[:2]) - 0.01 > 0.8
