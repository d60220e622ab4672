"""The deployed model's accuracy on classes without training images, and on classes with one holder.

python -m benchmarks.class_retention --seeds 100 101 102
python -m benchmarks.class_retention --absences --seeds $(seq 100 111)
"""

import argparse
from dataclasses import replace
from itertools import product
from statistics import fmean

import torch
from torch import nn

from benchmarks.quality import metrics
from benchmarks.quality.datasets import FederatedData, Samples
from benchmarks.quality.deployment import select_fedmerge_models
from benchmarks.quality.merging import MergeStrategy, ProductMember
from benchmarks.quality.settings import REPORTING_SEEDS, create_tuned_run, use_adamw
from benchmarks.quality.simulation import Federation
from benchmarks.quality.tasks import TASKS, Task
from tests.properties.absences import measure_accuracy_loss


class SeasonalFederation(Federation):
    """Every eleventh class has training images only in the first three rounds."""

    def execute_round(self, round_index):
        for index, samples in enumerate(self.data.members if round_index == 3 else ()):
            is_kept = samples.labels % 11 > 0
            labels, owners = samples.labels[is_kept], samples.inputs.owners[is_kept]
            self.data.members[index] = Samples(replace(samples.inputs, labels=labels, owners=owners), labels)
            self.members[index] = ProductMember(
                self.strategy, index, self.data.members[index], self.members[index]
            )
        return super().execute_round(round_index)

    def compute_metrics(self, state):
        result, (is_correct, _) = (
            super().compute_metrics(state),
            metrics.classify_samples(self.model, self.data.test),
        )
        return result | {"seasonal_accuracy": float(is_correct[self.data.test.labels % 11 == 0].mean())}


def create_seasonal_federation(seed):
    run, task = create_tuned_run("catalog-small", "fedmerge", seed, round_count=7), TASKS["catalog-small"]
    return SeasonalFederation(run, task, task.create_data(seed), MergeStrategy)


def create_one_holder_federation(seed):
    """Five members train a small MLP from scratch. One of them stocks classes 10 and 11 of 12."""
    torch.manual_seed(seed)
    centers = torch.randn(12, 24)

    def draw_samples(classes, count=1280):
        labels = torch.tensor(classes)[torch.randint(len(classes), (count,))]
        return Samples(centers[labels] + 1.2 * torch.randn(count, 24), labels)

    def create_model(class_count):
        return nn.Sequential(
            nn.Linear(24, 48), nn.ReLU(), nn.Linear(48, 32), nn.ReLU(), nn.Linear(32, class_count)
        )

    members = [draw_samples([label for label in range(10) if (label + index) % 4]) for index in range(4)]
    data = FederatedData([*members, draw_samples([0, 1, 10, 11])], draw_samples(range(12), 6000), 12)
    run = create_tuned_run("synthetic-mlp", "fedmerge", seed, round_count=6, **use_adamw(0.006))
    return Federation(
        run, Task(None, create_model, 32, epoch_count=1, use_bfloat16=False), data, MergeStrategy
    )


def print_accuracies(federation, key):
    rounds = list(federation)
    for name, models in {"version": rounds, "deployed": select_fedmerge_models(rounds)}.items():
        print(federation.run.seed, key, name, *(f"{100 * model[key]:.1f}" for model in models), flush=True)


def print_absence_losses(seeds):
    """Print the points that a member's exclusive classes lose in three missed rounds."""
    for samples_per_class, present_round_count in product((15, 150), (1, 3)):
        losses = [
            100 * measure_accuracy_loss(seed, samples_per_class, present_round_count, 3) for seed in seeds
        ]
        print(
            f"{samples_per_class} samples per class, absent from round {present_round_count + 1}:",
            f"mean loss {fmean(losses):.1f}, by seed",
            *(f"{loss:.1f}" for loss in losses),
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", default=REPORTING_SEEDS)
    parser.add_argument("--absences", action="store_true", help=print_absence_losses.__doc__)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    if arguments.absences:
        print_absence_losses(arguments.seeds)
        return
    for seed in arguments.seeds:
        print_accuracies(create_one_holder_federation(seed), "exclusive_accuracy")
        print_accuracies(create_seasonal_federation(seed), "seasonal_accuracy")


if __name__ == "__main__":
    main()
