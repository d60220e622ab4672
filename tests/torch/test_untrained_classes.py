"""Classes that none of three members trains for seven rounds. Three inputs give no mean step."""

import numpy as np
import pytest
import torch
from torch import nn

import fedmerge
import fedmerge.torch
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import copy_model_arrays
from tests.torch.stream_training import train_batches


def measure_accuracy_loss(seed, importance):
    """Return the accuracy that classes 0 and 1 lose from version 2, their last with samples, to version 9."""

    def draw_samples(classes, sample_count):
        labels = torch.tensor(classes)[torch.randperm(sample_count) % len(classes)]
        return centers[labels] + 1.5 * torch.randn(sample_count, 32), labels

    def train_member(start, classes):
        inputs, labels = draw_samples(classes, 416)
        batches = list(zip(inputs.split(32), labels.split(32), strict=True))
        trainer = RoundTrainer(model, batches, labels.bincount().numpy)
        trainer.start_round(start, importance)
        optimizer = torch.optim.AdamW(model.parameters(), 0.003)
        trainer.attach_optimizer(optimizer)
        train_batches(trainer, model.train(), optimizer, batches * 3)
        return trainer.finish_round(importance=importance, noise_seed=seed)

    torch.manual_seed(seed)
    centers = torch.randn(12, 32)
    model = nn.Sequential(nn.Linear(32, 48), nn.BatchNorm1d(48), nn.ReLU(), nn.Linear(48, 12))
    spec, versions, accuracies = fedmerge.torch.derive_spec(model, centers), {0: copy_model_arrays(model)}, {}
    test_inputs, test_labels = draw_samples([0, 1], 1000)
    member_classes = [[(4 * index + offset) % 12 for offset in range(7)] for index in range(3)]
    for number in range(9):
        if number == 2:
            member_classes = [[label for label in classes if label > 1] for classes in member_classes]
        start = StartingPoint(spec, number, versions[number], previous_model=versions.get(number - 1))
        updates = [train_member(start, classes) for classes in member_classes]
        result = fedmerge.merge_updates(spec, updates, base_model=versions[number], thread_count=1)
        versions[number + 1] = result.tensors
        fedmerge.torch.load_model(model, result.tensors)
        accuracies[number + 1] = (model.eval()(test_inputs).argmax(dim=1) == test_labels).numpy().mean()
    return accuracies[2] - accuracies[9]


@pytest.mark.parametrize("importance", ["kronecker", "diagonal"])
def test_untrained_classes_keep_most_of_their_accuracy_with_three_members(importance):
    assert np.mean([measure_accuracy_loss(seed, importance) for seed in range(4)]) < 0.05
