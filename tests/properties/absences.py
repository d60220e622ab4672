"""Four really trained members with six exclusive classes each, of which member 0 misses rounds."""

from dataclasses import replace

from tests.properties.federation import Federation
from tests.properties.plan import MemberPlan, draw_plan
from tests.properties.task import draw_samples

MEMBER_COUNT = 4
EXCLUSIVE_CLASS_COUNT = 6


def measure_accuracy_loss(seed, samples_per_class, present_round_count, absent_round_count):
    """Return how much accuracy the classes of member 0 lose in the rounds that it misses."""
    class_count, indices = MEMBER_COUNT * EXCLUSIVE_CLASS_COUNT, range(MEMBER_COUNT)
    sample_count = samples_per_class * EXCLUSIVE_CLASS_COUNT
    members = tuple(
        MemberPlan(
            tuple(range(index, class_count, MEMBER_COUNT)), sample_count, 40, "Adam", 0.01, 0, None, True
        )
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
        base_ages=(dict.fromkeys(indices, 0),) * present_round_count
        + (dict.fromkeys(indices[1:], 0),) * absent_round_count,
    )
    federation = Federation(plan)
    federation.test_inputs, federation.test_labels = draw_samples(
        plan, federation.class_means, members[0].classes, 2000
    )
    for _ in plan.base_ages:
        federation.publish_round(federation.merge_updates(federation.train_members()))
    before, after = (federation.models[version] for version in (present_round_count, federation.version))
    return federation.compute_accuracy(before) - federation.compute_accuracy(after)
