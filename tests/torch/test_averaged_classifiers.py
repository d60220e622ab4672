"""Heads that are no plain linear layer. A BatchNorm of the logits makes the merge average the rows."""

import copy

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.utils.parametrizations import weight_norm

import fedmerge
import fedmerge.torch
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import copy_model_arrays
from tests.torch.stream_training import train_batches

CLASSIFIER_BUILDERS = {
    "batch_norm": lambda: [nn.Linear(64, 18), nn.BatchNorm1d(18)],
    "convolution": lambda: [nn.Unflatten(1, (64, 1)), nn.Conv1d(64, 18, 1), nn.Flatten()],
    "weight_norm": lambda: [weight_norm(nn.Linear(64, 18))],
}


def measure_accuracies(kind, round_count):
    """Return each version's accuracy on all classes, and on classes 0 and 1.

    Only member 0 has samples of those two, and it uploads only in round 1.
    """

    def draw_samples(classes, sample_count):
        labels = torch.tensor(classes)[torch.randperm(sample_count) % len(classes)]
        return centers[labels] + torch.randn(sample_count, 64), labels

    def create_trainer(index):
        shared_classes = [10 + (2 * index + offset) % 8 for offset in range(6)]
        inputs, labels = draw_samples([2 * index, 2 * index + 1, *shared_classes], 768)
        batches = list(zip(inputs.split(32), labels.split(32), strict=True))
        return RoundTrainer(copy.deepcopy(model), batches, labels.bincount().numpy)

    def train_member(trainer):
        trainer.state = trainer.state.add_mean_step(start.mean_step)
        trainer.start_round(start, "kronecker")
        optimizer = torch.optim.AdamW(trainer.model.parameters(), 0.002)
        trainer.attach_optimizer(optimizer)
        train_batches(trainer, trainer.model.train(), optimizer, trainer.loader * 4)
        return trainer.finish_round(importance="kronecker", noise_seed=0)

    torch.manual_seed(0)
    centers = 0.6 * torch.randn(18, 64)
    backbone = [nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU()]
    model = nn.Sequential(*backbone, *CLASSIFIER_BUILDERS[kind]())
    start = StartingPoint(fedmerge.torch.derive_spec(model, centers), 0, copy_model_arrays(model))
    trainers, accuracies = list(map(create_trainer, range(5))), []
    test_inputs, test_labels = draw_samples(range(18), 9000)
    for number in range(1, round_count + 1):
        updates = list(map(train_member, trainers if number == 1 else trainers[1:]))
        result = fedmerge.merge_updates(start.spec, updates, base_model=start.model, thread_count=1)
        start = StartingPoint(start.spec, number, result.tensors, result.mean_step)
        fedmerge.torch.load_model(model, result.tensors)
        is_correct = (model.eval()(test_inputs).argmax(dim=1) == test_labels).numpy()
        accuracies.append([is_correct.mean(), is_correct[test_labels.numpy() < 2].mean()])
    return np.transpose(accuracies)


@pytest.mark.parametrize(("kind", "min_accuracy"), [("weight_norm", 0.9), ("convolution", 0.92)])
def test_first_version_is_accurate_without_batch_norm(kind, min_accuracy):
    accuracies, _ = measure_accuracies(kind, 1)
    assert accuracies[0] > min_accuracy


@pytest.mark.parametrize(("kind", "min_accuracy"), [("batch_norm", 0.6), ("weight_norm", 0.9)])
def test_exclusive_classes_keep_most_of_their_accuracy_in_two_missed_rounds(kind, min_accuracy):
    _, exclusive_accuracies = measure_accuracies(kind, 3)
    assert exclusive_accuracies.min() > min_accuracy
