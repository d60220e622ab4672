"""Four members with diagonal importance train 12 classes, of which some are retired for one round."""

import numpy as np
import pytest
import torch
from torch import nn

import fedmerge
import fedmerge.torch
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import copy_model_arrays
from tests.support.catalogs import create_class_names
from tests.torch.stream_training import train_batches

CATALOG = create_class_names(12)


def measure_accuracy_loss(seed, retired_names):
    """Return the accuracy that classes 2 to 11 lose in round 4. Only round 3 has ``retired_names``."""

    def draw_samples(classes, sample_count):
        labels = torch.tensor(classes)[torch.randperm(sample_count) % len(classes)]
        return centers[labels] + 1.5 * torch.randn(sample_count, 32), labels

    def create_trainer():
        inputs, labels = draw_samples(range(12), 704)
        batches = list(zip(inputs.split(32), labels.split(32), strict=True))
        return RoundTrainer(model, batches, labels.bincount().numpy, CATALOG)

    def train_member(trainer, start):
        trainer.state = trainer.state.add_mean_step(start.mean_step)
        trainer.start_round(start, "diagonal")
        optimizer = torch.optim.AdamW(model.parameters(), 0.003)
        trainer.attach_optimizer(optimizer)
        train_batches(trainer, model.train(), optimizer, trainer.loader * 3)
        return trainer.finish_round(importance="diagonal", noise_seed=seed)

    torch.manual_seed(seed)
    centers = torch.randn(12, 32)
    model = nn.Sequential(nn.Linear(32, 64), nn.ReLU(), nn.Linear(64, 12))
    spec = fedmerge.torch.derive_spec(model, centers, class_names=CATALOG)
    versions, mean_step, accuracies = {0: copy_model_arrays(model)}, None, {}
    test_inputs, test_labels = draw_samples(range(2, 12), 2000)
    trainers = [create_trainer() for _ in range(4)]
    for number in range(4):
        spec = spec.replace_retired_classes(retired_names if number == 2 else ())
        start = StartingPoint(spec, number, versions[number], mean_step, versions.get(number - 1))
        updates = [train_member(trainer, start) for trainer in trainers]
        result = fedmerge.merge_updates(spec, updates, base_model=versions[number], thread_count=1)
        versions[number + 1], mean_step = result.tensors, result.mean_step
        fedmerge.torch.load_model(model, result.tensors)
        accuracies[number + 1] = (model.eval()(test_inputs).argmax(dim=1) == test_labels).numpy().mean()
    return accuracies[3] - accuracies[4]


@pytest.mark.parametrize("retired_count", [0, 2])
def test_restoring_retired_classes_keeps_the_accuracy_of_other_classes(retired_count):
    assert np.mean([measure_accuracy_loss(seed, CATALOG[:retired_count]) for seed in range(3)]) < 0.05
