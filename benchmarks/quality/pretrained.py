"""The first stages of pretrained backbones, each with a new classifier. Deeper stages are too slow on a CPU.

Module names follow the checkpoints. With ``BACKBONE_DIRECTORY`` set, the tensors in use are stored in that
directory at the first download and then read from it, so that a machine without network access can run.
"""

import math
import os
from pathlib import Path

import torch
from huggingface_hub import hf_hub_download
from safetensors import safe_open
from safetensors.torch import save_file
from torch import nn
from torch.nn import functional

from benchmarks.quality.fine_grained import IMAGE_SIZE


def read_checkpoint(repository, names):
    directory = os.environ.get("BACKBONE_DIRECTORY")
    local_path = directory and Path(directory, f"{repository.replace('/', '--')}.safetensors")
    is_stored = local_path and local_path.exists()
    with safe_open(
        local_path if is_stored else hf_hub_download(repository, "model.safetensors"), "pt"
    ) as file:
        tensors = {name: file.get_tensor(name) for name in names}
    if local_path and not is_stored:
        local_path.parent.mkdir(parents=True, exist_ok=True)
        save_file(tensors, local_path)
    return tensors


def list_backbone_names(model):
    return [name for name in model.state_dict() if not name.startswith("classifier.")]


class ResNetBlock(nn.Module):
    """Two 3 x 3 convolutions, or with ``is_bottleneck`` three that expand ``width`` four times."""

    def __init__(self, input_count, width, stride, is_bottleneck):
        super().__init__()
        if is_bottleneck:
            shapes = [(input_count, width, 1, 1), (width, width, 3, stride), (width, 4 * width, 1, 1)]
        else:
            shapes = [(input_count, width, 3, stride), (width, width, 3, 1)]
        self.depth, self.output_count = len(shapes), shapes[-1][1]
        for index, shape in enumerate(shapes, start=1):
            self.add_module(f"conv{index}", nn.Conv2d(*shape, padding=shape[2] // 2, bias=False))
            self.add_module(f"bn{index}", nn.BatchNorm2d(shape[1]))
        self.downsample = nn.Sequential()
        if input_count != self.output_count:
            self.downsample.append(nn.Conv2d(input_count, self.output_count, 1, stride, bias=False))
            self.downsample.append(nn.BatchNorm2d(self.output_count))

    def forward(self, inputs):
        features = self.bn1(self.conv1(inputs))
        for index in range(2, self.depth + 1):
            features = getattr(self, f"bn{index}")(getattr(self, f"conv{index}")(torch.relu(features)))
        return torch.relu(features + self.downsample(inputs))


class PretrainedResNet(nn.Module):
    def __init__(self, class_count, repository, block_counts, is_bottleneck=False):
        super().__init__()
        self.conv1, self.bn1 = nn.Conv2d(3, 64, 7, 2, 3, bias=False), nn.BatchNorm2d(64)
        self.stage_count, channel_count = len(block_counts), 64
        for stage, block_count in enumerate(block_counts):
            blocks = nn.Sequential()
            for index in range(block_count):
                stride = 2 if stage > 0 and index == 0 else 1
                blocks.append(ResNetBlock(channel_count, 64 * 2**stage, stride, is_bottleneck))
                channel_count = blocks[-1].output_count
            self.add_module(f"layer{stage + 1}", blocks)
        self.classifier = nn.Linear(channel_count, class_count)
        self.load_state_dict(read_checkpoint(repository, list_backbone_names(self)), strict=False)

    def forward(self, inputs):
        features = torch.relu(self.bn1(self.conv1(inputs.expand(-1, 3, -1, -1))))
        features = functional.max_pool2d(features, 3, 2, 1)
        for stage in range(self.stage_count):
            features = getattr(self, f"layer{stage + 1}")(features)
        return self.classifier(features.mean(dim=(2, 3)))


def create_resnet18(class_count, block_counts=(2, 2, 2)):
    return PretrainedResNet(class_count, "timm/resnet18.a1_in1k", block_counts)


def create_resnet50(class_count, block_counts=(3, 4)):
    return PretrainedResNet(class_count, "timm/resnet50.a1_in1k", block_counts, is_bottleneck=True)


class TransformerBlock(nn.Module):
    def __init__(self, width, head_count):
        super().__init__()
        self.head_count = head_count
        self.norm1, self.norm2 = nn.LayerNorm(width, 1e-6), nn.LayerNorm(width, 1e-6)
        self.query, self.key, self.value, self.dense = (nn.Linear(width, width) for _ in range(4))
        self.fc1, self.fc2 = nn.Linear(width, 4 * width), nn.Linear(4 * width, width)
        self.layer_scale1, self.layer_scale2 = (
            nn.Parameter(torch.ones(width)),
            nn.Parameter(torch.ones(width)),
        )

    def forward(self, tokens):
        normalized = self.norm1(tokens)
        heads = [
            layer(normalized).float().unflatten(2, (self.head_count, -1)).transpose(1, 2)
            for layer in (self.query, self.key, self.value)
        ]
        with torch.autocast(tokens.device.type, enabled=False):  # The bfloat16 CPU kernel is 10 times slower.
            attended = functional.scaled_dot_product_attention(*heads).transpose(1, 2).flatten(2)
        tokens = tokens + self.layer_scale1 * self.dense(attended)
        return tokens + self.layer_scale2 * self.fc2(functional.gelu(self.fc1(self.norm2(tokens))))


class PretrainedViT(nn.Module):
    """The first 3 blocks of DINOv2 ViT-S/14 on 16 patches. The classifier reads the mean of the tokens."""

    def __init__(self, class_count):
        super().__init__()
        width, grid_size = 384, IMAGE_SIZE // 14
        self.projection = nn.Conv2d(3, width, 14, 14)
        self.cls_token = nn.Parameter(torch.zeros(1, 1, width))
        self.position_embeddings = nn.Parameter(torch.zeros(1, 1 + grid_size**2, width))
        self.layer = nn.Sequential(*(TransformerBlock(width, 6) for _ in range(3)))
        names = {self.convert_name(name): name for name in self.state_dict()}
        state = {
            names[key]: tensor for key, tensor in read_checkpoint("facebook/dinov2-small", names).items()
        }
        first, patches = state["position_embeddings"].tensor_split([1], dim=1)
        patches = patches.mT.unflatten(2, (math.isqrt(patches.shape[1]), -1))
        patches = functional.interpolate(patches, grid_size, mode="bicubic").flatten(2).mT
        self.load_state_dict(state | {"position_embeddings": torch.cat([first, patches], dim=1)})
        self.norm, self.classifier = nn.LayerNorm(width), nn.Linear(width, class_count)

    @staticmethod
    def convert_name(name):
        """Return the checkpoint's name for the tensor ``name``."""
        if not name.startswith("layer."):
            return "embeddings." + name.replace("projection", "patch_embeddings.projection")
        _, index, module, *suffix = name.split(".")
        prefixes = dict.fromkeys(("query", "key", "value"), "attention.attention.")
        prefixes |= {"dense": "attention.output.", "fc1": "mlp.", "fc2": "mlp."}
        return (
            f"encoder.layer.{index}.{prefixes.get(module, '')}{module}.{suffix[0] if suffix else 'lambda1'}"
        )

    def forward(self, inputs):
        patches = self.projection(inputs).flatten(2).transpose(1, 2)
        tokens = torch.cat([self.cls_token.expand(len(inputs), -1, -1), patches], dim=1)
        return self.classifier(self.norm(self.layer(tokens + self.position_embeddings)).mean(dim=1))
