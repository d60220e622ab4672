"""Feature vectors of thousands of look-alike products, generated anew for every batch.

A product's latent vector has three parts: its brand, a small offset from the brand's other variants, and
nuisance. The variants of each department differ along that department's own axes, and a member stocks mostly
two or three departments, so no member can learn all features. A fixed random network maps latents to inputs.
"""

from dataclasses import dataclass
from functools import cache

import numpy as np
import torch
from torch import nn

from benchmarks.quality import training
from benchmarks.quality.artifacts import load_or_compute
from benchmarks.quality.datasets import FederatedData, Samples

INPUT_SIZE = 192
BRAND_AXIS_COUNT, VARIANT_AXIS_COUNT, NUISANCE_AXIS_COUNT = 24, 8, 24
DEPARTMENT_COUNT, VARIANTS_PER_BRAND = 8, 10
NOISE_DEVIATIONS = (
    [0.5] * BRAND_AXIS_COUNT + [0.2] * DEPARTMENT_COUNT * VARIANT_AXIS_COUNT + [1.0] * NUISANCE_AXIS_COUNT
)
MEAN_SAMPLE_COUNT = 500_000
MIN_CLASS_SAMPLE_COUNT = 16


@cache
def create_renderer(frequency, device):
    """Return a function that adds noise to latent centers and maps them to inputs, the same for all seeds.

    A higher ``frequency`` makes the map less linear, and the task harder.
    """
    generator = torch.Generator().manual_seed(0)
    first = frequency * torch.randn(len(NOISE_DEVIATIONS), 256, generator=generator).to(device)
    second = 0.1 * torch.randn(256, INPUT_SIZE, generator=generator).to(device)
    deviations = torch.tensor(NOISE_DEVIATIONS, device=device)
    return lambda centers: (centers.addcmul(torch.randn_like(centers), deviations) @ first).sin_() @ second


@dataclass(frozen=True)
class GeneratedInputs:
    """Stands for a tensor of inputs. Indexing renders samples with new noise from the global generator."""

    class_centers: torch.Tensor
    member_offsets: torch.Tensor
    labels: torch.Tensor
    owners: torch.Tensor
    frequency: float

    def __getitem__(self, indices):
        centers = self.class_centers[self.labels[indices]] + self.member_offsets[self.owners[indices]]
        return create_renderer(self.frequency, centers.device)(centers)

    def to(self, device):
        tensors = self.class_centers, self.member_offsets, self.labels, self.owners
        return GeneratedInputs(*(tensor.to(device) for tensor in tensors), self.frequency)


def draw_class_counts(generator, departments, member_count):
    """Return samples per member and class. A member stocks 10% to 30% of the classes; sizes span 10x."""
    class_count = len(departments)
    popularities = 1 / (generator.permutation(class_count) + class_count / 100)
    department_shares = generator.dirichlet(np.full(DEPARTMENT_COUNT, 0.3), member_count) + 0.002
    log_weights = np.log(department_shares[:, departments] * np.sqrt(popularities))
    # Ranking by log weight plus Gumbel noise samples without replacement.
    ranks = (-log_weights - generator.gumbel(size=log_weights.shape)).argsort(axis=1).argsort(axis=1)
    is_stocked = ranks < generator.uniform(0.1, 0.3, (member_count, 1)) * class_count
    fallback_owners = (log_weights + generator.gumbel(size=log_weights.shape)).argmax(axis=0)
    is_stocked[fallback_owners, np.arange(class_count)] |= ~is_stocked.any(axis=0)
    frequencies = is_stocked * popularities * generator.lognormal(0, 0.7, is_stocked.shape)
    sizes = np.geomspace(1, 10, member_count)[:, None]
    counts = MEAN_SAMPLE_COUNT * sizes / sizes.mean() * frequencies / frequencies.sum(axis=1, keepdims=True)
    return is_stocked * counts.round().astype(int).clip(MIN_CLASS_SAMPLE_COUNT)


def create_data(seed, class_count=3000, member_count=16, frequency=0.11):
    """The test set has 30,000 samples, each with the nuisance offset of a random member."""
    generator, classes = np.random.default_rng(seed), np.arange(class_count)
    brands = classes // VARIANTS_PER_BRAND
    departments = brands % DEPARTMENT_COUNT
    centers = np.zeros((class_count, len(NOISE_DEVIATIONS)), np.float32)
    centers[:, :BRAND_AXIS_COUNT] = generator.normal(size=(class_count, BRAND_AXIS_COUNT))[brands]
    variant_axes = BRAND_AXIS_COUNT + VARIANT_AXIS_COUNT * departments[:, None] + range(VARIANT_AXIS_COUNT)
    np.put_along_axis(centers, variant_axes, generator.normal(0, 0.5, variant_axes.shape), axis=1)
    offsets = np.zeros((member_count, centers.shape[1]), np.float32)
    offsets[:, -NUISANCE_AXIS_COUNT:] = generator.normal(0, 0.4, (member_count, NUISANCE_AXIS_COUNT))

    def create_samples(labels, owners):
        return Samples(
            GeneratedInputs(*map(torch.from_numpy, (centers, offsets)), labels, owners, frequency), labels
        )

    counts = torch.from_numpy(draw_class_counts(generator, departments, member_count))
    labels = torch.arange(class_count).repeat(member_count).repeat_interleave(counts.flatten())
    sizes = counts.sum(dim=1)
    owners = torch.arange(member_count, dtype=torch.int32).repeat_interleave(sizes)
    members = list(map(create_samples, labels.split(sizes.tolist()), owners.split(sizes.tolist())))
    test_labels = torch.arange(class_count).repeat(30_000 // class_count)
    with torch.random.fork_rng([]):
        torch.manual_seed(seed)
        test_inputs = create_samples(test_labels, torch.randint_like(test_labels, member_count)).inputs[:]
    return FederatedData(
        members, Samples(test_inputs, test_labels), class_count, create_samples(labels, owners)
    )


class ResidualNetwork(nn.Module):
    """Three residual MLP blocks, with LayerNorm before a block's first layer or BatchNorm after it."""

    def __init__(self, class_count, has_batch_norm, width=128):
        super().__init__()
        self.stem, self.blocks = nn.Linear(INPUT_SIZE, width), nn.ModuleList()
        for _ in range(3):
            expansion = nn.Linear(width, 2 * width, bias=not has_batch_norm)
            layers = (
                (expansion, nn.BatchNorm1d(2 * width)) if has_batch_norm else (nn.LayerNorm(width), expansion)
            )
            self.blocks.append(nn.Sequential(*layers, nn.GELU(), nn.Linear(2 * width, width)))
        self.norm = (nn.BatchNorm1d if has_batch_norm else nn.LayerNorm)(width)
        self.classifier = nn.Linear(width, class_count)

    def forward(self, inputs):
        hidden = self.stem(inputs).float()
        for block in self.blocks:
            hidden = hidden + block(hidden)
        return self.classifier(self.norm(hidden))


def pretrain_on_brands(has_batch_norm, frequency, brand_count=500):
    """Return a backbone that separates other brands, which have no variants."""
    centers = torch.randn(brand_count, len(NOISE_DEVIATIONS))
    centers[:, BRAND_AXIS_COUNT:] = 0
    labels = torch.randint(brand_count, (512_000,))
    inputs = GeneratedInputs(centers, torch.zeros(1, 1), labels, torch.zeros_like(labels), frequency)
    model = ResidualNetwork(brand_count, has_batch_norm)
    return training.pretrain_backbone(model, Samples(inputs, labels), step_count=2000, batch_size=256)


def create_model(class_count, has_batch_norm=False, frequency=0.11):
    model = ResidualNetwork(class_count, has_batch_norm)
    model.load_state_dict(load_or_compute(pretrain_on_brands, has_batch_norm, frequency), strict=False)
    return model
