"""A member that shares no class with the others."""

import copy

import pytest
import torch
from torch import nn
from torch.nn.utils.parametrizations import weight_norm

import fedmerge
import fedmerge.torch
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import copy_model_arrays
from tests.torch.stream_training import train_batches


def measure_accuracy(importance, own_classes, first_round):
    """Return version 6's accuracy on ``own_classes``, which one member trains from ``first_round`` on."""

    def draw_samples(classes, sample_count):
        labels = torch.tensor(classes)[torch.randperm(sample_count) % len(classes)]
        return centers[labels] + 0.8 * torch.randn(sample_count, 16), labels

    def create_trainer(classes):
        inputs, labels = draw_samples(classes, 512)
        batches = list(zip(inputs.split(32), labels.split(32), strict=True))
        return RoundTrainer(copy.deepcopy(model), batches, labels.bincount().numpy)

    def train_member(trainer):
        trainer.state = trainer.state.add_mean_step(start.mean_step)
        trainer.start_round(start, importance)
        optimizer = torch.optim.SGD(trainer.model.parameters(), 0.05, momentum=0.9, weight_decay=5e-4)
        trainer.attach_optimizer(optimizer)
        train_batches(trainer, trainer.model.train(), optimizer, trainer.loader * 3)
        return trainer.finish_round(importance=importance, noise_seed=0)

    torch.manual_seed(0)
    centers = torch.randn(10, 16)
    classifier = nn.Linear(32, 10) if importance == "diagonal" else weight_norm(nn.Linear(32, 10))
    model = nn.Sequential(nn.Linear(16, 32), nn.ReLU(), classifier)
    start = StartingPoint(fedmerge.torch.derive_spec(model, centers), 0, copy_model_arrays(model))
    trainers = list(map(create_trainer, [range(min(own_classes))] * 4 + [own_classes]))
    for number in range(1, 7):
        updates = list(map(train_member, trainers if number >= first_round else trainers[:-1]))
        result = fedmerge.merge_updates(start.spec, updates, base_model=start.model, thread_count=1)
        start = StartingPoint(start.spec, number, result.tensors, result.mean_step)
        fedmerge.torch.load_model(model, result.tensors)
    test_inputs, test_labels = draw_samples(own_classes, 1000)
    return (model(test_inputs).argmax(dim=1) == test_labels).float().mean().item()


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
def test_classes_of_a_member_with_only_new_classes_are_learned(importance):
    assert measure_accuracy(importance, [8, 9], first_round=3) > 0.4


@pytest.mark.parametrize("output_count", [3, 1])
def test_member_with_one_class_has_a_gradient(output_count):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 8), nn.ReLU(), nn.Linear(8, output_count))
    inputs, labels = torch.randn(16, 4), torch.ones(16, dtype=torch.long)
    trainer = RoundTrainer(model, [(inputs, labels)], labels.bincount().numpy)
    trainer.start_round(StartingPoint(fedmerge.torch.derive_spec(model, inputs)), "diagonal")
    trainer.compute_loss(model(inputs), labels).backward()
    assert all(parameter.grad is not None and parameter.grad.any() for parameter in model.parameters())
