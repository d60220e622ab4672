"""Accuracy by the source of a member's label counts and samples.

journal/design/member-streams.md has the results.

python experiments/member-streams/compare_sources.py {grouped,shuffled} SOURCE...
"""

import sys
import tempfile
from pathlib import Path

import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

from fedmerge import OperatorClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.torch import Member, derive_spec, load_model, save_model

CLASS_COUNT, MEMBERS, SAMPLE_COUNT, BATCH_SIZE, PREFIX_COUNT = 200, "abcde", 40_000, 125, 7375


class Stream:
    def __init__(self, batches):
        self.batches = batches

    def __iter__(self):
        return iter(self.batches)


def run_federation(operator, directory, seed, source, is_shuffled):
    """A member's first shard has only a third of its classes, as if the shards were grouped by aisle."""
    torch.manual_seed(seed)
    centers = torch.randn(CLASS_COUNT, 3, 24)

    def draw_inputs(labels):
        return centers[labels, torch.randint(3, labels.shape)] + 0.7 * torch.randn(len(labels), 24)

    data_sets = []
    for _ in MEMBERS:
        frequencies = torch.rand(CLASS_COUNT) ** 5
        first_labels = torch.multinomial(frequencies * (torch.rand(CLASS_COUNT) < 1 / 3), PREFIX_COUNT, True)
        labels = torch.cat([first_labels, torch.multinomial(frequencies, SAMPLE_COUNT - PREFIX_COUNT, True)])
        labels = labels[torch.randperm(len(labels))] if is_shuffled else labels
        data_sets.append((draw_inputs(labels), labels))
    test_labels = torch.arange(CLASS_COUNT).repeat(100)
    test_inputs, accuracies = draw_inputs(test_labels), []
    layers = [nn.Linear(24, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, CLASS_COUNT)]
    model, initial = nn.Sequential(*layers), directory.with_name("initial")
    save_model(model, initial)
    spec = derive_spec(model, test_inputs[:2])
    paths = operator.create_federation(directory.name, spec, [*MEMBERS], 5, 3600, directory, initial)
    for _ in range(3):
        for path, (inputs, labels) in zip(paths.values(), data_sets, strict=True):
            batches = list(zip(inputs.split(BATCH_SIZE), labels.split(BATCH_SIZE), strict=True))
            loader, counted_labels = {
                "exact": (DataLoader(TensorDataset(inputs, labels), BATCH_SIZE), labels),
                "prefix": (batches[: PREFIX_COUNT // BATCH_SIZE], labels[:PREFIX_COUNT]),
                "prefix-samples": (batches[: PREFIX_COUNT // BATCH_SIZE], labels),
                "recorded-samples": (Stream(batches), labels),
                "recorded": (Stream(batches), None),
            }[source]
            counts = None if counted_labels is None else counted_labels.bincount(minlength=CLASS_COUNT)
            member = Member(path, model, loader, class_counts=counts)
            member.start_round()
            optimizer = torch.optim.AdamW(model.parameters())
            member.attach_optimizer(optimizer)
            for step, batch in enumerate(batches):
                optimizer.param_groups[0]["lr"] = 0.01 * (1 - step / len(batches))
                optimizer.zero_grad()
                member.compute_loss(model(batch[0]), batch[1]).backward()
                optimizer.step()
            receipt = member.finish_round()
        load_model(model, member.client.download_model(member.client.wait_for_version(receipt)))
        accuracies.append(100 * (model(test_inputs).argmax(dim=1) == test_labels).float().mean().item())
    print(seed, source, *(f"{accuracy:.1f}" for accuracy in accuracies), flush=True)


if __name__ == "__main__":
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as root, LocalCluster(Path(root, "c"), 3, thread_count=1) as cluster:
        for seed in (0, 1):
            for source in sys.argv[2:]:
                operator, directory = (
                    OperatorClient(cluster.operator_config_path),
                    Path(root, f"{source}-{seed}"),
                )
                run_federation(operator, directory, seed, source, sys.argv[1] == "shuffled")
