"""A quarter of a million small photographs of 1,000 look-alike products, and a small pretrained CNN."""

from torch import nn

from benchmarks.quality import fine_grained, training
from benchmarks.quality.artifacts import load_or_compute
from benchmarks.quality.datasets import FederatedData, Samples
from benchmarks.quality.models import create_convolution_block

CLASS_COUNT, IMAGE_SIZE = 1000, 32
PRETRAINING_SEED = 99


def render_catalog(seed, sample_count):
    return fine_grained.create_fine_grained_data(
        seed, CLASS_COUNT, 10, sample_count, test_count=10, image_size=IMAGE_SIZE, pose_scale=0.5
    )


def render_product_images(seed):
    """Training images are stored in bfloat16, to which the first convolution rounds them anyway."""
    data = render_catalog(seed, 250_000)
    return [
        *((samples.inputs.bfloat16(), samples.labels) for samples in data.members),
        (data.test.inputs, data.test.labels),
    ]


def create_data(seed):
    *members, test = (Samples(*tensors) for tensors in load_or_compute(render_product_images, seed))
    return FederatedData(members, test, CLASS_COUNT)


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
    samples = render_catalog(PRETRAINING_SEED, 50_000).pool_members()
    return training.pretrain_backbone(
        ConvolutionalNetwork(CLASS_COUNT), samples, step_count=1500, batch_size=128
    )


def create_model(class_count):
    model = ConvolutionalNetwork(class_count)
    model.load_state_dict(load_or_compute(pretrain_on_other_catalog), strict=False)
    return model
