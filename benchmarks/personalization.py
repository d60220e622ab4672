"""Compares each member's personalised version with the model that it trains alone in four rounds' steps."""

import argparse

import numpy as np
import torch

import fedmerge.torch
from benchmarks.quality import metrics, simulation, tuning
from benchmarks.quality.merging import MergeStrategy
from benchmarks.quality.runs import Run
from benchmarks.quality.tasks import TASKS
from fedmerge.torch.personalization import personalize_model

REPORTED_ROUNDS = (1, 4)


def measure_member(federation, index, state):
    """Return the accuracy of the personalised ``state`` on the test set, weighted by the member's classes."""
    model, data, member = federation.model, federation.data, federation.members[index]
    model.load_state_dict(state)
    arrays = personalize_model(
        model, member.spec, member.loader, None, None, None, member.trainer.compute_log_prior
    )
    fedmerge.torch.load_model(model, arrays)
    counts = data.class_counts[index]
    return float((metrics.compute_class_accuracies(model, data)[0] * counts).sum() / counts.sum())


def run_benchmark():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.personalization", description=__doc__)
    parser.add_argument("task", choices=tuning.TUNING_PLANS)
    parser.add_argument("--seed", type=int, default=2)
    parser.add_argument("--members", type=int, default=20, help="how many members to measure at most")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    task, rate = TASKS[arguments.task], tuning.TUNING_PLANS[arguments.task].sgd_rate
    run = Run(arguments.task, "fedmerge", "sgd", rate, arguments.seed, round_count=max(REPORTED_ROUNDS))
    data = task.create_data(run.seed)
    alone = np.array(next(simulation.train_alone(run, task, data))["own_accuracies"][: arguments.members])
    print(f"{run.task}, SGD at {rate}, alone: {alone.mean():.1%}", flush=True)
    federation = simulation.Federation(run, task, data, MergeStrategy)
    for number, round_metrics in enumerate(federation, 1):
        if number in REPORTED_ROUNDS:
            state = federation.versions[number].state
            personalized = [measure_member(federation, index, state) for index in range(len(alone))]
            for label, values in (("prior", round_metrics["own_accuracies"]), ("personalised", personalized)):
                accuracies = np.array(values[: len(alone)])
                share = (accuracies > alone).mean()
                print(f"Round {number}, {label}: {accuracies.mean():.1%}; {share:.0%} gain", flush=True)


if __name__ == "__main__":
    run_benchmark()
