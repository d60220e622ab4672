"""Really trained members with few samples per class, of which one misses the second round."""

from dataclasses import replace

import torch

from tests.properties.federation import Federation
from tests.properties.plan import MemberPlan, draw_plan
from tests.properties.task import draw_samples

MEMBER_COUNT = 4
EXCLUSIVE_CLASS_COUNT = 6


def measure_accuracy_loss(seed):
    """Return how much accuracy the exclusive classes of member 0 lose in the round that it misses."""
    torch.set_num_threads(1)
    class_count, indices = MEMBER_COUNT * EXCLUSIVE_CLASS_COUNT, range(MEMBER_COUNT)
    members = tuple(
        MemberPlan(tuple(range(index, class_count, MEMBER_COUNT)), 90, 40, "Adam", 0.01, 0, None, True)
        for index in indices
    )
    plan = replace(
        draw_plan(seed),
        architecture="mlp",
        width=32,
        normalization="batch",
        activation="ReLU",
        initialization="default",
        importance="kronecker",
        class_count=class_count,
        input_scale=1,
        input_offset=0,
        domain_shift=0,
        members=members,
        base_ages=(dict.fromkeys(indices, 0), dict.fromkeys(indices[1:], 0)),
    )
    federation = Federation(plan)
    federation.test_inputs, federation.test_labels = draw_samples(
        plan, federation.class_means, members[0].classes, 2000
    )
    for _ in plan.base_ages:
        federation.publish_round(federation.merge_updates(federation.train_members()))
    return federation.compute_accuracy(federation.models[1]) - federation.compute_accuracy(
        federation.models[2]
    )


def test_exclusive_classes_of_an_absent_member_with_few_samples_lose_at_most_five_points():
    assert measure_accuracy_loss(0) <= 0.05
