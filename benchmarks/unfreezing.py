"""A federation trains the head of a pretrained backbone for one round, and then all of its layers.

    python -m benchmarks.unfreezing dinov2 --seed 100 --head cosine --algorithm-version 4

Four members each stock 4 of 10 classes, and get new images in every round. `dinov2` and `resnet` use
Fashion-MNIST. The others use random patterns; on the weak ones, the pretrained features are poor.
"""

import argparse
import copy
import json
import logging
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import torch
import transformers
from torch import nn
from torch.nn import functional
from torch.utils.data import DataLoader, TensorDataset

import fedmerge.torch
from benchmarks.heads.models import HEADS
from benchmarks.quality import datasets, pretrained
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.torch.model.state import copy_model_arrays
from fedmerge.torch.simulation.client import SimulatedClient
from fedmerge.torch.simulation.federation import SimulatedFederation

CLASS_COUNT, MEMBER_COUNT, STOCKED_COUNT, TEST_COUNT = 10, 4, 4, 1000


class Dinov2Features(nn.Module):
    """The class token and the mean of the other tokens, as in the model's own classifier."""

    def __init__(self, block_count):
        super().__init__()
        self.model = transformers.Dinov2Model.from_pretrained(
            "facebook/dinov2-small", num_hidden_layers=block_count, out_features=None, out_indices=None
        )

    def forward(self, images):
        tokens = self.model(images).last_hidden_state
        return torch.cat([tokens[:, 0], tokens[:, 1:].mean(dim=1)], dim=1)


def create_resnet_features():
    model = pretrained.create_resnet18(CLASS_COUNT)
    model.classifier = nn.Identity()
    return model


def create_fashion_sampler():
    images, labels = map(torch.tensor, datasets.load_fashion_mnist("train"))
    order = torch.randperm(len(labels))
    pools = [iter(order[labels[order] == label].tolist()) for label in range(CLASS_COUNT)]
    return lambda labels: (images[[next(pools[label]) for label in labels]] / 255 - 0.45) / 0.225


def create_pattern_sampler(amplitude):
    patterns = torch.randn(CLASS_COUNT, 3, 6, 6)
    return lambda labels: amplitude * patterns[labels] + 0.6 * torch.randn(len(labels), 3, 6, 6)


class Workload(NamedTuple):
    create_backbone: Callable[[], nn.Module]
    feature_count: int
    create_sampler: Callable[[], Callable[[torch.Tensor], torch.Tensor]]
    image_size: int
    sample_count: int
    learning_rate: float


WORKLOADS = {
    "dinov2": Workload(lambda: Dinov2Features(12), 768, create_fashion_sampler, 42, 384, 1e-4),
    "resnet": Workload(create_resnet_features, 256, create_fashion_sampler, 32, 1536, 1e-3),
    "patterns": Workload(lambda: Dinov2Features(4), 768, lambda: create_pattern_sampler(0.45), 28, 256, 1e-4),
    "weak-patterns": Workload(
        lambda: Dinov2Features(4), 768, lambda: create_pattern_sampler(0.25), 28, 256, 1e-4
    ),
}


def train_member(member, model, loader, learning_rate, is_frozen):
    model.backbone.requires_grad_(not is_frozen)
    member.start_round()
    model.train(not is_frozen)
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    optimizer = torch.optim.AdamW(parameters, 1e-3 if is_frozen else learning_rate, fused=True)
    member.attach_optimizer(optimizer)
    batches = [*loader] if is_frozen else [*loader, *loader]
    schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, len(batches))
    for images, labels in batches:
        optimizer.zero_grad()
        member.compute_loss(model(images), labels).backward()
        optimizer.step()
        schedule.step()
    member.finish_round()


def run_federation(arguments, state_directory):
    """Yield the accuracy of each version."""
    workload = WORKLOADS[arguments.workload]
    sample_images = workload.create_sampler()

    def draw_images(labels):
        images = functional.interpolate(sample_images(labels), workload.image_size, mode="bilinear")
        return images.expand(-1, 3, -1, -1).contiguous()

    test_labels = torch.arange(TEST_COUNT) % CLASS_COUNT
    test_images, model = draw_images(test_labels), nn.Sequential()
    model.backbone = workload.create_backbone()
    model.head = HEADS[arguments.head](workload.feature_count, CLASS_COUNT)
    spec = fedmerge.torch.derive_spec(model, test_images[:2])
    federation = SimulatedFederation(spec, algorithm_version=arguments.algorithm_version, thread_count=1)
    federation.publish_version(federation.create_version(copy_model_arrays(model)))
    for round_index in range(arguments.round_count):
        for index in range(MEMBER_COUNT):
            offsets = torch.randint(STOCKED_COUNT, (workload.sample_count,))
            labels = (index * CLASS_COUNT // MEMBER_COUNT + offsets) % CLASS_COUNT
            loader = DataLoader(TensorDataset(draw_images(labels), labels), 32, shuffle=True)
            client, own_model = (
                SimulatedClient(federation, index, state_directory / str(index)),
                copy.deepcopy(model),
            )
            member = fedmerge.torch.Member(client, own_model, loader)
            train_member(member, own_model, loader, workload.learning_rate, is_frozen=round_index == 0)
        version = federation.merge_updates(federation.uploads)
        federation.publish_version(version)
        fedmerge.torch.load_model(model, version.model)
        with torch.no_grad():
            predictions = torch.cat([model.eval()(batch).argmax(dim=1) for batch in test_images.split(100)])
        yield round(100 * (predictions == test_labels).float().mean().item(), 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--seed", type=int, default=100)
    parser.add_argument("--head", choices=["linear", "cosine"], default="linear")
    parser.add_argument("--round-count", type=int, default=5)
    parser.add_argument("--algorithm-version", type=int, default=NEWEST_ALGORITHM_VERSION)
    arguments = parser.parse_args()
    logging.getLogger("fedmerge").setLevel(logging.ERROR)
    transformers.logging.set_verbosity_error()
    torch.set_flush_denormal(True)
    torch.manual_seed(arguments.seed)
    with tempfile.TemporaryDirectory() as directory:
        for number, accuracy in enumerate(run_federation(arguments, Path(directory)), start=1):
            print(json.dumps(vars(arguments) | {"version": number, "accuracy": accuracy}), flush=True)


if __name__ == "__main__":
    main()
