"""What a federation's members do in each round, as a pure function of the settings."""

import random
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fedmerge import Update, create_mlp_spec
from fedmerge.formats.omission import find_omissible_names, omit_tensors
from fedmerge.formats.tensor_file import compute_model_digest
from fedmerge.formats.update_schema import (
    DRIFT_CORRECTED_KEY,
    STEP_COUNT_KEY,
    WEIGHT_PREFIX,
    list_quantizable_names,
)
from tests.support.catalogs import create_class_names, create_named_update
from tests.support.federations import create_random_update

# Longer than any federation runs, but shorter than the clock skew, which must not end a round early.
LONG_DEADLINE_SECONDS = 1800
REALIGNMENT_COUNT = 1
_CLASS_COUNT = 10
# In this order, so that successive members and rounds cover all of them.
BEHAVIOURS = (
    "ordinary",
    "lost_acknowledgement",
    "stall",
    "concurrent_duplicates",
    "deadline_race",
    "two_updates",
    "slow_link",
    "absent",
    "whole_file",
    "cleanup_race",
    "revoked_token",
)


@dataclass(frozen=True)
class FederationSettings:
    """``round_count`` is also the weekly limit. With a long deadline, no member is absent."""

    name: str
    seed: int
    importance: str = "diagonal"
    round_count: int = 3
    deadline_seconds: float = 1.5
    member_count: int = 7
    quorum: int = 4
    width: int = 24

    @cached_property
    def spec(self):
        """Half of the federations of each importance kind have a catalog."""
        class_names = create_class_names(_CLASS_COUNT) if self.seed % 4 >= 2 else None
        return create_mlp_spec((*[self.width] * 4, _CLASS_COUNT), class_names=class_names)

    @property
    def members(self):
        return [f"member-{index:02}" for index in range(self.member_count)]

    @property
    def has_short_deadline(self):
        return self.deadline_seconds < LONG_DEADLINE_SECONDS

    @property
    def is_fine_tuned(self):
        """Whether updates stay near their base, so that speculation succeeds and versions share tensors."""
        return self.seed % 7 >= (1 if list_quantizable_names(self.spec) else 4)

    def choose_behaviour(self, member, round_number):
        index = self.seed + round_number * self.member_count + self.members.index(member)
        behaviour = BEHAVIOURS[index % len(BEHAVIOURS)]
        needs_deadline = behaviour in ("absent", "deadline_race")
        return "ordinary" if needs_deadline and not self.has_short_deadline else behaviour

    def list_late_members(self, round_number):
        """In every third round, so many members wait for the state ``delayed`` that it must occur.

        They also wait for a first receipt, so a round that ignores its quorum always seals without them.
        """
        if not self.has_short_deadline or (self.seed + round_number) % 3:
            return []
        return self.members[self.quorum - 1 :]

    def create_update(self, seed, base_version, load_model):
        """Sample counts spread 10x, and have nine digits so that a search of the answers finds a leak.

        ``load_model`` returns the tensors of a version number.
        """
        generator = random.Random(seed)
        sample_count = generator.randrange(10**8, 10**9)
        if self.spec.class_names is None:
            update = create_random_update(self.spec, seed, self.importance)
        else:
            class_names = generator.sample(self.spec.class_names, _CLASS_COUNT - 1)
            update = create_named_update(self.spec, class_names, seed, self.importance)
        # With this key, every version that has a base also has a mean step.
        arrays = update.arrays | {DRIFT_CORRECTED_KEY: np.array(True)}
        # Random weights without a step count can be rejected as untrained.
        arrays[STEP_COUNT_KEY] = np.array(100, np.float32)
        if not (self.is_fine_tuned and base_version):
            return Update(arrays, sample_count, base_version)
        base = load_model(base_version)
        # The first layer is always frozen, and the next two alternate, so a version has several sources.
        trained_names = self.spec.layers[1 + base_version % 2].tensor_names
        tensors = {
            name: base[name] + array / 100 if name in trained_names else base[name]
            for name, array in update.tensors.items()
            if name not in self.spec.class_tensor_names
        }
        arrays |= {WEIGHT_PREFIX + name: array for name, array in tensors.items()}
        arrays = omit_tensors(self.spec, arrays, find_omissible_names(self.spec, tensors, base))
        update = Update(arrays, sample_count, base_version, compute_model_digest(base))
        # From a width of 128, three updates of four hold 8-bit changes.
        return update.encode_changes(self.spec, base, update.base_digest) if seed % 4 else update
