"""The merge against a tuned FedAvg, on the models of examples/other_tasks.py.

    OMP_NUM_THREADS=1 python -m benchmarks.other_tasks --tasks detector embedding multi-label arcface

Both methods use the same loss, batches, steps and AdamW. Each gets its best learning rate on the tuning seed,
and FedAvg also its best round momentum. The report uses other seeds, which select the data and the weights.
"""

import argparse
import copy
import itertools
import tempfile
from functools import cache
from pathlib import Path

import numpy as np
import torch

import fedmerge.torch
from benchmarks.quality.baselines import average_states
from examples.other_tasks import TASKS, train_model
from fedmerge.torch.model.state import copy_model_arrays
from fedmerge.torch.simulation.client import SimulatedClient
from fedmerge.torch.simulation.federation import SimulatedFederation

MEMBER_COUNT = 6
ROUND_COUNT = 4
TUNING_SEED = 0
LEARNING_RATES = {"detector": (1e-3, 1.5e-3, 2e-3, 4e-3)}
DEFAULT_LEARNING_RATES = (1.25e-3, 2.5e-3, 5e-3, 1e-2, 2e-2)
ROUND_MOMENTA = (0.0, 0.5, 0.9, 1.0)


@cache
def create_problem(task_name, seed):
    """Return the initial model, the members' loaders, and a test loader with equally frequent classes."""
    task, generator = TASKS[task_name], np.random.default_rng([seed, 1])
    frequencies = np.full(task.class_count, 1 / task.class_count)
    torch.manual_seed(seed)
    model = task.create_model()
    if task_name == "detector":  # DETR is always fine-tuned: from scratch, four rounds detect almost nothing.
        optimizer = torch.optim.AdamW(model.parameters(), 2e-3)
        train_model(model, task.create_loader(frequencies, 512, generator), task.loss_function, optimizer, 12)
    loaders = [task.create_member_loaders(seed * MEMBER_COUNT + index)[0] for index in range(MEMBER_COUNT)]
    return model, loaders, task.create_loader(frequencies, 2048, generator)


def run_fedavg(task, model, loaders, learning_rate, momentum):
    """Leave the last version in ``model``. A round starts at θ_t + momentum (θ_t - θ_t-1)."""
    state = previous_state = copy.deepcopy(model.state_dict())
    for round_index in range(ROUND_COUNT):
        start = {
            name: state[name].lerp(previous_state[name], -momentum) for name, _ in model.named_parameters()
        }
        states = []
        for index, loader in enumerate(loaders):
            model.load_state_dict(state | start)
            torch.manual_seed(round_index * MEMBER_COUNT + index)
            train_model(
                model, loader, task.loss_function, torch.optim.AdamW(model.parameters(), learning_rate)
            )
            states.append(copy.deepcopy(model.state_dict()))
        previous_state, state = state, average_states(states, [len(loader.dataset) for loader in loaders])
    model.load_state_dict(state)


def run_fedmerge(task, model, loaders, learning_rate):
    """Leave the last version in ``model``. This is ``Member`` and a cluster's merge, without the network."""
    spec = fedmerge.torch.derive_spec(model, next(iter(loaders[0])), loss_function=task.loss_function)
    federation = SimulatedFederation(spec, thread_count=1)
    federation.publish_version(federation.create_version(copy_model_arrays(model)))
    with tempfile.TemporaryDirectory() as directory:
        for number in range(ROUND_COUNT):
            for index, loader in enumerate(loaders):
                client = SimulatedClient(federation, index, Path(directory, str(index)))
                member = fedmerge.torch.Member(client, model, loader, loss_function=task.loss_function)
                member.start_round()
                member.attach_optimizer(optimizer := torch.optim.AdamW(model.parameters(), learning_rate))
                torch.manual_seed(number * MEMBER_COUNT + index)
                train_model(model, loader, task.loss_function, optimizer)
                member.finish_round()
            federation.publish_version(federation.merge_updates(federation.uploads))
    fedmerge.torch.load_model(model, federation.versions[ROUND_COUNT].model)


def measure_method(run_method, task_name, seed, settings):
    """Return the last version's test score, in percent."""
    initial_model, loaders, test_loader = create_problem(task_name, seed)
    task, model = TASKS[task_name], copy.deepcopy(initial_model)
    run_method(task, model, loaders, *settings)
    with torch.no_grad():
        score = 100 * task.score_function(model.eval(), test_loader)
    print(f"{task_name} {run_method.__name__} seed={seed} settings={settings}: {score:.1f}", flush=True)
    return score


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--tasks", nargs="+", choices=TASKS, default=list(TASKS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[100, 101, 102])
    arguments = parser.parse_args()
    for task_name in arguments.tasks:
        rates = LEARNING_RATES.get(task_name, DEFAULT_LEARNING_RATES)
        for run_method, axes in ((run_fedavg, (rates, ROUND_MOMENTA)), (run_fedmerge, (rates,))):
            tuning_scores = {
                settings: measure_method(run_method, task_name, TUNING_SEED, settings)
                for settings in itertools.product(*axes)
            }
            best_settings = max(tuning_scores, key=tuning_scores.get)
            scores = [measure_method(run_method, task_name, seed, best_settings) for seed in arguments.seeds]
            print(f"{task_name} {run_method.__name__} mean: {np.mean(scores):.1f}", flush=True)


if __name__ == "__main__":
    main()
