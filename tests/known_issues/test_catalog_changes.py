"""Rounds that add or retire classes."""

from functools import partial

import numpy as np
import pytest
import torch
from torch import nn

from benchmarks import class_coverage
from benchmarks.class_coverage import CoverageFederation, select_classes, train_base
from benchmarks.heads.models import CosineHead
from fedmerge import Update, merge_updates
from fedmerge.torch import load_model
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.support.pretrained_federation import FEATURE_COUNT, PretrainedFederation
from tests.torch.test_cosine_head import CATALOG, SeparatedClasses


def test_round_of_new_classes_costs_no_old_class_half_of_its_samples():
    """Even an identical new class would take only half."""
    torch.set_num_threads(1)
    old_classes, new_classes = select_classes("new")
    federation = CoverageFederation("frozen", "linear", seed=100)
    train_base(federation, old_classes, is_pretrained=False)
    before = federation.measure_classes(federation.start.model)
    federation.run_round(new_classes)
    loss = (before - federation.measure_classes(federation.start.model))[old_classes].max().item()
    check_promise(loss <= 50, f"An old class lost {loss:.0f} points.")


def create_small_catalog_task(task):
    centers = torch.randn(class_coverage.CLASS_COUNT, 32)
    backbone = nn.Sequential(nn.Linear(32, 128), nn.ReLU(), nn.Linear(128, 64), nn.ReLU())
    return backbone, 64, lambda labels: centers[labels] + 0.7 * torch.randn(len(labels), 32)


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="No sample shows the boundary to the old classes."
)
def test_new_classes_cost_no_unrelated_class_of_a_small_catalog_half_of_its_samples(monkeypatch):
    torch.set_num_threads(1)
    monkeypatch.setattr(class_coverage, "CLASS_COUNT", 6)
    monkeypatch.setattr(class_coverage, "create_task", create_small_catalog_task)
    (old_classes, new_classes), losses = torch.arange(6).split(3), []
    for seed in (0, 6):
        federation = CoverageFederation("small", "linear", seed)
        train_base(federation, old_classes, is_pretrained=False)
        before = federation.measure_classes(federation.start.model)
        federation.run_round(new_classes)
        losses.append((before - federation.measure_classes(federation.start.model))[old_classes].max().item())
    check_promise(max(losses) <= 50, f"An old class lost {max(losses):.0f} points.")


def test_retired_class_takes_no_samples_of_an_absent_class_with_centered_features():
    torch.set_num_threads(1)
    create_head = partial(CosineHead, FEATURE_COUNT, scale=16.0)
    federation = PretrainedFederation(0, 6, nn.BatchNorm1d(FEATURE_COUNT), create_head, noise=1.5)
    federation.model[-1].requires_grad_(False)
    federation.spec = federation.spec.replace_retired_classes(federation.class_names[:1])
    federation.run_round(range(2, 6))
    share = (federation.predict_classes(range(1, 6)) == 0).float().mean(dim=1).max().item()
    check_promise(share <= 0.02, f"The retired class takes {share:.0%} of an active class's samples.")


def test_frozen_cosine_head_predicts_no_retired_class():
    check_frozen_head_after_retirement(SeparatedClasses(0))


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="A cosine head normalises the retired row, a mean."
)
def test_frozen_cosine_head_on_signed_features_predicts_no_retired_class():
    check_frozen_head_after_retirement(SeparatedClasses(0, activation_type=nn.Identity))


def check_frozen_head_after_retirement(task):
    base, _ = task.run_round(task.spec)
    spec = task.spec.replace_retired_classes(CATALOG[:4])
    task.model[2].requires_grad_(False)
    updates = [task._train_update(spec, len(CATALOG)) for _ in range(3)]
    load_model(task.model, merge_updates(spec, updates, base_model=base, thread_count=1).tensors)
    inputs = torch.cat([task.draw_samples(len(CATALOG))[0], torch.randn(3000, 24)])
    count = (task.model(inputs).argmax(dim=1) < 4).sum().item()
    check_promise(count == 0, f"{count} of {len(inputs)} predictions are retired classes.")


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="A cosine head normalises the retired row, a mean."
)
def test_cosine_head_without_class_statistics_predicts_no_retired_class():
    task = SeparatedClasses(0)
    base, _ = task.run_round(task.spec)
    spec, updates = task.spec.replace_retired_classes(CATALOG[:4]), []
    for update in (task._train_update(spec, len(CATALOG)) for _ in range(3)):
        fisher = {name: np.ones_like(array) for name, array in update.tensors.items()}
        updates.append(Update.from_arrays(update.tensors, fisher, update.sample_count, class_names=CATALOG))
    load_model(task.model, merge_updates(spec, updates, base_model=base, thread_count=1).tensors)
    count = (task.model(torch.randn(3000, 24)).argmax(dim=1) < 4).sum().item()
    check_promise(count == 0, f"{count} of 3000 predictions are retired classes.")


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="The base's confidence limits a new class's recall."
)
def test_new_classes_of_an_underconfident_head_have_a_recall_of_75_percent():
    """The old classes are well separated. Without their protection, the new ones have about 87%."""
    torch.set_num_threads(1)
    old_classes, new_classes = select_classes("new")
    federation = CoverageFederation("spectrum", "cosine", seed=201)
    train_base(federation, old_classes, is_pretrained=False)
    federation.run_round(new_classes)
    accuracies = federation.measure_classes(federation.start.model)
    assert accuracies[old_classes].mean() > 95
    recall = accuracies[new_classes].mean().item()
    check_promise(recall >= 75, f"The new classes have a recall of {recall:.0f}%.")
