"""Four members that train a network of depthwise separable convolutions on five of ten classes each."""

import torch
from torch import nn

from fedmerge.torch import create_update, load_model

CLASS_COUNT, MEMBER_COUNT, IMAGE_SIZE = 10, 4, 8


def create_convolution(input_count, output_count, kernel_size, stride=1, groups=1):
    convolution = nn.Conv2d(
        input_count, output_count, kernel_size, stride, kernel_size // 2, groups=groups, bias=False
    )
    nn.init.kaiming_normal_(convolution.weight, mode="fan_out")
    return [convolution, nn.BatchNorm2d(output_count), nn.ReLU()]


def create_network(block_count, width=32):
    layers = create_convolution(3, width, 3, 2)
    for index in range(block_count):
        layers += create_convolution(width, width, 3, 2 if index == block_count // 2 else 1, width)
        layers += create_convolution(width, width, 1)
    return nn.Sequential(*layers, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(width, CLASS_COUNT))


def draw_samples(classes, sample_count, seed):
    """A class is a pattern of sparse dots, which the default reference inputs do not resemble."""
    shape = (3, IMAGE_SIZE, IMAGE_SIZE)
    patterns = torch.rand(CLASS_COUNT, *shape, generator=torch.Generator().manual_seed(0)) < 0.1
    labels = torch.tensor(classes)[torch.arange(sample_count) % len(classes)]
    noise = torch.randn(sample_count, *shape, generator=torch.Generator().manual_seed(1 + seed))
    return 3 * patterns[labels] + 0.5 * noise, labels


def train_network(model, classes, seed, step_count, learning_rate):
    """Train on the logits of ``classes``, and return the samples."""
    images, labels = draw_samples(classes, 400, seed)
    offsets = torch.full((CLASS_COUNT,), -1e4).index_fill(0, torch.tensor(classes), 0)
    optimizer = torch.optim.AdamW(model.train().parameters(), learning_rate)
    for rows in torch.randint(len(labels), (step_count, 32)):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(images[rows]) + offsets, labels[rows]).backward()
        optimizer.step()
    return images, labels


def train_members(model, start, step_count, learning_rate, has_base=True, seed=0):
    """Return the updates from the arrays ``start``. Without a base, each member initialises its own head."""
    updates, options = [], {"base_model": start, "base_version": 0} if has_base else {}
    for index in range(MEMBER_COUNT):
        torch.manual_seed(100 * seed + index)
        load_model(model, start)
        if not has_base:
            model[-1].reset_parameters()
        classes = [(index * CLASS_COUNT // MEMBER_COUNT + offset) % CLASS_COUNT for offset in range(5)]
        samples = train_network(model, classes, index, step_count, learning_rate)
        updates.append(create_update(model, [samples], noise_seed=index, **options))
    return updates


@torch.no_grad()
def compute_accuracy(model, tensors):
    load_model(model, tensors)
    images, labels = draw_samples(range(CLASS_COUNT), 1000, MEMBER_COUNT)
    return (model.eval()(images).argmax(dim=1) == labels).float().mean().item()
