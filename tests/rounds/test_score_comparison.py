"""The statistical test behind a version's status."""

import itertools

import numpy as np
import pytest

from benchmarks.version_status import simulate_history
from fedmerge.rounds.review.score_comparison import Comparison, compare_scores, is_refit_preferred


def get_status(scores, reference_score=0.65, sample_count=2000):
    return compare_scores([Comparison(score, reference_score, sample_count) for score in scores]).status


@pytest.mark.parametrize("population", [(5, 50, True), (5, 1000, True), (20, 200, True)])
def test_noise_of_small_skewed_samples_withdraws_nothing_and_a_fall_is_never_approved(population):
    generator = np.random.default_rng(0)
    constant = [status for _ in range(20) for status in simulate_history(generator, [0.65] * 11, population)]
    falls = [simulate_history(generator, [0.65, 0.29], population)[0] for _ in range(100)]
    assert "withdrawn" not in constant and "approved" not in falls
    assert falls.count("withdrawn") >= 90


def test_noise_of_five_small_held_out_sets_withdraws_under_one_percent_of_unchanged_models():
    generator = np.random.default_rng(0)
    histories = [simulate_history(generator, [0.65] * 21, (5, 50, False)) for _ in range(200)]
    assert sum("withdrawn" in history for history in histories) < 0.0075 * sum(map(len, histories))


def test_five_small_held_out_sets_with_stated_counts_withdraw_under_two_per_thousand_unchanged_models():
    generator = np.random.default_rng(0)
    histories = [simulate_history(generator, [0.65] * 21, (5, 50, True)) for _ in range(200)]
    assert sum("withdrawn" in history for history in histories) < 0.002 * sum(map(len, histories))


@pytest.mark.parametrize("scale", [1, 100, 1e9])
def test_scores_of_any_scale_and_sign(scale):
    assert get_status([0.29 * scale] * 5, 0.65 * scale) == "withdrawn"
    assert get_status([-0.65 * scale] * 5, -0.29 * scale) == "withdrawn"  # A negated loss.
    assert get_status([-0.29 * scale] * 5, -0.65 * scale) == "approved"
    assert get_status([0.0] * 5, 0.0) == "approved"


def test_one_sample_each_is_no_evidence():
    comparisons = [Comparison(score, 1.0, 1) for score in (0.0, 0.0, 0.0, 1.0, 1.0)]
    assert compare_scores(comparisons).status == "unreviewed"


@pytest.mark.parametrize("report_count", [4, 5, 6])
def test_status_and_own_report_leave_a_gain_and_a_loss_possible_for_every_other_member(report_count):
    scores = (0.0, 0.3, 0.5, 0.6, 0.63, 0.649, 0.651, 0.7, 1.0)
    possible_outcomes = {}
    for own in scores:
        for others in itertools.combinations_with_replacement(scores, report_count - 1):
            view = own, get_status([own, *others])
            possible_outcomes.setdefault(view, set()).update(score > 0.65 for score in others)
    assert all(outcomes == {False, True} for outcomes in possible_outcomes.values())


@pytest.mark.parametrize(
    ("new_scores", "expected"),
    [
        ([0.905, 0.905, 0.905, 0.905, 0.8], True),
        ([0.905, 0.905, 0.905, 0.905, 0.895], False),
        ([0.93, 0.93, 0.93, 0.0, 0.0], False),
        ([0.895, 0.895, 0.895, 1.0, 1.0], True),
    ],
)
def test_one_members_loss_selects_the_refitted_base_only_if_the_majority_hardly_loses(new_scores, expected):
    assert is_refit_preferred([Comparison(0.9, score) for score in new_scores]) == expected
