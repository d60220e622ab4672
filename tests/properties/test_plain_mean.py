"""Seeds of the random federations on which a version was over 10 points below the plain mean."""

import numpy as np
import pytest
import torch

from tests.properties.checks import MAX_ACCURACY_DEFICIT
from tests.properties.federation import Federation
from tests.properties.plan import draw_plan


def run_rounds(seed, round_count, exempts_rare_changes=False):
    """Return the federation, and the largest accuracy deficit of a version against its plain mean."""
    torch.set_num_threads(1)
    federation, deficits = Federation(draw_plan(seed)), []
    for _ in range(round_count):
        updates = federation.train_members()
        mean_accuracy = federation.compute_mean_accuracy(updates, exempts_rare_changes)
        federation.publish_round(federation.merge_updates(updates))
        deficits.append(mean_accuracy - federation.compute_accuracy(federation.models[federation.version]))
    return federation, max(deficits)


@pytest.mark.parametrize(
    ("seed", "round_count"),
    [(90610, 2), (90875, 2), (90973, 4), (94666, 2), (94726, 1), (122171, 2), (130444, 2), (132732, 2)],
)
def test_unstocked_classes_of_a_pretrained_base_do_not_displace_the_stocked_ones(seed, round_count):
    assert run_rounds(seed, round_count)[1] <= MAX_ACCURACY_DEFICIT


def test_unstocked_classes_are_rarely_predicted_after_independent_starts():
    federation, _ = run_rounds(90258, 2)
    predicted = federation.predict_labels(federation.models[2])
    assert torch.isin(predicted, federation.test_labels).float().mean() >= 0.9


@pytest.mark.parametrize("seed", [90344, 90722, 93423])
def test_unclipped_sgd_does_not_diverge_from_a_version_with_small_features(seed):
    federation, deficit = run_rounds(seed, 2)
    assert deficit <= MAX_ACCURACY_DEFICIT
    assert not any(report.rejection_code for report in federation.rounds[2].reports.values())


def test_a_minority_without_the_logit_scale_is_not_rejected_after_a_withheld_backbone():
    federation, _ = run_rounds(90677, 3)
    assert not any(report.rejection_code for report in federation.rounds[3].reports.values())


@pytest.mark.parametrize(("seed", "round_count"), [(80023, 1), (80071, 2)])
def test_the_reference_inputs_measure_the_classes_of_members_with_a_single_one(seed, round_count):
    assert run_rounds(seed, round_count)[1] <= MAX_ACCURACY_DEFICIT


def test_a_withheld_backbone_matches_the_plain_mean_that_promise_7_allows():
    federation, deficit = run_rounds(60177, 2, exempts_rare_changes=True)
    assert deficit <= MAX_ACCURACY_DEFICIT
    assert np.array_equal(*(federation.models[version]["backbone.0.weight"] for version in (0, 2)))


def test_a_round_merges_if_most_neighboring_classes_have_equal_trained_rows():
    assert run_rounds(122958, 1)[1] <= MAX_ACCURACY_DEFICIT


def test_members_that_hardly_moved_do_not_decide_against_the_reference_inputs():
    assert run_rounds(122510, 3)[1] <= MAX_ACCURACY_DEFICIT


def test_features_with_two_dominant_directions_match_the_plain_mean():
    federation, deficit = run_rounds(94242, 2)
    assert deficit <= MAX_ACCURACY_DEFICIT / 2
    base_accuracy, accuracy = (federation.compute_accuracy(federation.models[number]) for number in (1, 2))
    assert accuracy >= base_accuracy - MAX_ACCURACY_DEFICIT


@pytest.mark.parametrize(("seed", "round_count"), [(135231, 3), (135254, 4)])
def test_a_member_that_learns_most_by_its_rate_or_its_steps_is_not_suppressed(seed, round_count):
    assert run_rounds(seed, round_count)[1] <= MAX_ACCURACY_DEFICIT


def test_guard_does_not_prefer_the_unstocked_classes_of_an_inaccurate_base_to_the_stocked_ones():
    """The base and the plain mean have an accuracy of 0.31."""
    federation, _ = run_rounds(90610, 1)
    assert federation.compute_accuracy(federation.models[1]) > 0.6
