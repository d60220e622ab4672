"""Algorithm 3's classifier against the best one."""

import numpy as np
import pytest

from fedmerge.formats.mean_step import LOGIT_SCALE_KEY
from fedmerge.merge.api import OldBase
from tests.merge.classifier.support import GaussianFederation, change_arrays


@pytest.mark.parametrize("shape", [(200, 32), (24, 100)])
@pytest.mark.parametrize("has_bias", [True, False])
def test_the_base_and_the_new_version_get_nearly_the_best_classifier_of_their_features(shape, has_bias):
    federation = GaussianFederation(*shape, has_bias)
    backbone = federation.draw_backbone(1.0)
    result = federation.merge_updates(federation.create_updates(backbone=backbone, count=64))
    max_gap = 0.03 if has_bias else 0.06
    assert federation.compute_accuracy_gap(result.refitted_classifier) < max_gap
    assert federation.compute_accuracy_gap(result.tensors) > 0.3
    federation.backbone = backbone
    assert federation.compute_accuracy_gap(result.tensors) < max_gap


def test_a_class_that_one_member_stocks_is_recognised_without_that_members_offset():
    federation = GaussianFederation()
    offsets = federation.generator.normal(0, 1.5, (4, federation.feature_count))
    updates = [
        federation.create_update(np.r_[:100, 100 + k : 200 : 4], offset=offset)
        for k, offset in enumerate(offsets - offsets.mean(axis=0))
    ]
    assert federation.compute_accuracy_gap(federation.merge_updates(updates).tensors, np.r_[100:200]) < 0.04


@pytest.mark.parametrize("shape", [(200, 32), (60, 100)])
def test_classes_without_samples_keep_their_accuracy_while_the_features_move(shape):
    federation = GaussianFederation(*shape)
    federation.run_round()
    is_seasonal = federation.classes % 5 == 0
    seasonal, others = federation.classes[is_seasonal], federation.classes[~is_seasonal]
    accuracy = federation.compute_accuracy(federation.base, seasonal)
    for max_loss in (0.05, 0.1, 0.1, 0.1):
        previous_rows = federation.base["weight"][seasonal]
        federation.run_round(others, change=0.5)
        assert federation.compute_accuracy(federation.base, seasonal) > accuracy - max_loss
        assert federation.compute_accuracy_gap(federation.base, others) < 0.05
        assert (federation.base["weight"][seasonal] != previous_rows).any(axis=1).all()


def test_classes_outlast_a_long_absence_without_taking_their_neighbors_samples():
    federation = GaussianFederation(60, 100)
    seasonal, others = federation.classes[::5], np.flatnonzero(federation.classes % 5)
    federation.run_round()
    for _ in range(16):
        federation.run_round(others, change=0.3)
    assert federation.compute_accuracy_gap(federation.base, seasonal) < 0.1
    assert federation.compute_accuracy_gap(federation.base, others) < 0.05


def test_an_offset_that_depends_on_the_class_is_removed_from_exclusive_classes():
    federation = GaussianFederation(400)
    gains = federation.generator.normal(0, 0.2, (4, 1, federation.feature_count))
    offsets = (gains - gains.mean(axis=0)) * (federation.centers - 3)
    shared, exclusive = federation.classes[::2], federation.classes[1::2]
    updates = [federation.create_update(np.r_[shared, exclusive[k::4]], offset=offsets[k]) for k in range(4)]
    assert federation.compute_accuracy_gap(federation.merge_updates(updates).tensors, exclusive) < 0.04


def test_a_class_without_samples_follows_its_look_alike_classes():
    federation = GaussianFederation(800)
    federation.run_round()
    federation.centers[:, :16] += federation.generator.normal(0, 0.9, (200, 16)).repeat(4, axis=0)
    federation.run_round(np.flatnonzero(federation.classes % 5))
    assert federation.compute_accuracy_gap(federation.base, federation.classes[::5]) < 0.05


def test_a_class_with_an_uncertain_mean_keeps_its_accuracy_in_a_second_round_without_samples():
    federation = GaussianFederation(400)
    seasonal, others = federation.classes[::5], np.flatnonzero(federation.classes % 5)
    federation.run_round()
    federation.centers[:, :16] += federation.generator.normal(0, 1, (400, 16))
    federation.run_round(others)
    accuracy = federation.compute_accuracy(federation.base, seasonal)
    federation.run_round(others)
    assert federation.compute_accuracy(federation.base, seasonal) > accuracy - 0.03


def test_the_rows_of_classes_without_samples_do_not_stand_out_by_their_norm():
    federation = GaussianFederation(400)
    federation.run_round()
    federation.centers[:, :16] += federation.generator.normal(0, 1.6, (400, 16))
    federation.run_round(np.flatnonzero(federation.classes % 5))
    norms = np.linalg.norm(federation.base["weight"], axis=1)
    assert norms[::5].mean() == pytest.approx(norms.mean(), rel=0.05)


def test_a_single_sample_does_not_replace_what_the_base_knows_of_a_class():
    federation = GaussianFederation()
    federation.run_round()
    counts = np.where(federation.classes % 5 == 0, 1, 32)
    updates = [*federation.create_updates(np.flatnonzero(counts > 1))]
    updates.append(federation.create_update(federation.classes, count=counts))
    merged = federation.merge_updates(updates).tensors
    assert federation.compute_accuracy_gap(merged, np.flatnonzero(counts == 1)) < 0.04


def test_a_class_is_not_predicted_before_its_first_samples_and_is_learned_in_one_round():
    federation = GaussianFederation()
    known, new = np.delete(federation.classes, [5, 50]), np.array([5, 50])
    for _ in range(3):
        federation.run_round(known)
        assert federation.compute_accuracy_gap(federation.base, known) < 0.02
    federation.run_round()
    assert federation.compute_accuracy_gap(federation.base, new) < 0.05


def test_classes_that_only_a_late_input_describes_move_to_the_newest_features():
    federation = GaussianFederation()
    late = federation.create_update(np.arange(120), base_version=0)
    federation.backbone = federation.draw_backbone(1.0)
    updates = [late, *federation.create_updates(np.arange(12, 200))]
    merged = federation.merge_updates(updates, old_bases={0: OldBase(1, federation.base)}).tensors
    assert federation.compute_accuracy_gap(merged, np.arange(12)) < 0.08
    assert federation.compute_accuracy_gap(merged, np.arange(12, 200)) < 0.02


@pytest.mark.parametrize("shared_count", [0, 2, 4])
def test_late_input_with_few_shared_classes_keeps_what_the_base_knows_of_its_others(shared_count):
    federation = GaussianFederation()
    old_bases = {0: OldBase(1, federation.base)}
    late = federation.create_update(np.arange(12 + shared_count), base_version=0)
    federation.run_round(change=1.0)
    updates = [late, *federation.create_updates(np.arange(12, 200))]
    merged = federation.merge_updates(updates, old_bases=old_bases).tensors
    assert federation.compute_accuracy_gap(merged, np.arange(12)) < 0.08


def test_feature_map_of_a_late_input_is_not_applied_to_the_newest_features():
    """The late member's features were 100 times smaller at its base, and it trained them to their size."""
    federation = GaussianFederation()
    old_bases, backbone = {0: OldBase(1, federation.base)}, federation.backbone
    federation.backbone = federation.draw_backbone(1.0) / 100
    late = federation.create_update(federation.classes, backbone, base_version=0)
    federation.backbone = backbone
    federation.run_round()
    merged = federation.merge_updates([late, *federation.create_updates()], old_bases=old_bases).tensors
    assert federation.compute_accuracy_gap(merged) < 0.03


@pytest.mark.parametrize("scale", [0.5, 10.0])
def test_confidence_matches_accuracy_whatever_the_scale_of_the_base(scale):
    federation = GaussianFederation()
    federation.run_round()
    federation.base = {name: np.float32(scale) * array for name, array in federation.base.items()}
    for _ in range(3):
        federation.run_round(change=0.3)
        accuracy, confidence = federation.evaluate_classifier(federation.base)
        assert confidence == pytest.approx(accuracy, abs=0.04)


def test_both_classifiers_are_calibrated_after_a_base_that_lacks_the_weeks_new_classes():
    federation = GaussianFederation()
    federation.deviations *= 1.5
    federation.run_round(np.flatnonzero(federation.classes % 20))
    result = federation.merge_updates(federation.create_updates())
    for tensors in (result.tensors, result.refitted_classifier):
        accuracy, confidence = federation.evaluate_classifier(tensors)
        assert confidence == pytest.approx(accuracy, abs=0.05)


def test_the_logits_do_not_grow_while_the_base_makes_no_error():
    federation = GaussianFederation(24)
    federation.deviations /= 2
    for _ in range(8):
        federation.run_round()
        assert federation.base["weight"].std() < 2 * federation.create_best_classifier()["weight"].std()
    assert federation.evaluate_classifier(federation.base) == pytest.approx((1, 1), abs=0.02)


@pytest.mark.parametrize("old_count", [1, 2, 4])
def test_updates_without_a_feature_map_are_merged(old_count):
    federation = GaussianFederation()
    updates = federation.create_updates()
    updates[:old_count] = [
        change_arrays(
            update, lambda key, array: None if key.startswith(("feature_map", "training")) else array
        )
        for update in updates[:old_count]
    ]
    result = federation.merge_updates(updates)
    assert federation.compute_accuracy_gap(result.tensors) < 0.02
    assert (result.refitted_classifier is None) == (old_count > 1)


@pytest.mark.parametrize("scales_logits", [True, False])
def test_members_that_shrink_their_features_do_not_train_against_ever_longer_rows(scales_logits):
    federation = GaussianFederation(scales_logits=scales_logits)
    federation.backbone /= 2
    for _ in range(2):
        federation.run_round()
    result = federation.merge_updates(federation.create_updates(backbone=federation.backbone / 2))
    growth = result.tensors["weight"].std() / federation.base["weight"].std()
    assert growth == pytest.approx(2 if scales_logits else 1, rel=0.15)
    assert growth * result.mean_step.get(LOGIT_SCALE_KEY, 1) < 1.05


@pytest.mark.parametrize(
    ("feature_scale", "change", "expected_norm"), [(0.1, 0.1, 2.0), (0.1, 10.0, 0.6), (0.001, 0.1, 0.5)]
)
def test_members_train_against_longer_rows_only_if_their_features_move_slowly_and_are_not_tiny(
    feature_scale, change, expected_norm
):
    federation = GaussianFederation(scales_logits=False)
    federation.backbone *= feature_scale
    federation.base = {name: np.float32(0.1) * array for name, array in federation.base.items()}
    federation.run_round(change=change)
    rows = federation.base["weight"]
    assert np.sqrt(rows.var(axis=0).sum()) == pytest.approx(expected_norm, rel=0.2)
