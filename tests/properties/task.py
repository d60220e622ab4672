"""The networks and the synthetic samples of a ``FederationPlan``."""

import torch
from torch import nn

from tests.scenario.task import AdaptedLinear

INPUT_WIDTH = 24
CHANNEL_COUNT = 4


class ResidualBlock(nn.Sequential):
    def forward(self, inputs):
        return inputs + super().forward(inputs)


class Network(nn.Module):
    def __init__(self, plan):
        super().__init__()
        self.backbone = nn.Sequential(*_create_layers(plan))
        feature_count = {"linear": INPUT_WIDTH, "convolution": 2 * plan.width}.get(plan.architecture)
        self.classifier = nn.Linear(feature_count or plan.width, plan.class_count)

    def forward(self, inputs):
        return self.classifier(self.backbone(inputs))


def _create_layers(plan):
    width = plan.width

    def create_block(layer):
        layer_norm = nn.GroupNorm(1, width) if plan.architecture == "convolution" else nn.LayerNorm(width)
        normalizations = {"none": nn.Identity(), "batch": nn.BatchNorm1d(width), "layer": layer_norm}
        return [layer, normalizations[plan.normalization], getattr(nn, plan.activation)()]

    if plan.architecture == "linear":
        return []
    if plan.architecture == "convolution":
        first, second = nn.Conv1d(CHANNEL_COUNT, width, 3), nn.Conv1d(width, width, 3)
        return [*create_block(first), *create_block(second), nn.Flatten()]
    linear = AdaptedLinear if plan.architecture == "adapters" else nn.Linear
    stem, block = create_block(linear(INPUT_WIDTH, width)), create_block(linear(width, width))
    if plan.architecture == "residual":
        return [*stem, ResidualBlock(*block, nn.Linear(width, width))]
    return [*stem, *block]


def create_initial_model(plan, class_means):
    model = Network(plan)
    if plan.initialization == "pretrained":
        optimizer = torch.optim.Adam(model.parameters(), 0.01)
        for _ in range(40):
            inputs, labels = draw_samples(plan, class_means, range(plan.class_count * 2 // 3), 64)
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs), labels).backward()
            optimizer.step()
    with torch.no_grad():
        for name, parameter in model.named_parameters():
            if plan.initialization == "zero_classifier" and name.startswith("classifier."):
                parameter.zero_()
            elif parameter.ndim > 1:
                parameter *= {"small": 0.1, "large": 3}.get(plan.initialization, 1)
    return model


def draw_samples(plan, class_means, classes, sample_count, is_member=False):
    """Return inputs and labels. A member's class frequencies spread 10-fold, and its inputs are shifted."""
    frequencies = 10 ** (is_member * torch.rand(len(classes)))
    labels = torch.tensor(list(classes))[torch.multinomial(frequencies, sample_count, replacement=True)]
    gains, offsets = is_member * plan.domain_shift * torch.randn(2, INPUT_WIDTH)
    inputs = (class_means[labels] + torch.randn(sample_count, INPUT_WIDTH)) * gains.exp() + offsets
    inputs = plan.input_scale * inputs + plan.input_offset
    return inputs.unflatten(1, (CHANNEL_COUNT, -1)) if plan.architecture == "convolution" else inputs, labels
