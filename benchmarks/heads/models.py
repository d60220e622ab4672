"""Classifier heads, written as their usual implementations are."""

import math

import torch
from torch import nn
from torch.nn import functional
from torch.nn.utils.parametrizations import weight_norm


class CosineHead(nn.Module):
    def __init__(self, feature_count, class_count, scale):
        super().__init__()
        self.weight, self.scale = nn.Parameter(0.1 * torch.randn(class_count, feature_count)), scale

    def forward(self, features):
        return self.scale * functional.linear(
            functional.normalize(features), functional.normalize(self.weight)
        )


class TemperatureHead(nn.Module):
    """A cosine head with one column per class and a learned logarithm of the scale."""

    def __init__(self, feature_count, class_count):
        super().__init__()
        self.kernel = nn.Parameter(0.1 * torch.randn(feature_count, class_count))
        self.log_scale = nn.Parameter(torch.tensor(math.log(30)))

    def forward(self, features):
        features = features / features.norm(dim=1, keepdim=True)
        return self.log_scale.exp() * features @ (self.kernel / self.kernel.norm(dim=0))


class ArcFaceHead(CosineHead):
    def __init__(self, feature_count, class_count, scale=30.0, margin=0.2):
        super().__init__(feature_count, class_count, scale)
        self.margin, self.out_features = margin, class_count

    def forward(self, features, labels):
        cosines = functional.linear(functional.normalize(features), functional.normalize(self.weight))
        sines = (1 - cosines.square()).clamp(min=1e-6).sqrt()
        shifted = cosines * math.cos(self.margin) - sines * math.sin(self.margin)
        return self.scale * torch.where(functional.one_hot(labels, self.out_features) > 0, shifted, cosines)


class ScaledHead(nn.Linear):
    def forward(self, features):
        return super().forward(functional.normalize(features)) / 0.1


HEADS = {
    "linear": nn.Linear,
    "scaled": ScaledHead,
    "weight_norm": lambda *sizes: weight_norm(nn.Linear(*sizes)),
    "convolution": lambda *sizes: nn.Sequential(
        nn.Unflatten(1, (-1, 1, 1)), nn.Conv2d(*sizes, 1), nn.Flatten()
    ),
    "cosine_16": lambda *sizes: CosineHead(*sizes, 16.0),
    "cosine": lambda *sizes: CosineHead(*sizes, 30.0),
    "temperature": TemperatureHead,
    "arcface": ArcFaceHead,
    "arcface_64": lambda *sizes: ArcFaceHead(*sizes, 64.0, 0.5),
}


class Classifier(nn.Module):
    def __init__(self, backbone, head):
        super().__init__()
        self.backbone, self.head = backbone, head

    def forward(self, inputs):
        return self.head(self.backbone(inputs))

    def compute_training_logits(self, inputs, labels):
        return self(inputs)


class MarginClassifier(Classifier):
    def forward(self, inputs, labels):
        return self.head(self.backbone(inputs), labels)

    def compute_training_logits(self, inputs, labels):
        return self(inputs, labels)


def create_classifier(backbone, head):
    return (MarginClassifier if isinstance(head, ArcFaceHead) else Classifier)(backbone, head)
