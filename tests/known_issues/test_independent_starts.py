"""Version 1 of members that start from their own random weights."""

import numpy as np
import pytest
import torch
from torch import nn

from fedmerge import merge_updates
from fedmerge.torch import create_update, derive_spec, load_model
from tests.known_issues.support import PromiseViolationError, check_promise

CLASS_COUNT, MEMBER_COUNT, WIDTH = 60, 6, 32


@pytest.fixture(scope="module")
def trained_members():
    """Return a model, the updates and a function that scores a model. Classes are not linearly separable."""
    torch.manual_seed(0)
    torch.set_num_threads(1)
    centers = torch.randn(CLASS_COUNT, 3, 12)

    def draw_inputs(labels):
        signs = 2 * torch.randint(2, (len(labels), 1)) - 1
        return signs * centers[labels, torch.randint(3, labels.shape)] + 0.2 * torch.randn(len(labels), 12)

    test_labels = torch.arange(3000) % CLASS_COUNT
    test_inputs, updates, accuracies = draw_inputs(test_labels), [], []

    def compute_accuracy(model):
        return (model.eval()(test_inputs).argmax(dim=1) == test_labels).float().mean().item()

    for _ in range(MEMBER_COUNT):
        sizes = (12, *[WIDTH] * 4)
        layers = [(nn.Linear(size, WIDTH), nn.BatchNorm1d(WIDTH), nn.ReLU()) for size in sizes]
        model = nn.Sequential(*sum(layers, ()), nn.Linear(WIDTH, CLASS_COUNT))
        labels = torch.randperm(CLASS_COUNT)[torch.randint(2 * CLASS_COUNT // 3, (6000,))]
        inputs, optimizer = draw_inputs(labels), torch.optim.AdamW(model.parameters(), 0.01)
        for rows in torch.randint(len(labels), (400, 128)):
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs[rows]), labels[rows]).backward()
            optimizer.step()
        accuracies.append(compute_accuracy(model))
        updates.append(create_update(model, [(inputs, labels)], noise_seed=0))
    return model, derive_spec(model, test_inputs[:4]), updates, compute_accuracy, np.median(accuracies)


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="Three unrelated networks exceed one narrow one."
)
@pytest.mark.parametrize("has_backbone", [True, False], ids=["backbone", "no_backbone"])
def test_first_version_from_independent_starts_beats_the_median_member(trained_members, has_backbone):
    model, spec, updates, compute_accuracy, median_accuracy = trained_members
    assert spec.backbone
    spec = spec if has_backbone else spec.model_copy(update={"backbone": None})
    load_model(model, merge_updates(spec, updates, thread_count=1).tensors)
    accuracy = compute_accuracy(model)
    check_promise(accuracy > median_accuracy, f"{accuracy=:.2f}, {median_accuracy=:.2f}")
