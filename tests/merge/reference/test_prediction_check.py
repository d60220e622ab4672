"""The merge checks its prediction of the merged features, and corrects it or shortens the step.

Each member's network computes the base's features, but the mean of their weights adds a shift, as after the
first round of a pretrained transformer. No feature map shows that shift.
"""

from functools import cache, partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn

import fedmerge.torch
from fedmerge import merge_updates
from fedmerge.formats import reference
from fedmerge.merge.api import OldBase
from fedmerge.torch.model.state import copy_model_arrays

CLASS_COUNT, INPUT_SIZE, WIDTH, MEMBER_COUNT = 8, 16, 32, 4
CENTERS = torch.randn(CLASS_COUNT, INPUT_SIZE, generator=torch.Generator().manual_seed(0))
LABELS = torch.arange(1024) % CLASS_COUNT


def draw_inputs(seed):
    noise = torch.randn(len(LABELS), INPUT_SIZE, generator=torch.Generator().manual_seed(1 + seed))
    return CENTERS[LABELS] + 0.7 * noise


def create_network(activation_type):
    layers = nn.Linear(INPUT_SIZE, WIDTH), nn.Linear(WIDTH, WIDTH), activation_type()
    return nn.Sequential(*layers, nn.Linear(WIDTH, CLASS_COUNT))


def train_head(model, step_count):
    optimizer, inputs = torch.optim.Adam(model[-1].parameters(), 0.05), draw_inputs(99)
    for _ in range(step_count):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), LABELS).backward()
        optimizer.step()


@cache
def create_round(activation_type, shift, has_trained_head=True, has_uploaded_features=False, base_version=1):
    """The members' changes along a direction that the data never takes cancel in each member's model."""
    torch.manual_seed(0)
    model = create_network(activation_type)
    train_head(model, 60 * has_trained_head)
    used = torch.column_stack([model[0].weight, model[0].bias]).detach()
    unused, direction, updates = torch.linalg.svd(used).U[:, -1], torch.randn(WIDTH), []
    model[1].weight.data -= torch.outer(model[1].weight @ unused, unused)
    spec, base = fedmerge.torch.derive_spec(model, CENTERS), copy_model_arrays(model)
    # An update of such a small model omits its features on the default inputs.
    file = {"reference_inputs": {"inputs": draw_inputs(102).numpy()}} if has_uploaded_features else {}
    for index in range(MEMBER_COUNT):
        fedmerge.torch.load_model(model, base)
        sign = 1 - 2 * (index % 2)
        with torch.no_grad():
            model[0].bias += sign * 10 * shift * unused
            model[1].weight += sign / 10 * torch.outer(direction, unused)
            model[1].bias -= sign * 10 * shift * model[1].weight @ unused
        train_head(model, 2)
        options = {"importance": "diagonal", "base_model": base, "base_version": base_version}
        options |= {"spec": spec, **file} if file else {}
        updates.append(fedmerge.torch.create_update(model, [(draw_inputs(index), LABELS)], **options))
    return SimpleNamespace(
        spec=spec, base=base, file=file, updates=updates, model=model, shift=shift * direction.numpy()
    )


def merge_round(trained, **options):
    """Return the version's accuracy and digest, and the part of the members' mean change that it has."""
    result = merge_updates(
        trained.spec, trained.updates, base_model=trained.base, thread_count=1, **trained.file | options
    )
    fedmerge.torch.load_model(trained.model, result.tensors)
    accuracy = (trained.model(draw_inputs(100)).argmax(dim=1) == LABELS).float().mean().item()
    change = trained.base["1.bias"] - result.tensors["1.bias"]
    step = change @ trained.shift / np.square(trained.shift).sum()
    return SimpleNamespace(accuracy=accuracy, step=step, digest=result.model_digest)


@pytest.fixture(params=[False, True], ids=["computed", "uploaded"])
def has_uploaded_features(request, monkeypatch):
    if request.param:
        monkeypatch.setattr(reference, "_MAX_SMALL_BACKBONE_COST", 0)
    return request.param


def test_common_shift_of_the_features_is_corrected_at_the_full_step(has_uploaded_features):
    trained = create_round(nn.Identity, 1.0, True, has_uploaded_features)
    assert merge_round(trained, algorithm_version=4).accuracy < 0.8
    version = merge_round(trained)
    assert version.accuracy > 0.95
    assert version.step > 0.8


@pytest.mark.parametrize("has_trained_head", [False, True])
def test_step_is_shortened_if_the_mean_saturates_the_features(has_trained_head, has_uploaded_features):
    trained = create_round(nn.Tanh, 8.0, has_trained_head, has_uploaded_features)
    assert merge_round(trained, algorithm_version=4).accuracy < 0.5
    version = merge_round(trained)
    assert version.accuracy > 0.95
    assert 0 < version.step < 0.1


@pytest.mark.parametrize(("score", "is_shortened"), [(0.1, True), (0.9, False)])
def test_step_is_checked_if_the_reference_is_barely_accepted(score, is_shortened, monkeypatch):
    monkeypatch.setattr("fedmerge.merge.reference.tasks.pool_scores", lambda scores: score)
    assert (merge_round(create_round(nn.Tanh, 8.0)).step < 0.1) == is_shortened


def test_prediction_is_checked_if_members_of_a_large_backbone_upload_no_features(monkeypatch):
    monkeypatch.setattr(reference, "_MAX_SMALL_BACKBONE_COST", 0)
    assert merge_round(create_round(nn.Tanh, 8.0)).accuracy > 0.95


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nodes cannot run a model without a backbone.")
def test_prediction_is_checked_if_the_spec_has_no_backbone():
    trained = create_round(nn.Tanh, 8.0)
    spec = trained.spec.model_copy(update={"backbone": None})
    assert merge_round(SimpleNamespace(**vars(trained) | {"spec": spec})).accuracy > 0.95


def test_large_backbone_without_uploaded_features_keeps_the_step_of_a_correctable_shift(monkeypatch):
    monkeypatch.setattr(reference, "_MAX_SMALL_BACKBONE_COST", 0)
    version = merge_round(create_round(nn.Identity, 1.0))
    assert version.accuracy > 0.95
    assert version.step > 0.8


def test_step_is_not_shortened_if_the_prediction_is_right():
    assert merge_round(create_round(nn.Tanh, 0.05)).step > 0.8


def test_reference_of_another_scale_does_not_shorten_the_step():
    samples = 1000 * draw_inputs(101).numpy()
    assert merge_round(create_round(nn.ReLU, 0.3), reference_inputs={"inputs": samples}).step > 0.8


def test_late_input_does_not_prevent_the_check():
    trained = create_round(nn.Tanh, 8.0)
    first, *others = trained.updates
    late = fedmerge.Update(first.arrays, first.sample_count, 0, first.base_digest)
    trained = SimpleNamespace(**vars(trained) | {"updates": [late, *others]})
    assert merge_round(trained, old_bases={0: OldBase(1, trained.base)}).accuracy > 0.95


def test_checked_version_has_its_objective_whichever_other_models_are_scored(has_uploaded_features):
    trained = create_round(nn.Identity, 1.0, True, has_uploaded_features)
    merge = partial(merge_updates, trained.spec, trained.updates, base_model=trained.base, **trained.file)
    first = merge(scored_models=[trained.base])
    result = merge(scored_models=[first.tensors, trained.base])
    assert result.model_objectives == (first.objective, *first.model_objectives)
    assert result.objective <= result.mean_objective < result.model_objectives[1]
