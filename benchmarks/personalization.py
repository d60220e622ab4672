"""Compares each member's personalised version with the model that it trains alone in four rounds' steps."""

import argparse
import time
from dataclasses import replace

import numpy as np
import torch
from torch.utils.data import DataLoader

import fedmerge.torch
from benchmarks.quality import catalog, metrics, settings, simulation, training
from benchmarks.quality.datasets import Samples
from benchmarks.quality.merging import MergeStrategy
from benchmarks.quality.tasks import TASKS
from fedmerge.torch.personalization import personalize_model

REPORTED_ROUNDS = (1, 4)
CONFIDENCE_THRESHOLD = 0.8
TEST_SAMPLE_COUNT = 20_000


class MemberTest:
    """New samples under the member's own conditions if the task generates them, and else the test set."""

    def __init__(self, data, index):
        self.data, self.index, self.own, self.unknown = data, index, None, {}
        samples = data.members[index]
        if isinstance(inputs := samples.inputs, catalog.GeneratedInputs):
            indices = torch.randint(len(samples), (TEST_SAMPLE_COUNT,))
            centers, labels = inputs.class_centers.clone(), samples.labels[indices]
            unstocked_centers = centers[data.class_counts[index] == 0]
            variants = centers[:, catalog.BRAND_AXIS_COUNT :]
            variants.copy_((variants != 0) * 0.5 * torch.randn_like(variants))
            unknown_centers = {
                "new": centers,
                "unstocked": unstocked_centers[torch.randint(len(unstocked_centers), (len(centers),))],
            }
            self.own = Samples(inputs[indices], labels)
            self.unknown = {
                kind: replace(inputs, class_centers=values)[indices[:2000]]
                for kind, values in unknown_centers.items()
            }

    def measure_accuracy(self, model, log_prior=0.0):
        if self.own is None:
            return metrics.compute_own_accuracy(model, self.data, self.index, log_prior)
        return float(metrics.classify_samples(model, self.own, log_prior)[0].mean())

    @torch.no_grad()
    def measure_confident_shares(self, model):
        """Return, by kind of unknown product, the share that is confidently taken for a stocked one."""
        is_stocked = self.data.class_counts[self.index] > 0
        return {
            kind: float((probabilities.amax(dim=1) > CONFIDENCE_THRESHOLD).float().mean())
            for kind, inputs in self.unknown.items()
            for probabilities in [model.eval()(inputs).softmax(dim=1)[:, is_stocked]]
        }


def measure_alone(run, task, test):
    samples = test.data.members[test.index]
    model = simulation.train_reference(run, task, test.data, samples, training.get_step_count(task, samples))
    log_prior = metrics.compute_log_prior(test.data.class_counts[test.index], run.prior_offset)
    return test.measure_accuracy(model, log_prior)


def measure_member(federation, state, test, alone_accuracy):
    model, samples = federation.model, federation.data.members[test.index]
    loader = DataLoader(samples, federation.task.batch_size, shuffle=True, collate_fn=tuple)
    compute_log_prior = federation.members[test.index].member._trainer.compute_log_prior
    model.load_state_dict(state)
    result = {f"{kind} before": share for kind, share in test.measure_confident_shares(model).items()}
    result["prior only"] = test.measure_accuracy(model, compute_log_prior(None, test.data.class_count))
    arrays = personalize_model(
        model, federation.strategy.federation.spec, loader, None, None, None, compute_log_prior
    )
    fedmerge.torch.load_model(model, arrays)
    result["personalised"] = test.measure_accuracy(model)
    return result | {"gain": result["personalised"] > alone_accuracy} | test.measure_confident_shares(model)


def run_benchmark():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.personalization", description=__doc__)
    parser.add_argument("task", choices=TASKS)
    parser.add_argument("--seed", type=int, default=settings.REPORTING_SEEDS[0])
    parser.add_argument("--members", type=int, default=20, help="how many members to measure at most")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    torch.manual_seed(arguments.seed)
    task = TASKS[arguments.task]
    data = task.create_data(arguments.seed)
    tests = [MemberTest(data, index) for index in range(len(data.members))[: arguments.members]]
    alone_run = settings.create_tuned_run(arguments.task, "alone", arguments.seed)
    alone = [measure_alone(alone_run, task, test) for test in tests]
    print(f"{arguments.task}, alone: {np.mean(alone):.1%}", flush=True)
    run = settings.create_tuned_run(
        arguments.task, "fedmerge", arguments.seed, round_count=max(REPORTED_ROUNDS)
    )
    federation = simulation.Federation(run, task, data, MergeStrategy)
    for number, _ in enumerate(federation, 1):
        if number in REPORTED_ROUNDS:
            state, start_time = federation.versions[number].state, time.process_time()
            results = [measure_member(federation, state, *pair) for pair in zip(tests, alone, strict=True)]
            means = ", ".join(f"{key} {np.mean([item[key] for item in results]):.1%}" for key in results[0])
            seconds = (time.process_time() - start_time) / len(tests)
            print(f"Round {number}: {means}; {seconds:.0f} CPU seconds per member", flush=True)


if __name__ == "__main__":
    run_benchmark()
