"""What one member's accident costs the merge, and what the outlier stage costs an unusual honest member.

    python -m benchmarks.accidents --tasks catalog-small shelf-resnet --seeds 100 101

A federation runs honestly; its members never see the last tenth of the classes. In each of ``--rounds``, one
update is replaced or added, among all members and among three. An accident is scored against the merge
without that member, and an honest update against the merge without the outlier stage. A round of only faulty
updates is scored against its base.
"""

import argparse
import sys
from collections import defaultdict
from contextlib import nullcontext
from dataclasses import dataclass, replace
from functools import cache, partial
from statistics import mean
from unittest.mock import patch

import numpy as np
import torch

from benchmarks.quality import training
from benchmarks.quality.datasets import Samples
from benchmarks.quality.merging import MergeStrategy, ProductMember, convert_to_arrays
from benchmarks.quality.settings import REPORTING_SEEDS, create_tuned_run
from benchmarks.quality.simulation import Federation
from benchmarks.quality.tasks import TASKS
from fedmerge import InvalidInputError, Update, merge_updates
from fedmerge.formats.update_schema import LEARNING_RATE_KEY, STEP_COUNT_KEY
from fedmerge.merge.outliers.tasks import ALL_REJECTED_CODE, SINGLE_CLASSES_KEY, TRAINED_BACKBONE_KEY

MAX_MEMBER_COUNT = 12


@dataclass(frozen=True)
class Scenario:
    """How the members ``indices`` deviate; index 0 is the largest member.

    With ``classes``, a new member joins instead, with the samples of ``"one"`` class or the ``"new"`` ones.
    After training, the tensors whose names end in ``scaled_suffix`` are multiplied by ``scale``.
    """

    indices: tuple[int, ...] = (0,)
    rate_factor: float = 1
    step_factor: int = 1
    has_reversed_labels: bool = False
    start: str = "base"
    scaled_suffix: str = "weight"
    scale: float = 1
    count_factor: int = 1
    classes: str | None = None
    is_honest: bool = False
    has_peers: bool = True


SCENARIOS = {
    "Learning rate x 3": Scenario(rate_factor=3),
    "Learning rate x 5": Scenario(rate_factor=5),
    "Learning rate x 5, small member": Scenario((-3,), rate_factor=5),
    "Labels in another order": Scenario(has_reversed_labels=True),
    "Trained from version 0": Scenario(start="initial"),
    "Running means x 900": Scenario(scaled_suffix="running_mean", scale=900),
    "Random weights": Scenario(start="random", step_factor=0),
    "Three members' weights x 5": Scenario((0, 1, 2), scale=5, step_factor=0),
    "Sample count x 1,000, small member": Scenario((-3,), count_factor=1000),
    "Every input at rate x 10": Scenario((1, 4, 7), rate_factor=10, has_peers=False),
    "Honest: largest": Scenario(is_honest=True),
    "Honest: smallest": Scenario((-1,), is_honest=True),
    "Honest: 10 times the steps": Scenario((3,), step_factor=10, is_honest=True),
    "Honest: one class": Scenario((), classes="one", is_honest=True),
    "Honest: only new classes": Scenario((), classes="new", is_honest=True),
}


@dataclass(frozen=True)
class SelectedInputs:
    """Selects rows without reading them, because some tasks generate their inputs."""

    inputs: object
    indices: torch.Tensor

    def __getitem__(self, indices):
        return self.inputs[self.indices[indices]]


def select_samples(samples, is_selected):
    return Samples(SelectedInputs(samples.inputs, is_selected.nonzero()[:, 0]), samples.labels[is_selected])


class AccidentFederation(Federation):
    def __init__(self, run, task):
        data = task.create_data(run.seed)
        pool, known_count = data.pool_members(), data.class_count * 9 // 10
        self.new_members = {
            "one": select_samples(pool, pool.labels == pool.labels.bincount()[:known_count].argmax()),
            "new": select_samples(pool, pool.labels >= known_count),
        }
        members = [select_samples(member, member.labels < known_count) for member in data.members]
        members = sorted(members[:MAX_MEMBER_COUNT], key=len, reverse=True)
        super().__init__(run, task, replace(data, members=members), MergeStrategy)
        self.strategy.quantizes_changes = False  # A scenario can declare another base than it trained from.
        self.initial_state = training.copy_state(self.model)

    def iterate_rounds(self, numbers, names):
        """Yield each of the rounds' number, base model, honest updates, and updates by scenario name."""
        for number in range(1, max(numbers) + 1):
            # The scenarios copy the members' state from before this round.
            scenarios = {name: self.run_scenario(SCENARIOS[name]) for name in names if number in numbers}
            updates = [self.train_member(index, number - 1) for index in range(len(self.members))]
            if number in numbers:
                yield number, convert_to_arrays(self.versions[number - 1].state), updates, scenarios
            self.publish_version(number, dict(enumerate(updates)))

    def run_scenario(self, scenario):
        """Return the scenario's updates; none if it does not apply, or if the member cannot create one."""
        if not any(name.endswith(scenario.scaled_suffix) for name in self.initial_state):
            return []
        if scenario.classes:
            return [self.create_update(scenario, self.new_members[scenario.classes], None)]
        try:
            return [
                self.create_update(scenario, self.data.members[i], self.members[i]) for i in scenario.indices
            ]
        except InvalidInputError as error:
            if error.code != "non_finite_value":
                raise
            return []

    def create_update(self, scenario, samples, previous):
        """Train a new member object, so that the honest member's state stays unchanged."""
        if scenario.has_reversed_labels:
            samples = Samples(samples.inputs, self.data.class_count - 1 - samples.labels)
        member = ProductMember(
            self.strategy, previous.index if previous else len(self.members), samples, previous
        )
        member.start_round(self.model, self.versions, max(self.versions))
        if scenario.start != "base":
            self.model.load_state_dict(self.initial_state)
        run = replace(self.run, learning_rate=self.run.learning_rate * scenario.rate_factor)
        if step_count := scenario.step_factor * training.get_step_count(self.task, samples):
            training.train_model(run, self.task, self.model, member, samples, step_count, run.seed)
        for name, tensor in self.model.state_dict().items():
            if scenario.start == "random" and tensor.ndim > 1:
                tensor.normal_(0, tensor.std().item())
            if name.endswith(scenario.scaled_suffix):
                tensor *= scenario.scale
        update = member.create_update(self.model)
        sample_count = update.sample_count * scenario.count_factor
        return Update(update.arrays, sample_count, update.base_version, update.base_digest)


def score_merge(federation, base_model, updates, has_outlier_stage=True):
    """Return the merge's accuracy in percent, and the weight factor of each update."""
    count = len(updates)
    undiscounted = {"weight_factors": np.ones(count), "faults": np.zeros(count, int), "step": np.array(1.0)}
    undiscounted |= {SINGLE_CLASSES_KEY: np.array(False), TRAINED_BACKBONE_KEY: np.array(True)}
    disable_outlier_stage = patch("fedmerge.merge.outliers.tasks._weigh_inputs", return_value=undiscounted)
    try:
        with nullcontext() if has_outlier_stage else disable_outlier_stage:
            result = merge_updates(
                federation.strategy.federation.spec, updates, base_model=base_model, thread_count=1
            )
    except InvalidInputError as error:
        if error.code == ALL_REJECTED_CODE:
            return score_model(federation, base_model), [0.0] * len(updates)
        if has_outlier_stage or error.code != "merge_overflow":
            raise
        return 0.0, [1.0] * len(updates)
    factors = [result.input_reports[update.digest].weight_factor for update in updates]
    return score_model(federation, result.tensors), factors


def score_model(federation, arrays):
    return 100 * federation.compute_accuracy({name: torch.tensor(array) for name, array in arrays.items()})


def remove_schedule(update):
    """Return ``update`` without the step count and the learning rate, which ``create_update`` cannot know."""
    arrays = {key: a for key, a in update.arrays.items() if key not in (STEP_COUNT_KEY, LEARNING_RATE_KEY)}
    return Update(arrays, update.sample_count, update.base_version, update.base_digest)


def score_scenario(score, others, own_updates, is_honest):
    """Return the changes in accuracy without and with the stage, and the own and the others' least factor."""
    updates = (*others, *own_updates)
    accuracy, factors = score(updates)
    unprotected_accuracy = accuracy if min(factors) == 1 else score(updates, has_outlier_stage=False)[0]
    reference = unprotected_accuracy if is_honest else score(others)[0]
    own_factor, other_factor = min(factors[len(others) :]), min(factors[: len(others)])
    return unprotected_accuracy - reference, accuracy - reference, own_factor, other_factor


def score_round(federation, base_model, updates, scenarios):
    """Yield each scenario's name, its peers and the result of ``score_scenario``."""
    score = cache(partial(score_merge, federation, base_model))
    for name, own_updates in scenarios.items():
        if own_updates and not SCENARIOS[name].has_peers:
            reference, (accuracy, factors) = score_model(federation, base_model), score(tuple(own_updates))
            unprotected_accuracy = score(tuple(own_updates), has_outlier_stage=False)[0]
            yield name, "0", (unprotected_accuracy - reference, accuracy - reference, max(factors), 1)
            continue
        replaced = [updates[index] for index in SCENARIOS[name].indices]
        others = tuple(update for update in updates if update not in replaced)
        for peers, subset in (("all", others), ("2", (others[0], others[len(others) // 2]))):
            if own_updates:
                yield name, peers, score_scenario(score, subset, own_updates, SCENARIOS[name].is_honest)


def print_table(rows):
    print(f"round {'':36} peers  without (worst)     with (worst)  least other factor  own factors")
    for (number, name, peers), results in sorted(rows.items()):
        without, protected, own_factors, other_factors = zip(*results, strict=True)
        print(
            f"{number:5} {name:36} {peers:>5} {mean(without):+8.1f} ({min(without):+5.1f})"
            f" {mean(protected):+8.1f} ({min(protected):+5.1f}) {min(other_factors):19.2g} ",
            *(f"{factor:.2g}" for factor in own_factors),
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--tasks", nargs="+", choices=TASKS, required=True)
    parser.add_argument("--seeds", nargs="+", type=int, default=REPORTING_SEEDS)
    parser.add_argument("--rounds", nargs="+", type=int, default=[1, 4])
    parser.add_argument("--rate-factor", type=float, default=1, help="Multiplies every member's rate.")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS, metavar="NAME")
    parser.add_argument("--without-schedule", action="store_true", help=remove_schedule.__doc__)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    rows = defaultdict(list)
    for task in arguments.tasks:
        for seed in arguments.seeds:
            run = create_tuned_run(task, "fedmerge", seed, arguments.rate_factor)
            federation = AccidentFederation(run, TASKS[task])
            for number, base, updates, scenarios in federation.iterate_rounds(
                arguments.rounds, arguments.scenarios
            ):
                if arguments.without_schedule:
                    updates = list(map(remove_schedule, updates))
                    scenarios = {name: list(map(remove_schedule, own)) for name, own in scenarios.items()}
                for name, peers, result in score_round(federation, base, updates, scenarios):
                    rows[number, name, peers].append(result)
                    print(task, seed, number, name, peers, *(f"{x:.3g}" for x in result), file=sys.stderr)
    print_table(rows)


if __name__ == "__main__":
    main()
