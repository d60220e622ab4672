"""The first version of members that train a small CNN from their own random weights."""

from dataclasses import replace
from functools import cache
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest
import torch
from torch import nn

from fedmerge import ModelSpec, Update, merge_updates
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS
from fedmerge.merge.algorithms import ALGORITHMS, NEWEST_ALGORITHM_VERSION
from fedmerge.merge.independent_starts.parameters import FitParameters
from fedmerge.merge.independent_starts.selection import select_backbone_inputs, select_refining_inputs
from fedmerge.merge.permutation import permute_tensor
from fedmerge.torch import create_update, derive_spec, load_model
from tests.support.cpu_targets import run_on_other_target

CLASS_COUNT, MEMBER_COUNT = 80, 5
PATTERNS = (torch.rand(CLASS_COUNT, 2, 6, 6, generator=torch.Generator().manual_seed(0)) < 0.15).float()
TEST_LABELS = torch.arange(20 * CLASS_COUNT) % CLASS_COUNT


def draw_images(labels):
    """A class is a pattern of sparse dots, which the default reference inputs do not resemble."""
    return PATTERNS[labels] + 0.2 * torch.randn(len(labels), 2, 6, 6)


def create_network(seed):
    torch.manual_seed(seed)
    layers = []
    for input_count, output_count, stride in ((2, 8, 1), (8, 12, 2), (12, 16, 1), (16, 32, 1)):
        convolution = nn.Conv2d(input_count, output_count, 3, stride, 1, bias=False)
        layers += [convolution, nn.BatchNorm2d(output_count), nn.ReLU()]
    return nn.Sequential(*layers, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(32, CLASS_COUNT))


@torch.no_grad()
def compute_accuracy(tensors, labels=TEST_LABELS):
    load_model(model := create_network(0).eval(), tensors)
    return (model(draw_images(labels)).argmax(dim=1) == labels).float().mean().item()


def train_member(index, start_seed, step_count=150):
    """The member's sample count falls with its ``index``."""
    model = create_network(start_seed)
    torch.manual_seed(100 + index)
    labels = torch.randperm(CLASS_COUNT)[torch.randint(CLASS_COUNT // 3, (3000 - 100 * index,))]
    images, optimizer = draw_images(labels), torch.optim.AdamW(model.parameters(), 0.01)
    for rows in torch.randint(len(labels), (step_count, 64)):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(images[rows]), labels[rows]).backward()
        optimizer.step()
    return create_update(model, [(images, labels)], noise_seed=index)


@cache
def train_round():
    torch.set_num_threads(1)
    spec = derive_spec(create_network(0).eval(), draw_images(TEST_LABELS[:2]))
    updates = [train_member(index, start_seed=index) for index in range(MEMBER_COUNT)]
    return SimpleNamespace(spec=spec, updates=updates, result=merge_updates(spec, updates, thread_count=1))


def merge_with_parameters(updates, **parameters):
    algorithm = ALGORITHMS[NEWEST_ALGORITHM_VERSION]
    rules = replace(algorithm.rules, fit_parameters=FitParameters(**parameters))
    with patch.dict(ALGORITHMS, {NEWEST_ALGORITHM_VERSION: replace(algorithm, rules=rules)}):
        return merge_updates(train_round().spec, updates, thread_count=1)


def test_first_version_beats_three_quarters_of_the_members():
    accuracies = [compute_accuracy(update.tensors) for update in train_round().updates]
    assert compute_accuracy(train_round().result.tensors) > np.quantile(accuracies, 0.75)


def test_fit_and_refinement_each_raise_the_accuracy():
    averaged, fitted = (
        compute_accuracy(merge_with_parameters(train_round().updates, **parameters).tensors)
        for parameters in ({"is_enabled": False}, {"refinement_step_count": 0})
    )
    assert averaged + 0.03 < fitted < compute_accuracy(train_round().result.tensors) - 0.03


def test_three_largest_inputs_have_equal_shares_in_the_backbone():
    first, *others = train_round().updates
    updates = [Update(first.arrays, 4 * first.sample_count), *others]
    tensors = merge_with_parameters(updates, refinement_step_count=0).tensors
    expected = np.mean([np.abs(update.tensors["10.weight"]) for update in updates[:3]])
    assert np.abs(tensors["10.weight"]).mean() == pytest.approx(expected, rel=1e-5)


def test_version_predicts_classes_that_only_the_other_inputs_stock():
    stocked = [update.arrays[CLASS_STATISTIC_KEYS.classes] for update in train_round().updates]
    classes = np.setdiff1d(np.concatenate(stocked[3:]), np.concatenate(stocked[:3]))
    assert compute_accuracy(train_round().result.tensors, torch.tensor(classes).long().repeat(20)) > 0.2


def test_backbone_has_no_row_of_an_input():
    def normalize_rows(weight):
        rows = weight.reshape(len(weight), -1)
        return rows / np.linalg.norm(rows, axis=1, keepdims=True)

    rows = normalize_rows(train_round().result.tensors["0.weight"])  # Its columns have a fixed order.
    for update in train_round().updates:
        assert (rows @ normalize_rows(update.tensors["0.weight"]).T).max() < 0.98


def test_discounted_inputs_are_not_selected():
    factors = np.array([0.25, 1, 0, 0.5, 1, 1])
    assert select_backbone_inputs(factors) == [1, 3, 4]
    assert [select_refining_inputs(factors, index) for index in range(2)] == [[1, 3, 4], [5, 1, 3]]
    assert select_backbone_inputs(factors[:4]) == []


def test_shared_start_without_a_base_is_averaged_also_with_a_reordered_input():
    updates = [train_member(index, start_seed=0, step_count=5) for index in range(4)]
    spec, tensors = train_round().spec, updates[1].tensors
    permutations = {group.name: np.arange(group.size, dtype=np.int32)[::-1] for group in spec.groups}
    reordered = {t.name: permute_tensor(tensors[t.name], t, permutations).copy() for t in spec.tensors}
    load_model(model := create_network(0), reordered)
    updates[1] = create_update(model, [(draw_images(labels := TEST_LABELS.repeat(2)), labels)], noise_seed=0)
    result = merge_with_parameters(updates)
    assert result.aligned
    assert result.model_digest == merge_with_parameters(updates, is_enabled=False).model_digest


def test_tensor_that_only_one_of_the_three_inputs_trained_is_averaged_over_all_inputs():
    updates = list(train_round().updates)
    for index in (1, 2):
        arrays = updates[index].arrays | {"weight/1.bias": np.zeros(8, np.float32)}
        updates[index] = Update(arrays, updates[index].sample_count)
    results = [merge_with_parameters(updates, is_enabled=is_enabled) for is_enabled in (False, True)]
    assert results[0].model_digest == results[1].model_digest


def test_objective_scores_the_published_model_below_the_average_and_a_changed_copy():
    spec, updates, result = vars(train_round()).values()
    changed = {**result.tensors, "6.weight": result.tensors["6.weight"][::-1].copy()}
    models = [result.tensors, merge_with_parameters(updates, is_enabled=False).tensors, changed]
    published, *others = merge_updates(spec, updates, scored_models=models).model_objectives
    assert published == result.objective < min(result.unaligned_objective, *others)


def merge_directory(directory):
    updates = [Update.load(path) for path in Path(directory).glob("update-*")]
    result = merge_updates(ModelSpec.load(Path(directory, "spec.json")), updates, thread_count=3)
    return [result.model_digest, result.objective]


@pytest.mark.parametrize("is_other_target", [False, True])
def test_result_has_the_same_bits_with_more_threads_and_on_another_cpu(tmp_path, is_other_target):
    spec, updates, result = vars(train_round()).values()
    spec.save(tmp_path / "spec.json")
    for index, update in enumerate(updates):
        update.save(tmp_path / f"update-{index}")
    run = run_on_other_target if is_other_target else lambda function, items: list(map(function, items))
    assert run(merge_directory, [str(tmp_path)]) == [[result.model_digest, result.objective]]
