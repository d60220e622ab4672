"""Accuracy by the rule that estimates a stream's label counts.

journal/design/member-streams.md has the results.

python experiments/member-streams/compare_priors.py {grouped,shuffled,sparse,short} SEED SEED_COUNT RULE...

The task is that of compare_sources.py. All rules share the update's samples, and the merge runs in memory.
A sparse stream is shuffled, and holds only the classes of a grouped stream's start. A short round trains
on that start alone.
"""

import sys

import numpy as np
import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

from fedmerge.rounds.in_memory import merge_round
from fedmerge.torch import derive_spec, load_model
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import copy_model_arrays

CLASS_COUNT, MEMBER_COUNT, SAMPLE_COUNT, BATCH_SIZE, PREFIX_COUNT = 200, 5, 40_000, 125, 7375


def count_labels(labels):
    return np.bincount(labels, minlength=CLASS_COUNT).astype(float)


class CountEstimator:
    def __init__(self, labels, rule):
        self.labels, self.rule, self.round_index, self.step = labels.numpy(), rule, 0, 0

    def estimate_counts(self):
        rule, exact = self.rule, count_labels(self.labels)
        if rule == "exact" or (rule == "exact-in-round-1" and self.round_index == 0):
            return exact
        if rule == "perturbed":
            return 1.01 * exact
        end = BATCH_SIZE * (self.step + (rule in ("immediate", "remainder", "window", "smoothed")))
        if rule == "window":
            return count_labels(self.labels[: max(end, PREFIX_COUNT)][-PREFIX_COUNT:])
        counts = count_labels(self.labels[: max(end, PREFIX_COUNT)])
        remaining_count = len(self.labels) - counts.sum()
        if self.round_index == 0:
            first_counts = count_labels(self.labels[:PREFIX_COUNT])
            first_share, new_count = PREFIX_COUNT / counts.sum(), counts[first_counts == 0].sum()
            added_counts = {
                "smoothed": counts.sum() * remaining_count / SAMPLE_COUNT,  # It needs the stream's length.
                "constant": PREFIX_COUNT,
                "decaying": PREFIX_COUNT * first_share,
                "tenth": PREFIX_COUNT / 10,
                "new-labels": 2 * new_count * first_share,
            }
            return counts + added_counts.get(rule, 0) / CLASS_COUNT
        forecast = exact - counts if rule in ("remainder", "smoothed") else exact
        return counts + remaining_count * forecast / max(forecast.sum(), 1)


def run_federation(seed, rule, order):
    torch.manual_seed(seed)
    centers = torch.randn(CLASS_COUNT, 3, 24)

    def draw_inputs(labels):
        return centers[labels, torch.randint(3, labels.shape)] + 0.7 * torch.randn(len(labels), 24)

    layers = [nn.Linear(24, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, CLASS_COUNT)]
    model, members = nn.Sequential(*layers), []
    for _ in range(MEMBER_COUNT):
        frequencies = torch.rand(CLASS_COUNT) ** 5
        first_labels = torch.multinomial(frequencies * (torch.rand(CLASS_COUNT) < 1 / 3), PREFIX_COUNT, True)
        labels = torch.cat([first_labels, torch.multinomial(frequencies, SAMPLE_COUNT - PREFIX_COUNT, True)])
        if order == "shuffled":
            labels = labels[torch.randperm(len(labels))]
        elif order == "short":
            labels = first_labels
        elif order == "sparse":
            labels = first_labels[torch.randint(PREFIX_COUNT, labels.shape)]
        loader, estimator = (
            DataLoader(TensorDataset(draw_inputs(labels), labels), 512),
            CountEstimator(labels, rule),
        )
        members.append((RoundTrainer(model, loader, estimator.estimate_counts), estimator))
    test_labels = torch.arange(CLASS_COUNT).repeat(100)
    test_inputs, accuracies = draw_inputs(test_labels), []
    spec, models, mean_step = derive_spec(model, test_inputs[:2]), {0: copy_model_arrays(model)}, None
    for number in range(4):
        updates = {}
        for index, (trainer, estimator) in enumerate(members):
            trainer.state, estimator.round_index = trainer.state.add_mean_step(mean_step), number
            trainer.start_round(StartingPoint(spec, number, models[number], mean_step))
            optimizer = torch.optim.AdamW(model.parameters(), fused=True)
            trainer.attach_optimizer(optimizer)
            batches = [
                *zip(*(item.split(BATCH_SIZE) for item in trainer.loader.dataset.tensors), strict=True)
            ]
            for estimator.step, (inputs, labels) in enumerate(batches):
                optimizer.param_groups[0]["lr"] = 0.01 * (1 - estimator.step / len(batches))
                optimizer.zero_grad()
                trainer.refresh_prior()
                trainer.compute_loss(model(inputs), labels).backward()
                optimizer.step()
            updates[index] = trainer.finish_round(
                noise_seed=index, class_counts=count_labels(estimator.labels)
            )
        result = merge_round(spec, updates, number, models, {}, thread_count=1).result
        models[number + 1], mean_step = result.tensors, result.mean_step
        load_model(model, result.tensors)
        accuracies.append(100 * (model(test_inputs).argmax(dim=1) == test_labels).float().mean().item())
    print(seed, rule, *(f"{accuracy:.1f}" for accuracy in accuracies), flush=True)


if __name__ == "__main__":
    torch.set_num_threads(1)
    for seed in range(int(sys.argv[2]), int(sys.argv[2]) + int(sys.argv[3])):
        for rule in sys.argv[4:]:
            run_federation(seed, rule, sys.argv[1])
