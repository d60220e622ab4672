"""The events of a month, as a pure function of a seed."""

import random
from dataclasses import dataclass

from tests.history.faults import FAULTS

MONTH_ROUND_COUNT = 16
INITIAL_CLASS_COUNT = 16
COMMON_CLASS_COUNT = 4  # Every member stocks the first classes.

# The points of a round at which the operator acts and faults begin. ``closing`` races the seal and the merge.
PHASES = ("opening", "training", "uploading", "closing")
TUNING_METHODS = ("full", "frozen_stem", "adapters")
# Only the first task has a catalog, and those after the second have a loss function.
TASK_KINDS = ("classifier", "unnamed_classifier", "multi_label", "arcface", "embedding", "detector")
HEAD_KINDS = ("linear", "cosine", "arcface")  # Of the tasks without a loss function.
QUANTIZED_WIDTH = 128  # The smallest square matrix that is sent as an 8-bit change.
ZONES = ("north", "south", "west")
LOADER_KINDS = ("list", "data_loader", "stream", "endless_stream", "grouped_stream")
STACKS = ("plain", "ddp", "fsdp", "data_parallel", "compiled", "accelerate")
OPTIMIZERS = ("adamw", "schedule_free", "wrapping")
LOOP_VARIANTS = ("plain", "mixup", "masked_logits", "normalization")
NORMALIZATIONS = ("none", "layer", "batch")
ACCIDENTS = ("learning_rate", "shuffled_labels", "scaled_weights", "random_weights", "nan_weights")
CRASH_POINTS = ("training", "before_upload", "before_commit", "after_commit")
NODE_FAULTS = tuple(name for name in FAULTS if name not in ("none", "pause_and_reopen", "lost_metadata"))
_ACTION_PROBABILITIES = {
    "add_member": 0.15,
    "remove_member": 0.1,
    "erase_member": 0.1,
    "add_classes": 0.25,
    "retire_class": 0.2,
    "reactivate_class": 0.1,
    "reject_input": 0.1,
    "cancel_round": 0.05,
    "roll_back": 0.08,
    "withdraw_version": 0.08,
    "prune_inputs": 0.12,
    "replay_version": 0.15,
    "rotate_token": 0.1,
    "change_reference_inputs": 0.1,
}
_CATALOG_ACTIONS = ("add_classes", "retire_class", "reactivate_class")


def _draw_variant(generator, options, first_probability):
    return options[0] if generator.random() < first_probability else generator.choice(options[1:])


@dataclass(frozen=True)
class MemberProfile:
    """``index`` is unique, also among members that have the same name in succession."""

    index: int
    sample_count: int
    loader_kind: str
    has_label_order: bool
    has_validation_loader: bool
    keeps_process: bool
    stack: str
    optimizer: str
    loop_variant: str
    step_count: int

    @property
    def rank_count(self):
        return 2 if self.stack in ("ddp", "fsdp") else 1


@dataclass(frozen=True)
class Behaviour:
    """A member's part in one round. It uploads ``delay_round_count`` rounds after it started to train."""

    is_absent: bool = False
    delay_round_count: int = 0
    accident: str | None = None
    crash_point: str | None = None
    freezes_backbone: bool = False
    loses_state: bool = False
    omits_class: bool = False


@dataclass(frozen=True)
class RoundPlan:
    """``actions`` and ``faults`` map a phase to the names of the operator's actions, and to a node fault.

    After a round with ``loses_metadata``, all etcd data is deleted, and restored from the commit logs.
    After one with ``loses_all_disks``, the cluster is restored from its archive.
    """

    actions: dict[str, list[str]]
    faults: dict[str, str]
    common_accident: str | None
    loses_metadata: bool
    loses_all_disks: bool


@dataclass(frozen=True)
class Plan:
    """``round_count`` merges are published. A shorter plan is the start of a longer one.

    ``action_rate`` multiplies the probability of each of the operator's actions. ``keep_inputs`` and
    ``keep_versions`` are the retention policy.
    """

    seed: int
    round_count: int
    has_node_faults: bool
    action_rate: float
    name: str
    member_count: int
    quorum: int
    importance: str
    tuning_method: str
    normalization: str
    has_unused_head: bool
    task_kind: str
    has_score_function: bool
    head_kind: str
    hidden_width: int
    has_reference_file: bool
    has_zones: bool
    has_archive: bool
    keep_inputs: int | str
    keep_versions: int | str

    @property
    def has_loss_function(self):
        return self.task_kind not in TASK_KINDS[:2]

    @property
    def has_catalog(self):
        return self.task_kind == "classifier"

    def create_generator(self, *subject):
        """Each subject has its own generator, so that the timing of one event does not change another."""
        return random.Random(repr((self.seed, *subject)))

    def draw_profile(self, member_index):
        generator = self.create_generator("profile", member_index)
        return MemberProfile(
            index=member_index,
            sample_count=64 * round(4 * 10 ** generator.random()) + member_index,
            loader_kind=generator.choice(LOADER_KINDS),
            has_label_order=generator.random() < 0.3,
            has_validation_loader=generator.random() < 0.9,
            keeps_process=generator.random() < 0.5,
            stack=_draw_variant(generator, STACKS, 0.4),
            optimizer=_draw_variant(generator, OPTIMIZERS, 0.7),
            loop_variant=_draw_variant(generator, LOOP_VARIANTS, 0.6),
            step_count=_draw_variant(generator, (30, 90, 300), 0.85),
        )

    def is_class_stocked(self, member_index, class_index):
        """Apart from the common classes, every fourth class belongs to one member."""
        if class_index < COMMON_CLASS_COUNT:
            return True
        if class_index % 4 == 0:
            return member_index == class_index // 4 % self.member_count
        return self.create_generator("stock", member_index, class_index).random() < 0.7

    def draw_round(self, round_index):
        generator = self.create_generator("round", round_index)
        faults = {generator.choice(PHASES): generator.choice(NODE_FAULTS)}
        if self.has_zones and (zone_generator := self.create_generator("zone", round_index)).random() < 0.3:
            faults = {zone_generator.choice(PHASES): "destroyed_zone"}
        has_fault, has_accident = generator.random() < 0.25, generator.random() < 0.08
        actions = {phase: [] for phase in PHASES}
        for action, probability in _ACTION_PROBABILITIES.items():
            generator = self.create_generator(action, round_index)
            is_possible = self.has_catalog or action not in _CATALOG_ACTIONS
            is_possible &= action != "change_reference_inputs" or not self.has_loss_function
            if generator.random() < probability * self.action_rate and is_possible:
                actions[generator.choice(PHASES)].append(action)
        accident = self.create_generator("accident", round_index).choice(
            ("shuffled_labels", "scaled_weights")
        )
        common_accident = accident if has_accident and round_index > 1 else None
        restore_value = self.create_generator("restore", round_index).random()
        return RoundPlan(
            actions,
            faults if has_fault and self.has_node_faults else {},
            common_accident,
            loses_metadata=self.has_node_faults and restore_value < 0.03,
            loses_all_disks=self.has_archive and restore_value > 0.94,
        )

    def draw_behaviour(self, member_index, round_index):
        generator = self.create_generator("behaviour", member_index, round_index)

        def draw_option(probability, options):
            return generator.choice(options) if generator.random() < probability else None

        return Behaviour(
            is_absent=generator.random() < 0.15,
            delay_round_count=draw_option(0.1, (1, 1, 2, 5)) or 0,
            accident=draw_option(0.07, ACCIDENTS) or self.draw_round(round_index).common_accident,
            crash_point=draw_option(0.25, CRASH_POINTS),
            freezes_backbone=generator.random() < 0.05,
            loses_state=generator.random() < 0.03,
            omits_class=generator.random() < 0.1,
        )


def draw_plan(seed, round_count=MONTH_ROUND_COUNT, has_node_faults=True, action_rate=1.0):
    """Without ``has_node_faults``, the plan also leaves the cluster's zones and archive unchanged."""
    generator = random.Random(seed)
    return Plan(
        seed,
        round_count,
        has_node_faults,
        action_rate,
        name=f"scenario-{seed}",
        member_count=generator.randint(5, 8),
        quorum=generator.randint(3, 4),
        importance=generator.choice(("kronecker", "kronecker", "kronecker", "diagonal")),
        tuning_method=generator.choice(TUNING_METHODS),
        normalization=generator.choice(NORMALIZATIONS),
        has_unused_head=generator.random() < 0.3,
        task_kind=_draw_variant(generator, TASK_KINDS, 0.6),
        has_score_function=generator.random() < 0.5,
        head_kind=generator.choice(HEAD_KINDS),
        hidden_width=_draw_variant(generator, (QUANTIZED_WIDTH, 32), 0.7),
        has_reference_file=generator.random() < 0.5,
        has_zones=generator.random() < 0.6 and has_node_faults,
        has_archive=generator.random() < 0.5 and has_node_faults,
        keep_inputs=_draw_variant(generator, ("all", 1, 2, 4), 0.3),
        keep_versions=_draw_variant(generator, ("all", 2, 5, 8), 0.3),
    )
