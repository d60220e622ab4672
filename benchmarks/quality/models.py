"""The architectures that are trained from scratch."""

import torch
from torch import nn

from benchmarks.quality.datasets import SHELF_IMAGE_SIZE


def create_mlp(class_count):
    return nn.Sequential(
        nn.Linear(64, 256), nn.ReLU(), nn.Linear(256, 256), nn.ReLU(), nn.Linear(256, class_count)
    )


def create_convolution_block(input_count, output_count, kernel_size, stride):
    return nn.Sequential(
        nn.Conv2d(input_count, output_count, kernel_size, stride, kernel_size // 2, bias=False),
        nn.BatchNorm2d(output_count),
    )


def create_cnn(class_count):
    return nn.Sequential(
        create_convolution_block(1, 16, 5, 2),
        nn.ReLU(),
        create_convolution_block(16, 32, 3, 2),
        nn.ReLU(),
        nn.Flatten(),
        nn.Linear(32 * 7 * 7, 64),
        nn.ReLU(),
        nn.Linear(64, class_count),
    )


class ResidualBlock(nn.Module):
    def __init__(self, input_count, output_count, stride):
        super().__init__()
        self.first = create_convolution_block(input_count, output_count, 3, stride)
        self.second = create_convolution_block(output_count, output_count, 3, 1)
        self.shortcut = (
            nn.Identity() if stride == 1 else create_convolution_block(input_count, output_count, 1, stride)
        )

    def forward(self, inputs):
        return torch.relu(self.second(torch.relu(self.first(inputs))) + self.shortcut(inputs))


def create_resnet(class_count):
    return nn.Sequential(
        create_convolution_block(3, 16, 3, 2),
        nn.ReLU(),
        ResidualBlock(16, 16, 1),
        ResidualBlock(16, 32, 2),
        ResidualBlock(32, 64, 2),
        nn.AdaptiveAvgPool2d(1),
        nn.Flatten(),
        nn.Linear(64, class_count),
    )


def create_vit(class_count):
    from transformers import ViTConfig, ViTForImageClassification  # The import takes seconds.

    config = ViTConfig(
        hidden_size=48,
        num_hidden_layers=2,
        num_attention_heads=3,
        intermediate_size=96,
        image_size=SHELF_IMAGE_SIZE,
        patch_size=4,
        num_labels=class_count,
        initializer_range=0.1,  # About 1 / sqrt(width); the default of 0.02 suits width 768.
    )
    return ViTForImageClassification(config)


class CatalogNetwork(nn.Module):
    """A residual block that adapts 64 pretrained features, and a classifier."""

    def __init__(self, class_count):
        super().__init__()
        self.adapter = nn.Sequential(nn.Linear(64, 256), nn.ReLU(), nn.Linear(256, 64))
        self.classifier = nn.Linear(64, class_count)

    def forward(self, inputs):
        return self.classifier(inputs + self.adapter(inputs))
