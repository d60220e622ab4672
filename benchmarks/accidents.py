"""What one member's accident costs the merge, and what the influence bounds cost an unusual honest member.

    python -m benchmarks.accidents --cases mlp-sgd resnet-adamw --seeds 102 103 --cache-directory DIR

A federation runs honestly up to ``--round``; its members never see the last tenth of the classes. Then one
update is replaced or added, among all members and among three. An accident is scored against the merge
without that member, and an honest update against the merge without bounds.
"""

import argparse
import pickle
import sys
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cache, partial
from pathlib import Path
from statistics import mean

import numpy as np
import torch

from benchmarks.quality.accidents import ACCIDENTS, AccidentFederation
from benchmarks.quality.baselines import Version
from benchmarks.quality.datasets import Samples
from benchmarks.quality.merging import MergeStrategy, convert_to_arrays
from benchmarks.quality.runs import Run
from benchmarks.quality.simulation import Federation
from benchmarks.quality.tasks import EXCLUSIVE_PRODUCTS, TASKS
from fedmerge import InvalidInputError, Update
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION, build_task_graph, get_algorithm
from fedmerge.merge.api import create_merge_result, prepare_merge
from fedmerge.merge.local_executor import run_task_graph

MAX_MEMBER_COUNT = 16
CASES = {
    "mlp-plain": (TASKS["synthetic-mlp"], Run("", "fedmerge", "sgd", 0.1, is_logit_adjusted=False)),
    "mlp-sgd": (TASKS["synthetic-mlp"], Run("", "fedmerge", "sgd", 0.05)),
    "mlp-adamw": (TASKS["synthetic-mlp"], Run("", "fedmerge", "adamw", 3e-3)),
    "resnet-sgd": (TASKS["shelf-resnet"], Run("", "fedmerge", "sgd", 0.05)),
    "resnet-adamw": (TASKS["shelf-resnet"], Run("", "fedmerge", "adamw", 3e-3)),
    "vit-adamw": (TASKS["shelf-vit"], Run("", "fedmerge", "adamw", 2e-3)),
    "pretrained-adamw": (EXCLUSIVE_PRODUCTS, Run("", "fedmerge", "adamw", 1e-3)),
}


@dataclass(frozen=True)
class Scenario:
    """``updates`` take the place of the members ``replaced_indices``; index 0 is the largest member."""

    updates: list[Update]
    replaced_indices: tuple[int, ...] = ()
    is_honest: bool = False


def select_samples(samples, selection):
    return Samples(samples.inputs[selection], samples.labels[selection])


def scale_parameters(update, spec, factor):
    keys = [f"weight/{tensor.name}" for tensor in spec.tensors if tensor.has_importance]
    scaled = {key: update.arrays[key] * np.float32(factor) for key in keys}
    return Update(update.arrays | scaled, update.sample_count, update.base_version)


def train_new_member(federation, samples, rate_factor=1.0, start_state=None, step_factor=1):
    """Return, in a list, the update of a member that joins in this round."""
    run, task, number = federation.run, federation.task, max(federation.versions)
    member = Federation(
        replace(run, learning_rate=run.learning_rate * rate_factor),
        replace(task, epoch_count=task.epoch_count * step_factor, step_count=task.step_count * step_factor),
        replace(federation.data, members=[samples]),
        MergeStrategy,
    )
    member.versions = federation.versions if start_state is None else {0: Version(start_state)}
    update = member.train_member(0, max(member.versions))
    return [Update(update.arrays, update.sample_count, number)]


def create_accidents(federation, updates):
    """Return the quality benchmark's accidents, and two that it lacks."""
    members, initial_state = federation.data.members, federation.initial_state
    shares = np.array([len(samples) for samples in members]) / sum(map(len, members))
    scenarios = {}
    for name, accident in ACCIDENTS.items():
        if any(key.endswith(accident.scaled_suffix) for key in initial_state):
            index = int(np.abs(shares - accident.sample_share).argmin())
            with suppress(InvalidInputError):  # create_update refuses a model that is not finite.
                scenarios[name] = Scenario([federation.create_faulty_update(accident, index)], (index,))
    generator = torch.Generator().manual_seed(federation.run.seed)
    random_state = initial_state | {
        name: torch.randn(tensor.shape, generator=generator) * tensor.std()
        for name, tensor in initial_state.items()
        if tensor.ndim > 1
    }
    exploded = [scale_parameters(update, federation.strategy.spec, 5) for update in updates[:3]]
    return scenarios | {
        "Random weights": Scenario(train_new_member(federation, members[0], 0, random_state), (0,)),
        "Three members' weights x 5": Scenario(exploded, (0, 1, 2)),
    }


def create_honest_scenarios(federation, updates, pool, first_new_class):
    train, largest = partial(train_new_member, federation), federation.data.members[0]
    common_class = pool.labels.bincount()[:first_new_class].argmax()
    scenarios = {
        "largest": Scenario(updates[:1], (0,)),
        "smallest": Scenario(updates[-1:], (len(updates) - 1,)),
        "largest, 3x the steps": Scenario(train(largest, step_factor=3), (0,)),
        "one class": Scenario(train(select_samples(pool, pool.labels == common_class))),
        "late, new classes": Scenario(train(select_samples(pool, pool.labels >= first_new_class))),
    }
    return {f"Honest: {name}": replace(scenario, is_honest=True) for name, scenario in scenarios.items()}


def prepare_round(task, run, cache_path):
    """Return the federation, and the base model, honest updates and scenarios of its last round."""
    data = task.create_data(run.seed)
    first_new_class = data.class_count * 9 // 10
    members = [select_samples(member, member.labels < first_new_class) for member in data.members]
    members = sorted(members[:MAX_MEMBER_COUNT], key=len, reverse=True)
    federation = AccidentFederation(run, task, replace(data, members=members))
    if not cache_path.exists():
        for number in range(run.round_count):
            updates = [federation.train_member(index, number) for index in range(len(members))]
            if number + 1 < run.round_count:
                federation.publish_version(number + 1, dict(enumerate(updates)))
        base_model = convert_to_arrays(federation.versions[number].state)
        scenarios = create_accidents(federation, updates)
        scenarios |= create_honest_scenarios(federation, updates, data.pool_members(), first_new_class)
        cache_path.write_bytes(pickle.dumps((base_model, updates, scenarios)))
    return federation, *pickle.loads(cache_path.read_bytes())


def score_merge(federation, base_model, updates, bound_influence=True):
    """Return the merge's accuracy in percent, and the weight factor of each update."""
    plan, read_tensor = prepare_merge(federation.strategy.spec, updates, base_model)
    parameters = replace(get_algorithm(NEWEST_ALGORITHM_VERSION).parameters, bound_influence=bound_influence)
    graph = build_task_graph(plan, parameters)
    try:
        result = create_merge_result(graph, run_task_graph(graph, read_tensor, 1))
    except InvalidInputError:
        if bound_influence:
            raise
        return 0.0, [1.0] * len(updates)  # The merge overflowed.
    factors = [result.input_reports[update.digest].weight_factor for update in updates]
    if 0 in factors:  # As in a cluster, the others are merged again.
        remaining = [update for update, factor in zip(updates, factors, strict=True) if factor]
        return score_merge(federation, base_model, remaining)[0], factors
    accuracy = federation.compute_accuracy({name: torch.tensor(a) for name, a in result.tensors.items()})
    return 100 * accuracy, factors


def score_scenario(score, others, scenario):
    """Return the changes in accuracy without and with bounds, and the scenario's and others' least factor."""
    updates = (*others, *scenario.updates)
    accuracy, factors = score(updates)
    unbounded_accuracy = accuracy if min(factors) == 1 else score(updates, bound_influence=False)[0]
    reference = unbounded_accuracy if scenario.is_honest else score(others)[0]
    own_factor, other_factor = min(factors[len(others) :]), min(factors[: len(others)])
    return unbounded_accuracy - reference, accuracy - reference, own_factor, other_factor


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--seeds", nargs="+", type=int, default=[102, 103])
    parser.add_argument("--peers", nargs="+", choices=["all", "2"], default=["all", "2"])
    parser.add_argument("--round", type=int, default=4)
    parser.add_argument(
        "--cache-directory", type=Path, required=True, help="Trained members, for this commit."
    )
    arguments = parser.parse_args()
    arguments.cache_directory.mkdir(parents=True, exist_ok=True)
    torch.set_num_threads(1)
    for case in arguments.cases:
        rows = defaultdict(list)
        for seed in arguments.seeds:
            task, run = CASES[case]
            cache_path = arguments.cache_directory / f"{case}-{seed}-{arguments.round}.pickle"
            run = replace(run, seed=seed, round_count=arguments.round)
            federation, base_model, updates, scenarios = prepare_round(task, run, cache_path)
            score = cache(partial(score_merge, federation, base_model))
            for name, scenario in scenarios.items():
                others = [u for index, u in enumerate(updates) if index not in scenario.replaced_indices]
                for peers in arguments.peers:
                    subset = others if peers == "all" else [others[0], others[len(others) // 2]]
                    rows[name, peers].append(score_scenario(score, tuple(subset), scenario))
                    print(case, seed, name, peers, *rows[name, peers][-1], file=sys.stderr, flush=True)
        print(f"\n{case:44} peers  unbounded  bounded (worst)  own factors  least other factor", flush=True)
        for (name, peers), results in rows.items():
            unbounded, bounded, own_factors, other_factors = zip(*results, strict=True)
            print(
                f"{name:44} {peers:>5} {mean(unbounded):+10.1f} {mean(bounded):+8.1f} ({min(bounded):+5.1f})"
                f"  {' '.join(f'{factor:.2g}' for factor in own_factors):12} {min(other_factors):.2g}"
            )


if __name__ == "__main__":
    main()
