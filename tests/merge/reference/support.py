"""Members that train a small BatchNorm network on skewed classes, with inputs like raw pixels."""

from functools import cache
from types import SimpleNamespace

import torch
from torch import nn

import fedmerge.torch
from fedmerge.torch.model.state import copy_model_arrays

CLASS_COUNT, WIDTH = 12, 24
CENTERS = torch.randn(CLASS_COUNT, WIDTH, generator=torch.Generator().manual_seed(0))


def draw_inputs(labels, seed):
    noise = torch.randn(len(labels), WIDTH, generator=torch.Generator().manual_seed(1 + seed))
    return 128 + 40 * (CENTERS[labels] + noise)


TEST_LABELS = torch.arange(2400) % CLASS_COUNT
TEST_INPUTS = draw_inputs(TEST_LABELS, 100)


def create_network():
    hidden = [
        layer for _ in range(5) for layer in (nn.Linear(WIDTH, WIDTH), nn.BatchNorm1d(WIDTH), nn.GELU())
    ]
    return nn.Sequential(*hidden, nn.Linear(WIDTH, CLASS_COUNT))


@torch.no_grad()
def score_model(arrays):
    fedmerge.torch.load_model(model := create_network().eval(), arrays)
    confidences, predictions = model(TEST_INPUTS).softmax(dim=1).max(dim=1)
    accuracy = (predictions == TEST_LABELS).float().mean().item()
    return SimpleNamespace(accuracy=accuracy, overconfidence=confidences.mean().item() - accuracy)


def train_member(index, base, base_version=0, **options):
    torch.manual_seed(1 + index)
    model, labels = create_network(), (3 * index + torch.randint(7, (1024,))) % CLASS_COUNT
    if base:
        fedmerge.torch.load_model(model, base)
    inputs, optimizer = draw_inputs(labels, index), torch.optim.AdamW(model.parameters(), 0.005)
    for rows in torch.randint(len(labels), (60, 64)):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs[rows]), labels[rows]).backward()
        optimizer.step()
    return fedmerge.torch.create_update(
        model, [(inputs, labels)], base_version=base_version, base_model=base, **options
    )


@cache
def train_round(has_base):
    torch.manual_seed(0)
    model = create_network()
    base = copy_model_arrays(model) if has_base else None
    updates = [train_member(index, base) for index in range(4)]
    return SimpleNamespace(
        spec=fedmerge.torch.derive_spec(model, TEST_INPUTS[:2]), base=base, updates=updates
    )
