"""Compares schedules of forward (F) and refinement (R) passes, on members trained from independent starts.

PYTHONPATH=. python experiments/realignment/compare_passes.py SEED deep-mlp fashion-cnn ...
"""

import sys
from dataclasses import replace
from unittest.mock import patch

import numpy as np
import torch
from torch import nn

from benchmarks.quality.tasks import TASKS
from fedmerge import merge_updates
from fedmerge.merge.alignment.attachments import list_steps
from fedmerge.merge.alignment.schedule import _Schedule, build_alignment
from fedmerge.torch import create_update, derive_spec

# The passes of the batches, and of the three sweeps.
SCHEDULES = [("FR", "FR", "FR", ""), ("F", "F", "FR", ""), ("F", "F", "F", "R"), ("F", "F", "F", "")]
SUBSET_COUNT = 12


def create_deep_mlp(class_count):
    blocks = (item for _ in range(4) for item in (nn.LayerNorm(128), nn.ReLU(), nn.Linear(128, 128)))
    return nn.Sequential(nn.Linear(64, 128), *blocks, nn.ReLU(), nn.Linear(128, class_count))


def train_member(task, samples, class_counts, seed):
    torch.manual_seed(seed)
    model, prior = task.create_model(len(class_counts)), (class_counts + 0.1).log()
    optimizer = torch.optim.SGD(model.parameters(), 0.03, momentum=0.9)
    for _ in range(task.epoch_count):
        for batch in torch.randperm(len(samples)).split(task.batch_size):
            if len(batch) > 1:
                nn.functional.cross_entropy(
                    model(samples.inputs[batch]) + prior, samples.labels[batch]
                ).backward()
                optimizer.step()
                optimizer.zero_grad()
    batches = list(zip(samples.inputs.split(128), samples.labels.split(128), strict=True))
    return create_update(model, batches, class_counts=class_counts)


def build_three_sweeps(plan, shares, parameters):
    return build_alignment(plan, shares, replace(parameters, defer_refinement=True))


@patch("fedmerge.merge.rules.build_alignment", build_three_sweeps)
def measure_accuracy(model, spec, updates, schedule, test):
    passes, add_stage = dict(zip("FR", list_steps(spec), strict=True)), _Schedule.add_stage

    def add_other_passes(self, name, _, *arguments):
        letters = schedule[1 + int(name.split("-")[1]) if name.startswith("sweep") else 0]
        if letters:
            add_stage(self, name, [step for letter in letters for step in passes[letter]], *arguments)

    with patch.object(_Schedule, "add_stage", add_other_passes), torch.no_grad():
        tensors = merge_updates(spec, updates, thread_count=1).tensors
        model.load_state_dict({name: torch.tensor(array) for name, array in tensors.items()})
        return 100 * (model.eval()(test.inputs).argmax(1) == test.labels).float().mean().item()


def compare_schedules(name, task, seed):
    data = task.create_data(seed)
    members = enumerate(data.members[:24] if name == "deep-mlp" else data.members)
    updates = [train_member(task, samples, data.class_counts[i], 1000 * seed + i) for i, samples in members]
    model = task.create_model(data.class_count)
    spec, rows = derive_spec(model, data.test.inputs[:2]), []
    for subset in range(SUBSET_COUNT):
        indices = np.random.default_rng(subset).permutation(len(updates))[: int(0.8 * len(updates))]
        rows.append(
            [
                measure_accuracy(model, spec, [updates[i] for i in indices], item, data.test)
                for item in SCHEDULES
            ]
        )
    for schedule, accuracies in zip(SCHEDULES, np.transpose(rows), strict=True):
        gains = accuracies - np.array(rows)[:, 0]
        error = gains.std(ddof=1) / SUBSET_COUNT**0.5
        print(name, schedule, f"{accuracies.mean():.1f}, {gains.mean():+.2f} ± {error:.2f}", flush=True)


if __name__ == "__main__":
    tasks = TASKS | {"deep-mlp": replace(TASKS["synthetic-mlp"], create_model=create_deep_mlp)}
    for task_name in sys.argv[2:]:
        compare_schedules(task_name, tasks[task_name], int(sys.argv[1]))
