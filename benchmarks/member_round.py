"""Wall time of ``Member``'s calls for ViT-B/16 with 20,000 classes, in two rounds on a local cluster.

    python -m benchmarks.member_round [--device cuda]

Weights and images are random, and the images are created on the device: no data loading is measured.
"""

import argparse
import resource
import statistics
import tempfile
import time
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

import torch
import transformers

from fedmerge import OperatorClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.torch import Member, derive_spec, save_model

MEMBER_NAMES = ["east", "north", "west"]
BATCH_SIZE = 128


class RandomImages(torch.utils.data.Dataset):
    """An image is noise plus a 4 x 4 pattern of its class."""

    def __init__(self, patterns, samples_per_class, image_size):
        self.patterns, self.image_size = patterns, image_size
        self.targets = torch.arange(len(patterns)).repeat(samples_per_class)

    def __len__(self):
        return len(self.targets)

    def __getitem__(self, index):
        return self.__getitems__([index])[0]

    def __getitems__(self, indices):
        labels = self.targets[indices]
        images = torch.nn.functional.interpolate(self.patterns[labels], self.image_size)
        return list(zip(images + torch.randn_like(images), labels, strict=True))


class StageTimer:
    def __init__(self, device):
        self.device, self.seconds = device, defaultdict(list)

    @contextmanager
    def measure_stage(self, name):
        start = time.perf_counter()
        yield
        torch.get_device_module(self.device).synchronize()
        self.seconds[name].append(time.perf_counter() - start)
        print(f"{name}: {self.seconds[name][-1]:.1f} s", flush=True)


def train_epoch(model, loader, optimizer, compute_loss):
    model.train()
    for images, labels in loader:
        optimizer.zero_grad()
        with torch.autocast(images.device.type, torch.bfloat16):
            logits = model(images).logits
        compute_loss(logits, labels.to(images.device)).backward()
        optimizer.step()


def run_round(config_path, model, loader, class_names, timer):
    member = Member(config_path, model, loader, class_names=class_names)
    with timer.measure_stage("start_round"):
        member.start_round()
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4)
    member.attach_optimizer(optimizer)
    with timer.measure_stage("epoch with Member"):
        train_epoch(model, loader, optimizer, member.compute_loss)
    with timer.measure_stage("finish_round"):
        return member, member.finish_round()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--classes", type=int, default=20_000)
    parser.add_argument("--stocked-classes", type=int, default=2000)
    parser.add_argument("--samples-per-class", type=int, default=16)
    parser.add_argument("--layers", type=int, default=12)
    parser.add_argument("--image-size", type=int, default=224)
    arguments = parser.parse_args()
    torch.manual_seed(0)
    config = transformers.ViTConfig(
        num_labels=arguments.classes, num_hidden_layers=arguments.layers, image_size=arguments.image_size
    )
    model = transformers.ViTForImageClassification(config).to(arguments.device)
    names = [str(2 * 10**12 + index) for index in range(arguments.classes)]
    patterns, members = torch.randn(arguments.classes, 3, 4, 4, device=arguments.device), {}
    for name in MEMBER_NAMES:
        classes = torch.randperm(arguments.classes)[: arguments.stocked_classes]
        images = RandomImages(patterns[classes], arguments.samples_per_class, arguments.image_size)
        loader = torch.utils.data.DataLoader(images, BATCH_SIZE, shuffle=True)
        members[name] = loader, [names[index] for index in classes]
    timer = StageTimer(arguments.device)
    with timer.measure_stage("derive_spec"):
        spec = derive_spec(model, images[0][0][None], class_names=names)
    with tempfile.TemporaryDirectory() as root, LocalCluster(Path(root, "cluster"), 3) as cluster:
        save_model(model, Path(root, "initial"))
        paths = OperatorClient(cluster.operator_config_path).create_federation(
            "shelves", spec, MEMBER_NAMES, 3, 3600, Path(root, "members"), Path(root, "initial")
        )
        for _ in range(2):
            with timer.measure_stage("plain epoch"):
                optimizer = torch.optim.AdamW(model.parameters(), 1e-4)
                train_epoch(model, loader, optimizer, torch.nn.functional.cross_entropy)
        for _ in range(2):
            for name in MEMBER_NAMES:
                member, receipt = run_round(paths[name], model, *members[name], timer)
            with timer.measure_stage("publication"):
                member.client.wait_for_version(receipt, 600)
    for name, seconds in timer.seconds.items():
        print(
            f"{name:18} median {statistics.median(seconds):.1f} s, {min(seconds):.1f} to {max(seconds):.1f}"
        )
    if arguments.device == "cuda":
        print(f"peak GPU memory {torch.cuda.max_memory_allocated() / 2**30:.1f} GiB")
    print(f"peak host memory {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20:.1f} GiB")


if __name__ == "__main__":
    main()
