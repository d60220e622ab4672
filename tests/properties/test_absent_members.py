"""Really trained members with few samples per class, of which one is absent from the second round on."""

from statistics import fmean

import pytest
import torch

from tests.properties.absences import measure_accuracy_loss


@pytest.fixture(autouse=True)
def use_single_thread():
    torch.set_num_threads(1)


def test_exclusive_classes_of_an_absent_member_with_few_samples_lose_at_most_five_points():
    assert measure_accuracy_loss(0, samples_per_class=15, present_round_count=1, absent_round_count=1) <= 0.05


def test_exclusive_classes_lose_at_most_ten_points_on_average_in_three_absences():
    losses = [
        measure_accuracy_loss(seed, samples_per_class=15, present_round_count=1, absent_round_count=3)
        for seed in range(6)
    ]
    assert fmean(losses) <= 0.1


@pytest.mark.parametrize(
    "samples_per_class",
    [
        pytest.param(
            15,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="With 15 samples per class, they lose about 7 points.",
            ),
        ),
        # The margin of 1.6 points is too small for a strict mark on every CPU type.
        pytest.param(
            150, marks=pytest.mark.xfail(raises=AssertionError, reason="They lose about 6.6 points.")
        ),
    ],
)
def test_exclusive_classes_lose_at_most_five_points_on_average_in_three_absences(samples_per_class):
    losses = [measure_accuracy_loss(seed, samples_per_class, 1, 3) for seed in range(100, 104)]
    assert fmean(losses) <= 0.05
