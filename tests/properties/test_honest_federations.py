"""Federations of really trained members. ``python -m tests.properties`` runs any other seeds."""

from dataclasses import replace

import numpy as np
import pytest
import torch

from fedmerge import Update
from fedmerge.client.blinding import blind_update, compute_max_explained_share
from fedmerge.rounds.in_memory import merge_round
from tests.properties.checks import MAX_CHANGED_PREDICTION_FRACTION, check_seed, measure_permutation
from tests.properties.federation import Federation
from tests.properties.plan import ROUND_COUNT, MemberPlan, draw_plan


@pytest.fixture(autouse=True)
def use_single_thread():
    torch.set_num_threads(1)


@pytest.mark.parametrize("seed", [0, 2, 3, 8, 12, 14, 31, 35, 77, 84, 87])
def test_honest_members_are_merged_in_any_unit_order_and_match_the_plain_mean(seed):
    assert check_seed(seed)[1] == {"rejection": [], "accuracy": [], "permutation": []}


def test_members_with_different_optimizers_and_frozen_layers_match_the_plain_mean():
    assert check_seed(1)[1]["accuracy"] == []


@pytest.mark.parametrize("seed", [1045, 1046])
def test_members_with_a_single_class_match_the_plain_mean(seed):
    assert check_seed(seed)[1]["accuracy"] == []


def test_a_pretrained_head_that_recognizes_the_measured_classes_keeps_the_others():
    federation = Federation(draw_plan(93673))
    updates = federation.train_members()
    accuracy = federation.compute_accuracy(federation.merge_updates(updates).result.tensors)
    assert accuracy >= federation.compute_mean_accuracy(updates) - 0.05


def test_unit_order_has_no_effect_after_strong_weight_decay_unless_it_beats_the_matching():
    federation, aligned_count = Federation(draw_plan(5)), 0
    for round_index in range(ROUND_COUNT):
        updates = federation.train_members()
        index, merged = list(updates)[(5 + round_index) % len(updates)], federation.merge_updates(updates)
        permuted = federation.members[index].permute_update(updates[index])
        first, second = merged.result, federation.merge_updates(updates | {index: permuted}).result
        is_changed = federation.predict_labels(first.tensors) != federation.predict_labels(second.tensors)
        is_invariant = is_changed.float().mean() <= MAX_CHANGED_PREDICTION_FRACTION
        assert is_invariant or (not first.aligned and first.objective < second.objective)
        aligned_count += first.aligned
        federation.publish_round(merged)
    assert aligned_count


def test_the_only_member_with_several_classes_and_weight_decay_is_not_rejected():
    assert check_seed(5049)[1]["rejection"] == []


@pytest.mark.parametrize("seed", [90478, 90824])
def test_a_poor_model_whose_base_has_decayed_is_not_rejected_as_random_weights(seed):
    federation = Federation(draw_plan(seed))
    for _ in range(2):
        merged = federation.merge_updates(federation.train_members())
        assert not any(report.rejection_code for report in merged.reports.values())
        federation.publish_round(merged)


def test_the_only_member_that_trains_the_first_adapter_may_have_large_activations():
    federation = Federation(draw_plan(91659))
    reports = federation.merge_updates(federation.train_members()).reports
    assert not any(report.rejection_code for report in reports.values())


def test_a_reordered_frozen_layer_beside_adapters_that_moved_far_keeps_the_predictions():
    federation = Federation(draw_plan(70040))
    assert measure_permutation(federation, federation.train_members(), 0) <= MAX_CHANGED_PREDICTION_FRACTION


@pytest.mark.parametrize(("seed", "index"), [(130018, 1), (130155, 0)])
def test_a_reordered_frozen_layer_that_is_withheld_keeps_the_predictions(seed, index):
    federation = Federation(draw_plan(seed))
    assert measure_permutation(federation, federation.train_members(), index) <= 0.01


@pytest.mark.parametrize("seed", [130025, 130252, 130574])
def test_independent_starts_give_the_same_predictions_in_any_unit_order(seed):
    federation = Federation(draw_plan(seed))
    assert measure_permutation(federation, federation.train_members(), 1) <= MAX_CHANGED_PREDICTION_FRACTION


def test_the_diagonal_updates_that_learned_most_are_not_strongly_discounted():
    federation = Federation(draw_plan(5058))
    reports = federation.merge_updates(federation.train_members()).reports
    assert min(report.weight_factor for report in reports.values()) >= 1 / 4


def test_members_whose_backbones_improve_the_merge_are_not_rejected_as_diverged():
    assert check_seed(5116)[1]["rejection"] == []


def test_members_whose_own_classifiers_collapse_are_merged_and_keep_the_accuracy():
    federation = Federation(draw_plan(70092))
    for _ in range(2):
        merged = federation.merge_updates(federation.train_members())
        assert all(report.weight_factor for report in merged.reports.values())
        federation.publish_round(merged)
    before, after = (federation.compute_accuracy(federation.models[version]) for version in (1, 2))
    assert after > before - 0.05


def test_a_base_with_nearly_constant_features_gives_a_finite_classifier():
    federation = Federation(draw_plan(31142))
    tensors = federation.merge_updates(federation.train_members()).result.tensors
    assert np.isfinite(tensors["classifier.weight"]).all()


@pytest.fixture
def federation():
    """Five members with the same recipe and overlapping classes, after round 1."""
    stocks = (tuple((3 * index + offset) % 12 for offset in range(8)) for index in range(5))
    plan = replace(
        draw_plan(0),
        initialization="default",
        class_count=12,
        members=tuple(MemberPlan(classes, 400, 40, "AdamW", 0.004, 0, None, True) for classes in stocks),
        base_ages=(dict.fromkeys(range(5), 0),) * ROUND_COUNT,
    )
    federation = Federation(plan)
    federation.publish_round(federation.merge_updates(federation.train_members()))
    return federation


def measure_noise_cost(plan, base_version):
    """Return the accuracy that the successor of ``base_version`` loses if it repeats an undone merge."""
    federation = Federation(plan)
    for _ in range(base_version):
        federation.publish_round(federation.merge_updates(federation.train_members()))
    spec, updates = federation.spec, federation.train_members()
    variance = 1 / compute_max_explained_share(len(updates), 1) - 1
    variances = {tensor.name: variance for tensor in spec.tensors if tensor.has_importance}
    blinded = {
        index: blind_update(spec, update, federation.models[update.base_version], variances, 0)
        for index, update in updates.items()
    }
    accuracy, expected = (
        federation.compute_accuracy(
            merge_round(spec, inputs, base_version, federation.models, {}).result.tensors
        )
        for inputs in (blinded, updates)
    )
    return expected - accuracy


def test_blinding_noise_of_a_repeated_merge_costs_a_trained_base_at_most_ten_points():
    assert measure_noise_cost(draw_plan(24), 1) <= 0.1


@pytest.mark.parametrize("base_version", [0, 1])
def test_a_repeated_merge_replaces_outdated_running_statistics(base_version):
    plan = replace(draw_plan(32041), normalization="batch", importance="kronecker")
    assert measure_noise_cost(plan, base_version) <= 0.1


def test_a_repeated_merge_of_an_accurate_base_keeps_its_step_if_the_activations_shrink():
    plan = replace(draw_plan(33042), normalization="batch", importance="kronecker")
    assert measure_noise_cost(plan, 0) <= 0.1


def test_a_round_of_only_new_classes_costs_the_others_at_most_ten_points():
    old_stocks = [tuple(label for label in range(36) if (label + index) % 5 < 3) for index in range(5)]
    stocks = [*old_stocks, *[(36, 37, 38, 39)] * 3]
    plan = replace(
        draw_plan(0),
        architecture="mlp",
        normalization="batch",
        initialization="default",
        class_count=40,
        members=tuple(MemberPlan(classes, 1500, 60, "AdamW", 0.004, 0, None, True) for classes in stocks),
        base_ages=(*[dict.fromkeys(range(5), 0)] * 3, dict.fromkeys(range(5, 8), 0)),
    )
    federation = Federation(plan)
    for _ in range(ROUND_COUNT):
        federation.publish_round(federation.merge_updates(federation.train_members()))
    labels = federation.test_labels
    before, after = (federation.predict_labels(federation.models[version]) == labels for version in (3, 4))
    assert after[labels < 36].float().mean() >= before[labels < 36].float().mean() - 0.1


def test_shifted_labels_in_round_2_are_rejected(federation):
    member = federation.members[0]
    member.labels.add_(1).remainder_(12)  # The loader's batches are views of this tensor.
    member.class_counts = member.labels.bincount(minlength=12).numpy()
    reports = federation.merge_updates(federation.train_members()).reports
    assert [report.rejection_code for report in reports.values()] == ["outlier_labels", *[None] * 4]


@pytest.mark.parametrize("factor", [100, 1e17])
def test_the_only_update_of_a_round_is_rejected_if_it_is_scaled(federation, factor):
    update = federation.members[0].train_round(1)
    scaled = {key: factor * array for key, array in update.arrays.items() if key.startswith("weight/")}
    merged = federation.merge_updates({0: Update(update.arrays | scaled, 400, 1, update.base_digest)})
    assert (merged.result, merged.reports[0].rejection_code) == (None, "all_inputs_rejected")


def test_a_member_with_inverted_inputs_is_not_rejected(federation):
    federation.members[0].inputs.neg_()
    assert federation.merge_updates(federation.train_members()).reports[0].rejection_code is None


def test_the_exclusive_classes_of_a_member_with_inverted_inputs_are_learned(federation):
    first, *others = federation.plan.members
    members = (replace(first, classes=(*first.classes, 12, 13, 14)), *others)
    federation = Federation(replace(federation.plan, class_count=15, members=members))
    is_exclusive = federation.test_labels >= 12
    federation.members[0].inputs.neg_()
    federation.test_inputs[is_exclusive] *= -1
    for _ in range(2):
        federation.publish_round(federation.merge_updates(federation.train_members()))
    is_correct = federation.predict_labels(federation.models[2]) == federation.test_labels
    assert is_correct[is_exclusive].float().mean() > 0.25


def test_a_member_with_inverted_inputs_keeps_a_quarter_of_its_weight(federation):
    federation.members[0].inputs.neg_()
    assert federation.merge_updates(federation.train_members()).reports[0].weight_factor >= 1 / 4


def test_a_moderately_scaled_feature_map_costs_at_most_one_point(federation):
    updates, key = federation.train_members(), "feature_map/input_basis"
    update = updates.pop(0)
    arrays = update.arrays | {key: (8 * update.arrays[key]).astype(update.arrays[key].dtype)}
    accuracy, expected = (
        federation.compute_accuracy(federation.merge_updates(inputs).result.tensors)
        for inputs in (updates | {0: Update(arrays, 400, 1, update.base_digest)}, updates)
    )
    assert accuracy >= expected - 0.01
