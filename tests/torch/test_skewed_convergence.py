"""Five members with 6 of 20 classes each."""

import copy
from functools import partial

import pytest
import torch
from torch import nn

import fedmerge
import fedmerge.torch
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import copy_model_arrays
from tests.torch.stream_training import train_batches

ROUND_COUNT = 9
CLASSIFIER_BUILDERS = {
    "linear": lambda: [nn.Linear(64, 20)],
    "convolution": lambda: [nn.Unflatten(1, (64, 1, 1)), nn.Conv2d(64, 20, 1), nn.Flatten()],
}
OPTIMIZER_BUILDERS = {
    "sgd": partial(torch.optim.SGD, lr=0.05, momentum=0.9, weight_decay=5e-4),
    "adam": partial(torch.optim.Adam, lr=0.001, weight_decay=1e-4),
}


@pytest.mark.parametrize(
    ("importance", "kind", "optimizer_name"),
    [
        ("diagonal", "linear", "sgd"),
        ("diagonal", "linear", "adam"),
        ("kronecker", "convolution", "sgd"),
        ("kronecker", "convolution", "adam"),
    ],
)
def test_training_does_not_diverge_in_nine_rounds(importance, kind, optimizer_name):
    def draw_samples(classes, sample_count):
        labels = torch.tensor(classes)[torch.randperm(sample_count) % len(classes)]
        means = centers[labels, torch.randint(4, (sample_count,))]
        return means + 0.6 * torch.randn_like(means), labels

    def create_trainer(index):
        inputs, labels = draw_samples([(4 * index + offset) % 20 for offset in range(6)], 1280)
        batches = list(zip(inputs.split(32), labels.split(32), strict=True))
        return RoundTrainer(copy.deepcopy(model), batches, labels.bincount().numpy)

    def train_member(trainer):
        trainer.state = trainer.state.add_mean_step(start.mean_step)
        trainer.start_round(start, importance)
        optimizer = OPTIMIZER_BUILDERS[optimizer_name](trainer.model.parameters())
        trainer.attach_optimizer(optimizer)
        train_batches(trainer, trainer.model.train(), optimizer, trainer.loader * 3)
        return trainer.finish_round(importance=importance, noise_seed=0)

    torch.manual_seed(0)
    centers = torch.randn(20, 4, 16)
    backbone = [layer for width in (16, 64, 64) for layer in (nn.Linear(width, 64), nn.ReLU())]
    model = nn.Sequential(*backbone, *CLASSIFIER_BUILDERS[kind]())
    test_inputs, test_labels = draw_samples(range(20), 4000)
    start = StartingPoint(fedmerge.torch.derive_spec(model, test_inputs[:8]), 0, copy_model_arrays(model))
    trainers, accuracies = list(map(create_trainer, range(5))), []
    for number in range(1, ROUND_COUNT + 1):
        updates = list(map(train_member, trainers))
        result = fedmerge.merge_updates(start.spec, updates, base_model=start.model, thread_count=1)
        assert result.mean_step is not None
        start = StartingPoint(start.spec, number, result.tensors, result.mean_step)
        fedmerge.torch.load_model(model, result.tensors)
        accuracies.append((model(test_inputs).argmax(dim=1) == test_labels).float().mean().item())
    assert accuracies[-1] > accuracies[0] + 0.15
    assert accuracies[-1] > max(accuracies) - 0.1
