"""Rounds of ``tests.properties`` that violate a property.

Training amplifies the rounding differences between CPU types, so most tests have several seeds. Each ends at
its first violation.
"""

import pytest
import torch

from fedmerge.client.blinding import blind_update, compute_max_explained_share
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.properties.checks import MAX_ACCURACY_DEFICIT, MAX_CHANGED_PREDICTION_FRACTION, measure_permutation
from tests.properties.federation import Federation
from tests.properties.plan import ROUND_COUNT, draw_plan
from tests.properties.test_plain_mean import run_rounds


@pytest.fixture(autouse=True)
def use_single_thread():
    torch.set_num_threads(1)


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="With degenerate features, the class means are wrong."
)
def test_version_with_nearly_constant_features_keeps_the_accuracy_of_its_base():
    for seed in (91283, 94001):
        federation, base_accuracy = Federation(draw_plan(seed)), 0
        for number in range(1, ROUND_COUNT + 1):
            federation.publish_round(federation.merge_updates(federation.train_members()))
            accuracy = federation.compute_accuracy(federation.models[number])
            message = f"{seed=}: version {number} has {accuracy=:.2f}, {base_accuracy=:.2f}."
            check_promise(accuracy >= base_accuracy - MAX_ACCURACY_DEFICIT, message)
            base_accuracy = accuracy


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="Promise 7 withholds a layer of one or two members."
)
def test_version_matches_the_plain_mean_if_two_members_train_a_hidden_layer():
    _, deficit = run_rounds(60177, ROUND_COUNT)
    check_promise(deficit <= MAX_ACCURACY_DEFICIT, f"A version is {deficit:.2f} below the plain mean.")


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="A late input's class statistics are mapped inexactly."
)
def test_version_matches_the_plain_mean_if_the_only_member_with_several_classes_is_late():
    _, deficit = run_rounds(135107, 3)
    check_promise(deficit <= MAX_ACCURACY_DEFICIT, f"A version is {deficit:.2f} below the plain mean.")


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="The guard and the matching depend on the stored order."
)
def test_unit_order_of_one_member_does_not_change_the_predictions():
    for seed, index in ((140008, 1),):
        federation = Federation(draw_plan(seed))
        fraction = measure_permutation(federation, federation.train_members(), index)
        check_promise(
            fraction <= MAX_CHANGED_PREDICTION_FRACTION, f"{seed=}: {fraction:.0%} of them changed."
        )


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="Three or four members need much blinding noise."
)
def test_exact_repetitions_after_rollbacks_cost_at_most_ten_points():
    federation = Federation(draw_plan(60044))
    spec, base, updates = federation.spec, federation.models[0], federation.train_members()
    expected = federation.compute_accuracy(federation.merge_updates(updates).result.tensors)
    for repetition_count in range(1, 7):
        variance = 1 / compute_max_explained_share(len(updates), repetition_count) - 1
        variances = {tensor.name: variance for tensor in spec.tensors if tensor.has_importance}
        blinded = {i: blind_update(spec, u, base, variances, repetition_count) for i, u in updates.items()}
        cost = expected - federation.compute_accuracy(federation.merge_updates(blinded).result.tensors)
        check_promise(cost <= MAX_ACCURACY_DEFICIT, f"{repetition_count=}: the noise has {cost=:.2f}.")
