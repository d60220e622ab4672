"""The guard, when the base does not recognise the probes of the classes without samples."""

import pytest
import torch
from torch import nn

from benchmarks import class_coverage
from fedmerge import merge_updates

OLD_CLASSES, NEW_CLASSES = torch.arange(6).split(3)


def create_task(task_name):
    centers = torch.randn(6, 32)
    backbone = nn.Sequential(nn.Linear(32, 128), nn.ReLU(), nn.Linear(128, 64), nn.ReLU())
    return backbone, 64, lambda labels: centers[labels] + 0.7 * torch.randn(len(labels), 32)


def create_federation(monkeypatch, seed):
    """Return a federation pretrained on ``OLD_CLASSES``, after one round on ``NEW_CLASSES``."""
    torch.set_num_threads(1)
    monkeypatch.setattr(class_coverage, "CLASS_COUNT", 6)
    monkeypatch.setattr(class_coverage, "create_task", create_task)
    federation = class_coverage.CoverageFederation("six-classes", "linear", seed)
    federation.pretrain_model(OLD_CLASSES)
    federation.run_round(NEW_CLASSES)
    return federation


@pytest.mark.parametrize("seed", [4, 7])
def test_second_round_of_new_classes_keeps_the_classes_without_samples(monkeypatch, seed):
    federation = create_federation(monkeypatch, seed)
    base_accuracy = federation.measure_classes(federation.start.model)[OLD_CLASSES].mean()
    federation.run_round(NEW_CLASSES)
    accuracies = federation.measure_classes(federation.start.model)
    assert accuracies[OLD_CLASSES].mean() > base_accuracy - 25 > 60
    assert accuracies[NEW_CLASSES].mean() > 60


def test_negated_classifier_scores_above_the_plain_mean(monkeypatch):
    federation = create_federation(monkeypatch, seed=0)
    start, updates = federation.start, federation.create_updates(NEW_CLASSES)
    options = {"base_model": start.model, "thread_count": 1}
    tensors = merge_updates(start.spec, updates, **options).tensors
    name = start.spec.classifier_head.weight
    result = merge_updates(start.spec, updates, scored_models=[{**tensors, name: -tensors[name]}], **options)
    assert result.objective <= result.mean_objective < result.model_objectives[0]
