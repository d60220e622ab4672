"""20 x 20 photographs of 300 products, and two small pretrained backbones."""

import numpy as np
import torch
from torch import nn

from benchmarks.quality import fine_grained, training
from benchmarks.quality.artifacts import load_or_compute
from benchmarks.quality.datasets import FederatedData, Samples
from benchmarks.quality.models import create_convolution_block
from benchmarks.quality.pretrained import TransformerBlock

CLASS_COUNT, MEMBER_COUNT, IMAGE_SIZE = 300, 10, 20


def render_proxy(seed, sample_count, has_label_skew, has_camera_skew):
    generator = np.random.default_rng(seed)
    templates = fine_grained.create_templates(generator, CLASS_COUNT)
    frequencies = generator.permutation(np.geomspace(1, 0.02, CLASS_COUNT))
    sizes = np.round(sample_count * frequencies / frequencies.sum()).astype(int)
    concentrations = np.geomspace(1, 3, MEMBER_COUNT)
    concentrations *= 0.1 / concentrations.mean()
    counts = np.array([generator.multinomial(size, generator.dirichlet(concentrations)) for size in sizes])
    gains = generator.uniform(0.75, 1.25, (MEMBER_COUNT, 3)) * generator.uniform(
        0.65, 1.15, (MEMBER_COUNT, 1)
    )
    lighting = np.column_stack(
        [gains, generator.uniform(0.7, 1.4, MEMBER_COUNT), generator.uniform(0.65, 1.15, MEMBER_COUNT)]
    )

    def render_samples(labels, owners):
        chunks = [slice(start, start + 128) for start in range(0, len(labels), 128)]
        images = [
            fine_grained.render_photographs(
                generator, templates, labels[c], lighting[owners[c]], IMAGE_SIZE, 0.35
            )
            for c in chunks
        ]
        return torch.cat(images).contiguous(memory_format=torch.channels_last), torch.from_numpy(labels)

    classes = np.arange(CLASS_COUNT)
    test = render_samples(classes.repeat(30), generator.integers(MEMBER_COUNT, size=30 * CLASS_COUNT))
    if not has_label_skew:
        counts = np.array([generator.multinomial(size, counts.sum(0) / counts.sum()) for size in sizes])
    members = []
    for index, member_counts in enumerate(counts.T):
        owners = generator.integers(MEMBER_COUNT, size=member_counts.sum())
        members.append(
            render_samples(classes.repeat(member_counts), owners * 0 + index if has_camera_skew else owners)
        )
    return [*members, test]


def create_data(seed, has_label_skew=True, has_camera_skew=True, sample_count=60_000):
    tensors = load_or_compute(render_proxy, seed, sample_count, has_label_skew, has_camera_skew)
    *members, test = (Samples(*pair) for pair in tensors)
    return FederatedData(members, test, CLASS_COUNT)


class ProxyCnn(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = nn.Sequential()
        for shape in ((3, 16, 3, 2), (16, 32, 3, 2), (32, 48, 3, 2)):
            self.layers.extend([create_convolution_block(*shape), nn.ReLU(inplace=True)])
        self.layers.extend([nn.Flatten(), nn.Linear(432, 128, bias=False), nn.BatchNorm1d(128), nn.ReLU()])
        self.layers.extend([nn.Linear(128, 64, bias=False), nn.BatchNorm1d(64)])
        self.classifier = nn.Linear(64, CLASS_COUNT)

    def forward(self, inputs):
        return self.classifier(self.layers(inputs))


class ProxyVit(nn.Module):
    def __init__(self, width=48):
        super().__init__()
        self.projection = nn.Linear(75, width)
        self.positions = nn.Parameter(0.2 * torch.randn(16, width))
        self.layers = nn.Sequential(*(TransformerBlock(width, 2) for _ in range(2)))
        for block in self.layers:
            block.fc1, block.fc2 = nn.Linear(width, 2 * width), nn.Linear(2 * width, width)
        self.norm, self.classifier = nn.LayerNorm(width), nn.Linear(width, CLASS_COUNT)

    def forward(self, inputs):
        patches = (
            inputs.unfold(2, 5, 5).unfold(3, 5, 5).permute(0, 2, 3, 4, 5, 1).reshape(len(inputs), 16, 75)
        )
        return self.classifier(self.norm(self.layers(self.projection(patches) + self.positions).mean(dim=1)))


def pretrain_proxy(model_type, step_count):
    samples = create_data(99, sample_count=30_000).pool_members()
    return training.pretrain_backbone(model_type(), samples, step_count, batch_size=96)


def create_model(name):
    model_type, step_count = {"cnn": (ProxyCnn, 1000), "vit": (ProxyVit, 2000)}[name]
    model = model_type()
    model.load_state_dict(load_or_compute(pretrain_proxy, model_type, step_count), strict=False)
    return model.to(memory_format=torch.channels_last)
