"""A PyTorch member that trains a small residual network on synthetic, label-skewed images.

    python examples/pytorch_member.py prepare --output-dir shared
    fedmerge federation create shelves --spec shared/spec.json --initial-model shared/initial.safetensors \\
        --members a,b,c --quorum 3 --deadline 1h --output-dir credentials
    python examples/pytorch_member.py train --config credentials/a.toml --seed 1 &
    python examples/pytorch_member.py train --config credentials/b.toml --seed 2 &
    python examples/pytorch_member.py train --config credentials/c.toml --seed 3 --output c.safetensors

With ``--rounds 1``, each round is a new process. Replace ``create_model`` and ``create_member_data``
with your own.
"""

import argparse
from pathlib import Path

import numpy as np
import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

import fedmerge.torch

CLASS_COUNT = 16
IMAGE_SHAPE = (3, 8, 8)
EPOCH_COUNT = 4


def create_convolution(input_count, output_count, stride=1):
    convolution = nn.Conv2d(input_count, output_count, 3, stride, padding=1, bias=False)
    return nn.Sequential(convolution, nn.BatchNorm2d(output_count))


class ResidualBlock(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.first = create_convolution(width, width)
        self.second = create_convolution(width, width)

    def forward(self, features):
        return (features + self.second(self.first(features).relu())).relu()


def create_model():
    layers = [create_convolution(3, 16), nn.ReLU(), ResidualBlock(16)]
    layers += [create_convolution(16, 32, stride=2), nn.ReLU(), ResidualBlock(32)]
    return nn.Sequential(*layers, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(32, CLASS_COUNT))


def draw_images(labels, generator):
    """Each class is a 4 x 4 tile, repeated at a random offset, under noise."""
    tiles = np.random.default_rng(0).normal(size=(CLASS_COUNT, 3, 4, 4))
    offsets = generator.integers(4, size=(len(labels), 2))
    patterns = [
        np.roll(np.tile(tiles[label], (2, 2)), offset, (1, 2))
        for label, offset in zip(labels, offsets, strict=True)
    ]
    images = np.stack(patterns) + generator.normal(0, 1.0, (len(labels), *IMAGE_SHAPE))
    return TensorDataset(torch.tensor(images, dtype=torch.float32), torch.tensor(labels))


def create_member_data(seed):
    """Return a training set and a held-out set, in which a few classes dominate."""
    generator = np.random.default_rng(seed)
    frequencies = generator.dirichlet(np.full(CLASS_COUNT, 0.2))
    sizes = 32 * generator.integers(5, 25), 200
    return [draw_images(generator.choice(CLASS_COUNT, size, p=frequencies), generator) for size in sizes]


def train_model(model, loader, member):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
    member.attach_optimizer(optimizer)
    model.train()
    for _ in range(EPOCH_COUNT):
        for images, labels in loader:
            optimizer.zero_grad()
            member.compute_loss(model(images), labels).backward()
            optimizer.step()


def prepare_federation(arguments):
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    model = create_model()
    fedmerge.torch.derive_spec(model, torch.randn(1, *IMAGE_SHAPE)).save(arguments.output_dir / "spec.json")
    fedmerge.torch.save_model(model, arguments.output_dir / "initial.safetensors")


def run_member(arguments):
    model = create_model()
    training_set, held_out_set = create_member_data(arguments.seed)
    loader = DataLoader(training_set, batch_size=32, shuffle=True)
    member = fedmerge.torch.Member(
        arguments.config, model, loader, validation_loader=DataLoader(held_out_set, batch_size=32)
    )
    for _ in range(arguments.rounds):
        member.start_round()
        train_model(model, loader, member)
        receipt = member.finish_round()
        print(f"Uploaded to round {receipt.round}.")
    if arguments.output:
        member.load_version(member.client.wait_for_version(receipt), personalize=True)
        fedmerge.torch.save_model(model, arguments.output)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare", help="write the spec and the initial model")
    prepare.add_argument("--output-dir", type=Path, required=True)
    prepare.set_defaults(run=prepare_federation, seed=0)
    train = commands.add_parser("train", help="take part as one member")
    train.add_argument("--config", required=True, help="the member's credentials file")
    train.add_argument("--seed", type=int, required=True, help="selects the member's synthetic data")
    train.add_argument("--rounds", type=int, default=4)
    train.add_argument("--output", help="wait for the last version, personalise it, and write it here")
    train.set_defaults(run=run_member)
    arguments = parser.parse_args()
    torch.manual_seed(arguments.seed)
    arguments.run(arguments)


if __name__ == "__main__":
    main()
