"""Federated data sets: label-skewed training sets per member, and one class-balanced test set."""

import gzip
import os
from dataclasses import dataclass
from functools import cache, cached_property
from pathlib import Path

import numpy as np
import torch

from fedmerge.demo import data as demo_data

FASHION_MNIST_DIRECTORY = Path(os.environ.get("FASHION_MNIST_DIRECTORY", "/usr/share/datasets/fashion-mnist"))
FIRST_REPORTING_SEED = 100
SHELF_IMAGE_SIZE = 16


@dataclass(frozen=True)
class Samples:
    inputs: torch.Tensor
    labels: torch.Tensor

    def __len__(self):
        return len(self.labels)

    def __getitems__(self, indices):
        """Return a whole batch, for a ``DataLoader``."""
        indices = torch.as_tensor(indices)
        return self.inputs[indices], self.labels[indices]

    def move_to_device(self, device):
        return Samples(self.inputs.to(device), self.labels.to(device))


@dataclass(frozen=True)
class FederatedData:
    """``pooled`` holds all members' samples, if their inputs are generated and cannot be concatenated.

    ``member_tests``, if not empty, has new samples from each member's own classes and camera.
    """

    members: list[Samples]
    test: Samples
    class_count: int
    pooled: Samples | None = None
    member_tests: tuple[Samples, ...] = ()

    @cached_property
    def class_counts(self):
        """Training samples per member and class, int64 of shape (members, classes)."""
        return torch.stack([member.labels.bincount(minlength=self.class_count) for member in self.members])

    def move_to_device(self, device):
        members = [member.move_to_device(device) for member in self.members]
        pooled = self.pooled and self.pooled.move_to_device(device)
        member_tests = tuple(samples.move_to_device(device) for samples in self.member_tests)
        return FederatedData(
            members, self.test.move_to_device(device), self.class_count, pooled, member_tests
        )

    def convert_to_tensors(self, training_dtype=torch.float32):
        """Return the argument of ``from_tensors``, which ``torch.load`` can read."""
        return (
            [(samples.inputs.to(training_dtype), samples.labels) for samples in self.members],
            [(samples.inputs, samples.labels) for samples in (self.test, *self.member_tests)],
            self.class_count,
        )

    @classmethod
    def from_tensors(cls, tensors):
        members, (test, *member_tests) = ([Samples(*pair) for pair in pairs] for pairs in tensors[:2])
        return cls(members, test, tensors[2], member_tests=tuple(member_tests))

    def pool_members(self):
        return self.pooled or Samples(
            torch.cat([member.inputs for member in self.members]),
            torch.cat([member.labels for member in self.members]),
        )


def create_samples(inputs, labels):
    return Samples(torch.tensor(inputs, dtype=torch.float32), torch.tensor(labels, dtype=torch.int64))


def create_synthetic_data(seed, member_count=60, class_count=100):
    members, test = demo_data.create_synthetic_data(seed, member_count, class_count, mean_size=1000)
    return FederatedData([create_samples(*member) for member in members], create_samples(*test), class_count)


def create_catalog_data(seed, member_count=10, class_count=20_000, feature_count=64):
    """Feature vectors of a long-tailed catalog, of which each member stocks 10% to 30%.

    A class is its brand's center plus a smaller offset, with ten classes per brand. A sample adds its
    member's offset and noise, which is strongest in a few directions. A member has 1 + Poisson(popularity)
    samples of each class that it stocks; the popularity is log-normal with a mean of 4.
    """
    generator = np.random.default_rng(seed)
    centers = generator.normal(size=(class_count // 10, feature_count)).repeat(10, axis=0)
    centers += generator.normal(0, 0.5, centers.shape)
    rotation = np.linalg.qr(generator.normal(size=(feature_count, feature_count))).Q
    noise_transform = np.geomspace(2, 0.3, feature_count)[:, None] * rotation
    member_offsets = generator.normal(0, 0.15, (member_count, feature_count))

    def draw_samples(labels, owners):
        noise = generator.normal(size=(len(labels), feature_count)) @ noise_transform
        return create_samples((centers[labels] + member_offsets[owners] + noise) / 1.5, labels)

    popularities = generator.lognormal(np.log(4) - 0.72, 1.2, class_count)
    shares = np.linspace(0.1, 0.3, member_count)
    first_owners = generator.choice(member_count, class_count, p=shares / shares.sum())
    members = []
    for index, share in enumerate(shares):
        # Gumbel top-k sampling prefers popular classes. Every class is stocked by its first owner.
        priorities = 0.5 * np.log(popularities) + generator.gumbel(size=class_count)
        priorities[first_owners == index] = np.inf
        classes = np.argsort(-priorities)[: round(share * class_count)]
        members.append(draw_samples(classes.repeat(1 + generator.poisson(popularities[classes])), index))
    test = draw_samples(np.arange(class_count), generator.integers(member_count, size=class_count))
    return FederatedData(members, test, class_count)


class ShelfCatalog:
    """Renders products. Even classes are produce (striped ellipses), odd ones boxes with a 2 x 2 label."""

    def __init__(self, generator, class_count):
        self.generator = generator
        self.class_count = class_count
        # A small shared palette makes the arrangement of the colors, not their presence, identify a class.
        palette = generator.uniform(0.05, 0.95, (8, 3))
        self.colors = palette[generator.integers(8, size=(class_count, 4))]
        self.radii = generator.uniform(0.5, 0.8, (class_count, 2))
        angles = generator.uniform(0, np.pi, class_count)
        frequencies = generator.uniform(3, 9, (class_count, 1))
        self.wave_vectors = frequencies * np.stack([np.cos(angles), np.sin(angles)], axis=1)

    def render_images(self, labels, lighting):
        """Return images (count, 3, size, size); ``lighting`` (count, 4) is the log of RGB gains and gamma."""
        count, size = len(labels), SHELF_IMAGE_SIZE
        images = self.generator.uniform(0.2, 0.6, (count, 1, 1, 1)) * np.ones((size, size, 3))
        for offset in (-1.3, 1.3):
            images = self._draw_products(
                images, self.generator.integers(self.class_count, size=count), offset
            )
        images = self._draw_products(images, labels, 0)
        factors = np.exp(lighting + self.generator.normal(0, 0.05, lighting.shape))[:, None, None]
        images = images.clip(0, 1) ** factors[..., 3:] * factors[..., :3]
        images += self.generator.normal(0, 0.1, images.shape)
        return (images.transpose(0, 3, 1, 2) - 0.45) / 0.25

    def _draw_products(self, images, labels, horizontal_offset):
        count = len(labels)
        grid = np.linspace(-1, 1, SHELF_IMAGE_SIZE)
        points = np.stack(np.meshgrid(grid - horizontal_offset, grid), axis=-1)
        points = points - self.generator.uniform(-0.25, 0.25, (count, 1, 1, 2))
        points /= self.generator.uniform(0.8, 1.2, (count, 1, 1, 1))
        normalized = points / self.radii[labels, None, None]
        is_produce = (labels % 2 == 0)[:, None, None]
        phase = (points * self.wave_vectors[labels, None, None]).sum(-1)
        is_stripe = np.sin(phase + self.generator.uniform(0, 2 * np.pi, (count, 1, 1))) > 0
        color_index = np.where(is_produce, is_stripe, (points[..., 0] > 0) + 2 * (points[..., 1] > 0))
        colors = self.colors[labels[:, None, None], color_index]
        colors = colors + self.generator.normal(0, 0.07, (count, 1, 1, 3))
        distance = np.where(is_produce, np.linalg.norm(normalized, axis=-1), np.abs(normalized).max(-1))
        return np.where(distance[..., None] < 1, colors, images)


def create_shelf_data(seed, member_count=20, class_count=32):
    """Shelf images with a 10x class tail, per-member lighting, and 85% produce or 85% boxes per member."""
    generator = np.random.default_rng(seed)
    catalog = ShelfCatalog(generator, class_count)
    is_specialty = np.arange(member_count)[:, None] % 2 == np.arange(class_count) % 2
    frequencies = np.geomspace(10, 1, class_count) * np.where(is_specialty, 0.85, 0.15)
    concentrations = 0.3 * class_count * frequencies / frequencies.sum(axis=1, keepdims=True)
    lighting = generator.normal(0, 0.15, (member_count, 4))
    members = [
        create_samples(catalog.render_images(labels, np.tile(member_lighting, (len(labels), 1))), labels)
        for labels, member_lighting in zip(
            demo_data.draw_member_labels(generator, concentrations, 400), lighting, strict=True
        )
    ]
    labels = np.arange(class_count).repeat(100)
    test = create_samples(catalog.render_images(labels, generator.choice(lighting, len(labels))), labels)
    return FederatedData(members, test, class_count)


def create_upsampled_shelf_data(seed, image_size, class_count=200):
    """Shelf images at ``image_size``, with 10 test images per class. The classes share 8 colors."""
    data = create_shelf_data(seed, class_count=class_count)
    *members, test = (
        Samples(torch.nn.functional.interpolate(samples.inputs, image_size, mode="bilinear"), samples.labels)
        for samples in (*data.members, Samples(data.test.inputs[::10], data.test.labels[::10]))
    )
    return FederatedData(members, test, class_count)


@cache
def load_fashion_mnist(prefix):
    images = gzip.decompress((FASHION_MNIST_DIRECTORY / f"{prefix}-images-idx3-ubyte.gz").read_bytes())
    labels = gzip.decompress((FASHION_MNIST_DIRECTORY / f"{prefix}-labels-idx1-ubyte.gz").read_bytes())
    return (
        np.frombuffer(images, np.uint8, offset=16).reshape(-1, 1, 28, 28),
        np.frombuffer(labels, np.uint8, offset=8),
    )


def select_fashion_samples(prefix, indices):
    images, labels = load_fashion_mnist(prefix)
    return create_samples((images[indices] / np.float32(255) - 0.286) / 0.353, labels[indices])


def create_fashion_data(seed, member_count=20, mean_size=500, test_count=10_000):
    """Disjoint Dirichlet(0.1) subsets of the Fashion-MNIST training images.

    Tuning seeds are scored on other training images, so the test set affects no hyperparameter. A member
    gets fewer samples than drawn once a class is exhausted.
    """
    generator = np.random.default_rng(seed)
    labels = load_fashion_mnist("train")[1]
    pools = [generator.permutation(np.flatnonzero(labels == label)).tolist() for label in range(10)]
    validation_indices = [pool.pop() for pool in pools for _ in range(test_count // 20)]
    members = [
        select_fashion_samples("train", [pools[label].pop() for label in member_labels if pools[label]])
        for member_labels in demo_data.draw_member_labels(
            generator, np.full((member_count, 10), 0.1), mean_size
        )
    ]
    if seed < FIRST_REPORTING_SEED:
        return FederatedData(members, select_fashion_samples("train", validation_indices), 10)
    return FederatedData(members, select_fashion_samples("t10k", np.arange(test_count)), 10)
