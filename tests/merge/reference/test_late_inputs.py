"""Late inputs' class statistics describe the features of an older base."""

from dataclasses import replace
from functools import cache

import pytest

from fedmerge import merge_updates
from fedmerge.formats.reference import FEATURES_KEY_PATTERN
from fedmerge.merge.api import OldBase
from fedmerge.rounds.in_memory import merge_round
from tests.merge.reference.support import score_model, train_member, train_round
from tests.properties.federation import Federation
from tests.properties.plan import MemberPlan, draw_plan


def merge_inputs(spec, updates, base, old_base):
    old_bases = {0: OldBase(1, old_base)}
    return merge_updates(spec, updates, base_model=base, old_bases=old_bases, thread_count=1).tensors


@cache
def train_second_round(has_base):
    """Return version 1, and updates from it and from the start, which are not those of round 1."""
    first = train_round(has_base)
    base = merge_updates(first.spec, first.updates, base_model=first.base, thread_count=1).tensors
    late = [train_member(index, first.base) for index in range(4, 8)]
    return base, [train_member(index, base, base_version=1) for index in range(4)], late


@pytest.mark.parametrize("has_base", [False, True])
@pytest.mark.parametrize("has_backbone", [False, True])
@pytest.mark.parametrize("current_count", [0, 1])
def test_round_of_mostly_late_inputs_stays_near_the_accuracy_of_its_base(
    has_base, has_backbone, current_count
):
    """Networks from independent starts predict the base's features worst."""
    first, (base, current, late) = train_round(has_base), train_second_round(has_base)
    spec = first.spec if has_backbone else first.spec.model_copy(update={"backbone": None})
    tensors = merge_inputs(spec, current[:current_count] + late[current_count:], base, first.base)
    max_loss = 0.04 if has_base or not has_backbone else 0.1
    assert score_model(tensors).accuracy > score_model(base).accuracy - max_loss


def create_federation(architecture, frozen_prefix, initialization, current_indices=()):
    """Members 0 to 2 stock eight classes. Members 3 to 5 stock four more, and are late in round 2."""
    members = [
        MemberPlan(tuple(range(count)), 600, 60, "AdamW", 0.004, 0, frozen_prefix, True)
        for count in (8, 8, 8, 12, 12, 12)
    ]
    plan = replace(
        draw_plan(0),
        architecture=architecture,
        normalization="layer",
        initialization=initialization,
        importance="kronecker",
        class_count=12,
        members=tuple(members),
        base_ages=(dict.fromkeys(range(3), 0), dict.fromkeys(current_indices, 0) | {3: 1, 4: 1, 5: 1}),
    )
    return Federation(plan)


def measure_second_gain(federation):
    before, after = (federation.compute_accuracy(federation.models[version]) for version in (1, 2))
    return after - before


@pytest.mark.parametrize(
    ("architecture", "frozen_prefix", "initialization"),
    [
        ("mlp", None, "default"),
        ("mlp", None, "independent"),
        ("mlp", "backbone.", "pretrained"),
        ("linear", None, "default"),
        ("linear", None, "independent"),
    ],
)
def test_round_of_only_late_inputs_learns_their_classes(architecture, frozen_prefix, initialization):
    federation = create_federation(architecture, frozen_prefix, initialization)
    for _ in range(2):
        federation.publish_round(federation.merge_updates(federation.train_members()))
    assert measure_second_gain(federation) > 0.1


@pytest.mark.parametrize("seed", [90064, 90140, 90151])
def test_random_federation_with_mostly_late_inputs_stays_above_the_plain_mean(seed):
    federation = Federation(draw_plan(seed))
    for _ in range(3):
        updates = federation.train_members()
        mean_accuracy = federation.compute_accuracy(federation.compute_plain_mean(updates))
        federation.publish_round(federation.merge_updates(updates))
        assert federation.compute_accuracy(federation.models[federation.version]) > mean_accuracy


def test_late_input_without_a_base_counts_as_a_change_of_the_backbone():
    """With two current inputs, that makes three, so the backbone is not withheld."""
    federation = Federation(draw_plan(93879))
    for _ in range(2):
        federation.publish_round(federation.merge_updates(federation.train_members()))
    before, after = (federation.models[version]["backbone.0.weight"] for version in (1, 2))
    assert abs(after - before).mean() > 0.01 * abs(before).mean()
    assert measure_second_gain(federation) > -0.1


@pytest.mark.parametrize("current_indices", [[], [0]])
def test_features_that_late_members_upload_map_their_classes(monkeypatch, current_indices):
    """Without a current input, nodes run the base themselves."""
    monkeypatch.setattr("fedmerge.formats.reference._MAX_SMALL_BACKBONE_COST", 0)
    federation = create_federation("mlp", None, "default", current_indices)
    reference = {"inputs": federation.test_inputs[:512].numpy()}
    for member in federation.members:
        member.plan = replace(member.plan, uses_trainer=False)
        member.update_options["reference_inputs"] = reference
    for version in range(2):
        updates = federation.train_members()
        assert all(any(map(FEATURES_KEY_PATTERN.match, update.arrays)) for update in updates.values())
        arguments = (federation.spec, updates, version, federation.models, {})
        federation.publish_round(merge_round(*arguments, thread_count=1, reference_inputs=reference))
    assert measure_second_gain(federation) > 0.1
