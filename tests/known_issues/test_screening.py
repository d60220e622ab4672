"""The outlier stage decides by evidence that honest training and accidents can share."""

import pytest

from tests.known_issues.support import PromiseViolationError, check_promise
from tests.merge.test_outliers import OTHER_MODEL, STEP, get_weight_factor, train_member, train_peers


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="The limit is 0.8 base norms.")
def test_majority_that_diverged_moderately_is_rejected():
    update, *peers = (train_member(seed, 3 * STEP, gain=-0.3) for seed in range(3))
    factor = get_weight_factor(update, [*peers, *train_peers(1, gain=0.1)])
    check_promise(factor == 0, f"An input that lost 30 points has the weight factor {factor}.")


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="A rejection needs an accuracy_gain.")
def test_random_weights_with_a_step_count_are_rejected():
    update = train_member(0, 0, start=OTHER_MODEL, step_count=100)
    factor = get_weight_factor(update, train_peers(4, step_count=100))
    check_promise(factor == 0, f"Random weights have the weight factor {factor}.")


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="Without an accuracy_gain, it resembles a wrong rate."
)
def test_only_member_that_learns_with_a_loss_function_keeps_its_weight():
    options = {"step_count": 100, "rate": 0.1}
    factor = get_weight_factor(train_member(0, **options), train_peers(4, step=STEP / 5, **options))
    check_promise(factor > 1 / 4, f"The member has the weight factor {factor}.")
