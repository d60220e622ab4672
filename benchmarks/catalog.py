"""Accuracy under different label orders and after catalog growth, on a local cluster.

    python -m benchmarks.catalog [--seeds 2] [--importance kronecker]

Each member stocks a part of the classes and trains an MLP with the recipe. Accuracy is balanced top-1 over
all rows of the published model. docs/operator/catalog.md has the results.
"""

import argparse
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from torch import nn

from fedmerge import Client, OperatorClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.torch import create_update, derive_spec, load_model, map_classes, recipe, save_model

LABEL_ORDERS = {
    "one": "One order",
    "permuted": "Own permutation of the whole catalog",
    "mapped": "Own labels, catalog-sized classifier",
    "own": "Own labels, classifier of own classes only",
    "mixed": "All four kinds together",
    "fixed": "One order, no classes added",
}
_MIXED_ORDERS = ("own", "mapped", "permuted", "one")
_LATENT_WIDTH, _INPUT_WIDTH = 24, 64


@dataclass(frozen=True)
class Task:
    """Gaussian classes behind a fixed nonlinear map. Members' samples per class spread fourfold."""

    class_count: int = 300
    added_class_count: int = 100
    member_count: int = 8
    stocked_fraction: float = 0.4
    hidden_width: int = 256
    epoch_count: int = 4
    noise: float = 0.6
    seed: int = 0

    @property
    def class_names(self):
        return [f"{index:014}" for index in range(self.class_count + self.added_class_count)]

    def create_model(self, class_count):
        torch.manual_seed(self.seed)
        width = self.hidden_width
        hidden_layers = (nn.Linear(_INPUT_WIDTH, width), nn.ReLU(), nn.Linear(width, width), nn.ReLU())
        return nn.Sequential(*hidden_layers, nn.Linear(width, class_count))

    def create_samples(self, classes, count_per_class, stream):
        generator = torch.Generator().manual_seed(self.seed)
        centers = torch.randn(len(self.class_names), _LATENT_WIDTH, generator=generator)
        projection = torch.randn(_LATENT_WIDTH, _INPUT_WIDTH, generator=generator) / _LATENT_WIDTH**0.5
        generator.manual_seed(1000 * self.seed + stream + 1)
        classes = torch.as_tensor(classes).repeat(count_per_class)
        latent = centers[classes] + self.noise * torch.randn(len(classes), _LATENT_WIDTH, generator=generator)
        return 1.5 * torch.tanh(latent @ projection), classes

    def list_stocked_classes(self, member_index, class_count):
        generator = np.random.default_rng([self.seed, member_index])
        is_stocked = generator.random(len(self.class_names)) < self.stocked_fraction
        is_stocked[member_index :: self.member_count] = True
        return np.flatnonzero(is_stocked[:class_count])

    def measure_accuracy(self, model_path, classes):
        model = self.create_model(self.class_count)
        load_model(model, model_path)
        inputs, labels = self.create_samples(classes, 100, stream=999)
        return 100 * (model(inputs).argmax(dim=1) == labels).float().mean().item()


def train_member(task, client, member_index, label_order, importance):
    """Run one member's round, as a new process would, and return its receipt."""
    version, spec = client.get_latest_version(), client.get_spec()
    stocked = task.list_stocked_classes(member_index, spec.class_count)
    shuffle = np.random.default_rng(member_index).permutation
    labelled = {"one": np.arange(spec.class_count), "permuted": shuffle(spec.class_count)}.get(
        label_order, shuffle(stocked)
    )
    inputs, classes = task.create_samples(stocked, 15 * (1 + member_index % 4), member_index)
    labels = torch.zeros(spec.class_count, dtype=torch.int64)
    labels[labelled] = torch.arange(len(labelled))
    labels = labels[classes]
    all_names = task.class_names
    names = [all_names[index] for index in labelled]

    model = task.create_model(task.class_count)
    is_label_order = label_order in ("own", "permuted")
    base_model = recipe.load_start_model(
        model, client, version, class_names=names if is_label_order else None
    )
    counts = torch.bincount(labels, minlength=len(names))
    mapping = map_classes(model, names)
    targets = mapping.map_labels(labels)
    log_prior = recipe.compute_log_prior(mapping.map_class_counts(counts))
    optimizer = torch.optim.AdamW(model.parameters(), 1e-3)
    generator = torch.Generator().manual_seed(100 * version.number + member_index)
    for _ in range(task.epoch_count):
        for rows in torch.randperm(len(labels), generator=generator).split(64):
            optimizer.zero_grad()
            recipe.compute_loss(model(inputs[rows]), targets[rows], log_prior).backward()
            nn.utils.clip_grad_norm_(model.parameters(), recipe.MAX_GRADIENT_NORM)
            optimizer.step()
    update = create_update(
        model,
        list(zip(inputs.split(512), labels.split(512), strict=True)),
        base_version=version,
        base_model=base_model,
        importance=importance,
        class_counts=counts,
        class_names=names,
    )
    return client.upload(update)


def run_federation(cluster, directory, task, label_order, importance="kronecker", adds_classes=True):
    """Return the accuracy on the old classes after rounds 3 and 4, and on the added ones after round 4."""
    directory.mkdir(parents=True)
    model = task.create_model(task.class_count)
    catalog = task.class_names[: task.class_count]
    spec = derive_spec(model, torch.randn(2, _INPUT_WIDTH), class_names=catalog)
    save_model(model, directory / "initial.safetensors")
    operator = OperatorClient(cluster.operator_config_path)
    members = [f"member-{index}" for index in range(task.member_count)]
    paths = operator.create_federation(
        directory.name,
        spec,
        members,
        len(members),
        3600,
        directory,
        directory / "initial.safetensors",
        importance,
    )
    clients = [Client(paths[member]) for member in members]
    orders = _MIXED_ORDERS if label_order == "mixed" else (label_order,)
    accuracies = []
    for round_number in range(1, 5):
        if round_number == 4 and adds_classes:
            operator.add_classes(task.class_names[task.class_count :])
        for index, client in enumerate(clients):
            receipt = train_member(task, client, index, orders[index % len(orders)], importance)
        path = client.download_model(client.wait_for_version(receipt, timeout=300))
        accuracies.append(task.measure_accuracy(path, range(task.class_count)))
    added_classes = range(task.class_count, len(task.class_names))
    return *accuracies[2:], task.measure_accuracy(path, added_classes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=2)
    parser.add_argument("--importance", default="kronecker", choices=("kronecker", "diagonal"))
    parser.add_argument("--orders", nargs="+", default=[*LABEL_ORDERS], choices=LABEL_ORDERS)
    parser.add_argument("--stocked-fraction", type=float, default=Task.stocked_fraction)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    print("| Labels | Round 3 | Round 4, old classes | Worst change | Round 4, added classes |")
    with (
        tempfile.TemporaryDirectory() as root,
        LocalCluster(Path(root, "cluster"), 3, thread_count=1) as cluster,
    ):
        for order in arguments.orders:
            adds_classes = order != "fixed"
            results = np.array(
                [
                    run_federation(
                        cluster,
                        Path(root, f"{order}-{seed}"),
                        Task(seed=seed, stocked_fraction=arguments.stocked_fraction),
                        "one" if order == "fixed" else order,
                        arguments.importance,
                        adds_classes,
                    )
                    for seed in range(arguments.seeds)
                ]
            )
            before, after, added = results.mean(axis=0)
            change = (results[:, 1] - results[:, 0]).min()
            added_text = f"{added:.1f}" if adds_classes else "none added"
            print(
                f"| {LABEL_ORDERS[order]} | {before:.1f} | {after:.1f} | {change:+.1f} | {added_text} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
