"""Rounds whose samples cover a part of the learned classes, or only new ones."""

from functools import cache, partial

import numpy as np
import pytest
import torch
from torch import nn

from benchmarks import class_coverage
from benchmarks.class_coverage import (
    SCENARIOS,
    CoverageFederation,
    measure_rounds,
    select_classes,
    train_base,
)
from fedmerge import merge_updates
from tests.support.pretrained_federation import FEATURE_COUNT, PretrainedFederation

SEEDS = (100, 101, 102)
MAX_LOSS, MIN_NEW_CLASS_ACCURACY = 5, 60


@pytest.fixture(autouse=True)
def use_one_thread():
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(thread_count)


@cache
def create_federation(task, head, is_pretrained, has_new_classes, seed):
    federation = CoverageFederation(task, head, seed)
    train_base(federation, select_classes("new" if has_new_classes else "5%")[0], is_pretrained)
    return federation


def assert_classes_are_kept(task, head, is_pretrained, scenario, round_count=1, seeds=SEEDS):
    results = []
    for seed in seeds:
        federation = create_federation(task, head, is_pretrained, scenario == "new", seed)
        torch.manual_seed(seed)
        results.append(list(measure_rounds(federation, select_classes(scenario)[1], round_count).values()))
    (base_absent, base_sampled), *models = np.mean(results, axis=0)
    for absent, sampled in models:
        assert absent >= base_absent - MAX_LOSS
        assert sampled >= (MIN_NEW_CLASS_ACCURACY if scenario == "new" else base_sampled - MAX_LOSS)


@pytest.mark.parametrize(
    ("task", "head", "is_pretrained"),
    [
        ("frozen", "linear", False),
        ("frozen", "arcface", True),
        ("trained", "cosine", False),
        ("trained", "weight_norm", True),
        ("spectrum", "scaled", True),
    ],
)
def test_one_round_keeps_the_classes_without_samples_and_learns_the_others(task, head, is_pretrained):
    for scenario in SCENARIOS:
        assert_classes_are_kept(task, head, is_pretrained, scenario)


@pytest.mark.parametrize(
    ("task", "head", "scenario"), [("frozen", "cosine", "25%"), ("trained", "linear", "5%")]
)
def test_ten_rounds_keep_the_classes_without_samples(task, head, scenario):
    assert_classes_are_kept(task, head, False, scenario, 10, SEEDS[:1])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The trained backbone forgets the absent classes."
)
def test_ten_rounds_of_a_trained_backbone_keep_the_absent_classes_of_a_cosine_head():
    assert_classes_are_kept("trained", "cosine", False, "25%", 10, [0])


def create_separated_task(task):
    centers = torch.randn(class_coverage.CLASS_COUNT, 16)
    backbone = nn.Sequential(nn.Linear(16, 32), nn.ReLU(), nn.Linear(32, 32), nn.ReLU())
    return backbone, 32, lambda labels: centers[labels] + 0.45 * torch.randn(len(labels), 16)


@pytest.mark.parametrize("head", ["cosine", "arcface"])
def test_full_steps_of_a_trained_backbone_keep_well_separated_absent_classes(head, monkeypatch):
    monkeypatch.setattr(class_coverage, "CLASS_COUNT", 16)
    monkeypatch.setattr(class_coverage, "create_task", create_separated_task)
    accuracies = []
    for seed in (200, 201, 202):
        federation = CoverageFederation("separated", head, seed)
        for class_count in (16, 14, 14, 14):
            federation.run_round(torch.arange(class_count))
        accuracies.append(federation.measure_classes(federation.start.model).numpy())
    present, absent = np.split(np.mean(accuracies, axis=0), [14])
    assert absent.mean() > 88
    assert present.mean() > 98


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only unit rows gain the unused margin.")
def test_trained_backbone_keeps_well_separated_absent_classes_of_a_linear_head(monkeypatch):
    monkeypatch.setattr(class_coverage, "CLASS_COUNT", 16)
    monkeypatch.setattr(class_coverage, "create_task", create_separated_task)
    federation = CoverageFederation("separated", "linear", seed=201)
    for class_count in (16, 14, 14, 14):
        federation.run_round(torch.arange(class_count))
    assert federation.measure_classes(federation.start.model)[14:].min() > 88


def test_absent_classes_of_a_linear_head_take_no_growing_share_of_the_trained_classes():
    federation = PretrainedFederation(0, 20, nn.ReLU(), partial(nn.Linear, FEATURE_COUNT, bias=False))
    for _ in range(7):
        federation.run_round(range(16))
    assert (federation.predict_classes(range(16)) >= 16).float().mean() < 0.01
    assert (federation.predict_classes(range(16, 20)) >= 16).float().mean() > 0.9


def test_round_without_a_quarter_of_the_classes_moves_the_backbone_as_far_as_algorithm_4():
    federation = create_federation("trained", "linear", False, False, SEEDS[0])
    start, updates = federation.start, federation.create_updates(select_classes("75%")[1])
    name = start.spec.tensors[0].name

    def measure_change(**options):
        result = merge_updates(start.spec, updates, base_model=start.model, thread_count=1, **options)
        return np.linalg.norm(result.tensors[name] - start.model[name])

    assert measure_change() > 0.7 * measure_change(algorithm_version=4)
