"""Rounds with few samples, few classes or only late inputs. Small networks stand in for pretrained ones.

Training amplifies the rounding differences between CPU types, so a test ends at its first violating seed.
"""

from dataclasses import replace

import numpy as np
import pytest
import torch

from tests.known_issues.support import PromiseViolationError, check_promise
from tests.properties.federation import Federation
from tests.properties.plan import MemberPlan, draw_plan

SEEDS = range(4)


@pytest.fixture(autouse=True)
def use_single_thread():
    torch.set_num_threads(1)


def create_federation(seed, members, initialization, ages=(0,), normalization="batch", class_count=12):
    """In round n, the base of every member has the age ``ages[n]``."""
    plan = replace(
        draw_plan(seed),
        architecture="convolution",
        width=32,
        normalization=normalization,
        activation="ReLU",
        initialization=initialization,
        importance="kronecker",
        class_count=class_count,
        input_scale=1,
        input_offset=0,
        domain_shift=0,
        members=tuple(members),
        base_ages=tuple(dict.fromkeys(range(len(members)), age) for age in ages),
    )
    return Federation(plan)


def measure_round_loss(federation):
    """Run a round, and return its base's accuracy minus its version's."""
    federation.publish_round(federation.merge_updates(federation.train_members()))
    base, version = (federation.models[federation.version - age] for age in (1, 0))
    return federation.compute_accuracy(base) - federation.compute_accuracy(version)


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="The members overfit the backbone.")
def test_unfreezing_a_trained_network_on_few_classes_per_member_keeps_its_accuracy():
    members = [
        MemberPlan(
            tuple((2 * index + offset) % 8 for offset in range(3)), 200, 100, "AdamW", 0.05, 0, None, True
        )
        for index in range(4)
    ]
    for seed in SEEDS:
        loss = measure_round_loss(create_federation(seed, members, "pretrained"))
        check_promise(loss <= 0.02, f"{seed=}: version 1 has {loss=:.3f}.")


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="Late changes repeat those of the base.")
def test_round_of_only_late_inputs_keeps_the_accuracy_of_a_batch_norm_network():
    members = [
        MemberPlan(
            tuple((3 * index + offset) % 12 for offset in range(4)), 600, 150, "AdamW", 0.02, 0, None, True
        )
        for index in range(4)
    ]
    for seed in SEEDS:
        federation = create_federation(seed, members, "small", ages=(0, 1))
        measure_round_loss(federation)
        loss = measure_round_loss(federation)
        check_promise(loss <= 0.01, f"{seed=}: version 2 has {loss=:.3f}.")


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="Classes that nobody stocks count as absent for ever."
)
def test_members_that_stock_a_third_of_a_trained_initial_model_get_a_quarter_of_their_change():
    members = [MemberPlan((0, 1, 2, 3, 20, 21), 600, 30, "AdamW", 0.004, 0, None, True)] * 4
    federation = create_federation(0, members, "pretrained", (0, 0), normalization="layer", class_count=24)
    measure_round_loss(federation)
    updates, name = federation.train_members(), federation.spec.tensors[0].name
    mean, version = federation.compute_plain_mean(updates), federation.merge_updates(updates).result.tensors
    change, mean_change = (
        np.linalg.norm(item[name] - federation.models[1][name]) for item in (version, mean)
    )
    check_promise(
        change >= mean_change / 4, f"The version has {change / mean_change:.2f} of the mean change."
    )
