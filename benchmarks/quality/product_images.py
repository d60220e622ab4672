"""A quarter of a million small photographs of 1,000 look-alike products, and a small pretrained CNN."""

import torch
from torch import nn

from benchmarks.quality import fine_grained, training
from benchmarks.quality.artifacts import load_or_compute
from benchmarks.quality.datasets import FederatedData
from benchmarks.quality.models import create_convolution_block

CLASS_COUNT, IMAGE_SIZE, POSE_SCALE = 1000, 32, 0.5
PRETRAINING_SEED = 99


def render_product_images(seed, class_count, member_count, sample_count, image_size, has_cameras):
    """Training images are stored in bfloat16, to which the first convolution rounds them anyway."""
    data = fine_grained.create_fine_grained_data(
        seed,
        class_count,
        member_count,
        sample_count,
        test_count=10_000 // class_count,
        image_size=image_size,
        pose_scale=POSE_SCALE,
        has_cameras=has_cameras,
        member_test_count=fine_grained.MEMBER_TEST_COUNT,
    )
    return data.convert_to_tensors(torch.bfloat16)


def create_data(
    seed,
    class_count=CLASS_COUNT,
    member_count=10,
    sample_count=250_000,
    image_size=IMAGE_SIZE,
    has_cameras=False,
):
    options = class_count, member_count, sample_count, image_size, has_cameras
    return FederatedData.from_tensors(load_or_compute(render_product_images, seed, *options))


class ConvolutionalNetwork(nn.Module):
    def __init__(self, class_count):
        super().__init__()
        self.layers = nn.Sequential()
        for shape in ((3, 16, 3, 2), (16, 32, 3, 2), (32, 64, 3, 2)):
            self.layers.extend([create_convolution_block(*shape), nn.ReLU()])
        self.layers.extend([nn.Flatten(), nn.Linear(1024, 256, bias=False), nn.BatchNorm1d(256), nn.ReLU()])
        self.layers.extend([nn.Linear(256, 128, bias=False), nn.BatchNorm1d(128)])
        self.classifier = nn.Linear(128, class_count)

    def forward(self, inputs):
        return self.classifier(self.layers(inputs))


def pretrain_on_other_catalog():
    samples = fine_grained.create_fine_grained_data(
        PRETRAINING_SEED, CLASS_COUNT, 10, 50_000, test_count=10, image_size=IMAGE_SIZE, pose_scale=POSE_SCALE
    ).pool_members()
    return training.pretrain_backbone(
        ConvolutionalNetwork(CLASS_COUNT), samples, step_count=1500, batch_size=128
    )


def create_model(class_count):
    model = ConvolutionalNetwork(class_count)
    model.load_state_dict(load_or_compute(pretrain_on_other_catalog), strict=False)
    return model
