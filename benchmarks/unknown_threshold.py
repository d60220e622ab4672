"""Compares the error rates that ``export_model`` states with those on new samples and on new products."""

import argparse

import numpy as np
import torch

from benchmarks.personalization import REPORTED_ROUNDS, MemberTest
from benchmarks.quality import settings, simulation
from benchmarks.quality.merging import MergeStrategy
from benchmarks.quality.tasks import TASKS
from fedmerge.torch.data.batches import Batch
from fedmerge.torch.unknown_threshold import DEFAULT_REJECTION_RATE, measure_threshold

SAMPLE_COUNT = 1000


@torch.no_grad()
def measure_member(model, test):
    held_out, later = (
        test.own.__getitems__(range(start, start + SAMPLE_COUNT)) for start in (0, SAMPLE_COUNT)
    )
    unknown, later_unknown = test.unknown["new"].split(SAMPLE_COUNT)
    masked, measured = (
        measure_threshold(model, [Batch(*held_out)], batches, None, DEFAULT_REJECTION_RATE)
        for batches in (None, [Batch(unknown, torch.zeros(SAMPLE_COUNT))])
    )

    def measure_acceptance(inputs):
        return float((model(inputs).double().softmax(dim=1).amax(dim=1) >= masked.threshold).double().mean())

    return {
        "stated rejections": masked.false_rejection_rate,
        "later rejections": 1 - measure_acceptance(later[0]),
        "accepted errors": masked.accepted_error_rate,
        "masked acceptances": masked.false_acceptance_rate,
        "unknown_loader acceptances": measured.false_acceptance_rate,
        "later acceptances": measure_acceptance(later_unknown),
    }


def run_benchmark():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.unknown_threshold", description=__doc__)
    parser.add_argument("task", choices=[name for name in TASKS if name.startswith("catalog")])
    parser.add_argument("--seed", type=int, default=settings.REPORTING_SEEDS[0])
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    torch.manual_seed(arguments.seed)
    data = (task := TASKS[arguments.task]).create_data(arguments.seed)
    tests = [MemberTest(data, index) for index in range(len(data.members))]
    run = settings.create_tuned_run(
        arguments.task, "fedmerge", arguments.seed, round_count=max(REPORTED_ROUNDS)
    )
    federation = simulation.Federation(run, task, data, MergeStrategy)
    for number, _ in enumerate(federation, 1):
        if number in REPORTED_ROUNDS:
            federation.model.load_state_dict(federation.versions[number].state)
            results = [measure_member(federation.model.eval(), test) for test in tests]
            means = ", ".join(f"{key} {np.mean([item[key] for item in results]):.1%}" for key in results[0])
            print(f"Round {number}, mean of {len(tests)} members: {means}", flush=True)


if __name__ == "__main__":
    run_benchmark()
