"""Draws a federation of honest members from a seed. Every field is drawn independently of the others."""

import random
from dataclasses import dataclass

ROUND_COUNT = 4
BATCH_SIZE = 32
MAX_STEP_COUNT = 400
LEARNING_RATES = {"SGD": (0.01, 0.03), "Adam": (1e-3, 4e-3), "AdamW": (1e-3, 4e-3), "RMSprop": (1e-3,)}


@dataclass(frozen=True)
class MemberPlan:
    """Without ``uses_trainer``, the member trains with plain cross-entropy and calls ``create_update``."""

    classes: tuple[int, ...]
    sample_count: int
    step_count: int
    optimizer: str
    learning_rate: float
    weight_decay: float
    frozen_prefix: str | None
    uses_trainer: bool


@dataclass(frozen=True)
class FederationPlan:
    """``base_ages`` has, for each round, the age of each present member's base by member index."""

    seed: int
    architecture: str
    width: int
    normalization: str
    activation: str
    initialization: str
    importance: str
    class_count: int
    input_scale: float
    input_offset: float
    domain_shift: float
    members: tuple[MemberPlan, ...]
    base_ages: tuple[dict[int, int], ...]


def draw_plan(seed):
    generator = random.Random(seed)
    architecture = generator.choice(["linear", "mlp", "mlp", "residual", "convolution", "adapters"])
    class_count = generator.choice([6, 12, 24])
    input_scale, input_offset = generator.choice([(1, 0), (1, 0), (1, 0), (0.05, 0), (50, 0), (40, 128)])
    members = _draw_members(generator, class_count, has_backbone=architecture != "linear")
    return FederationPlan(
        seed=seed,
        architecture=architecture,
        width=generator.choice([16, 32, 48]),
        normalization=generator.choice(["none", "batch", "layer"]),
        activation=generator.choice(["ReLU", "ReLU", "GELU", "Tanh"]),
        initialization=generator.choice(
            ["default", "default", "small", "large", "zero_classifier", "pretrained", "independent"]
        ),
        importance=generator.choice(["kronecker", "kronecker", "kronecker", "diagonal"]),
        class_count=class_count,
        input_scale=input_scale,
        input_offset=input_offset,
        domain_shift=generator.choice([0, 0, 0.3]),
        members=members,
        base_ages=tuple(_draw_base_ages(generator, len(members), index) for index in range(ROUND_COUNT)),
    )


def _draw_members(generator, class_count, has_backbone):
    member_count = generator.choice([3, 3, 4, 5, 6, 8])

    def draw_per_member(options):
        """The members usually agree on one of ``options``."""
        values = generator.choices(options, k=member_count)
        return values if generator.random() < 0.3 else values[:1] * member_count

    optimizers = draw_per_member([(name, rate) for name, rates in LEARNING_RATES.items() for rate in rates])
    weight_decays = draw_per_member([0, 0, 1e-4, 1e-2])
    frozen_prefixes = draw_per_member([None] * 5 + ["backbone.0.", "backbone.", "classifier.bias"])
    uses_trainer = draw_per_member([True, True, False])
    class_counts = generator.choice([[1, class_count // 2], [2, 3], range(1, class_count + 1), [class_count]])
    size_spread, has_equal_epochs = generator.choice([1, 10, 100]), generator.random() < 0.6
    members = []
    for index in range(member_count):
        sample_count = round(400 * size_spread ** (generator.random() - 0.5))
        step_count = 3 * sample_count // BATCH_SIZE if has_equal_epochs else 40
        member = MemberPlan(
            tuple(generator.sample(range(class_count), generator.choice(class_counts))),
            sample_count,
            min(step_count * (10 if generator.random() < 0.1 else 1), MAX_STEP_COUNT),
            *optimizers[index],
            weight_decays[index],
            frozen_prefixes[index] if has_backbone else None,
            uses_trainer[index],
        )
        members.append(member)
    return tuple(members)


def _draw_base_ages(generator, member_count, round_index):
    present_count = member_count if generator.random() < 0.5 else generator.randint(3, member_count)
    indices = sorted(generator.sample(range(member_count), present_count))
    return {index: int(round_index > 0 and generator.random() < 0.1) for index in indices}
