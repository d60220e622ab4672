"""``product-images`` at a tenth of the cost: 20 x 20 photographs of 300 products, for a CNN and a ViT."""

import torch
from torch import nn
from torch.nn import functional

from benchmarks.quality import fine_grained, training
from benchmarks.quality.artifacts import load_or_compute
from benchmarks.quality.datasets import FederatedData
from benchmarks.quality.models import create_convolution_block
from benchmarks.quality.pretrained import TransformerBlock
from benchmarks.quality.product_images import PRETRAINING_SEED

CLASS_COUNT, MEMBER_COUNT, IMAGE_SIZE, POSE_SCALE = 300, 10, 20, 0.35
COSINE_SCALE = 30.0


def render_small_images(seed, sample_count, member_count):
    data = fine_grained.create_fine_grained_data(
        seed,
        CLASS_COUNT,
        member_count,
        sample_count,
        30,
        image_size=IMAGE_SIZE,
        pose_scale=POSE_SCALE,
        member_test_count=fine_grained.MEMBER_TEST_COUNT,
    )
    return data.convert_to_tensors()


def create_data(seed, sample_count=60_000, member_count=MEMBER_COUNT):
    return FederatedData.from_tensors(load_or_compute(render_small_images, seed, sample_count, member_count))


class SmallCnn(nn.Module):
    def __init__(self, class_count):
        super().__init__()
        self.layers = nn.Sequential()
        for shape in ((3, 16, 3, 2), (16, 32, 3, 2), (32, 48, 3, 2)):
            self.layers.extend([create_convolution_block(*shape), nn.ReLU()])
        self.layers.extend([nn.Flatten(), nn.Linear(432, 128, bias=False), nn.BatchNorm1d(128), nn.ReLU()])
        self.layers.extend([nn.Linear(128, 64, bias=False), nn.BatchNorm1d(64)])
        self.classifier = nn.Linear(64, class_count)

    def forward(self, inputs):
        return self.classifier(self.layers(inputs))


class CosineClassifier(nn.Linear):
    """For features of norm 1."""

    def forward(self, features):
        return COSINE_SCALE * functional.linear(features, functional.normalize(self.weight))


class SmallCosineCnn(SmallCnn):
    def __init__(self, class_count):
        super().__init__(class_count)
        self.classifier = CosineClassifier(64, class_count, bias=False)

    def forward(self, inputs):
        return self.classifier(functional.normalize(self.layers(inputs)))


class SmallVit(nn.Module):
    def __init__(self, class_count, width=48):
        super().__init__()
        self.projection = nn.Conv2d(3, width, 5, 5)
        self.positions = nn.Parameter(0.2 * torch.randn(16, width))
        self.layers = nn.Sequential(*(TransformerBlock(width, 2) for _ in range(2)))
        for block in self.layers:
            block.fc1, block.fc2 = nn.Linear(width, 2 * width), nn.Linear(2 * width, width)
        self.norm, self.classifier = nn.LayerNorm(width), nn.Linear(width, class_count)

    def forward(self, inputs):
        tokens = self.projection(inputs).flatten(2).transpose(1, 2) + self.positions
        return self.classifier(self.norm(self.layers(tokens).mean(dim=1)))


def pretrain_on_small_images(model_type, step_count):
    samples = create_data(PRETRAINING_SEED, 30_000).pool_members()
    return training.pretrain_backbone(model_type(CLASS_COUNT), samples, step_count, batch_size=96)


def create_model(class_count, model_type, pretraining_step_count):
    model = model_type(class_count)
    state = load_or_compute(pretrain_on_small_images, model_type, pretraining_step_count)
    model.load_state_dict(state, strict=False)
    return model
