"""Transfers, storage and CPU time of pretrained models with frozen layers, through a local cluster.

    python -m benchmarks.reduced_updates [--models lora frozen-resnet] [--samples 256]

It uses only the interface that earlier releases have too. docs/member/frozen-layers.md has the results.
"""

import argparse
import tempfile
import time
from pathlib import Path

import peft
import torch
import transformers

from benchmarks.quality.pretrained import PretrainedResNet
from fedmerge import Client, OperatorClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.torch import create_update, derive_spec, load_model, save_model

CLASS_COUNT, BATCH_SIZE, IMAGE_SIZE = 50, 16, 56


def create_lora_model():
    model = transformers.AutoModelForImageClassification.from_pretrained(
        "facebook/dinov2-small", num_labels=CLASS_COUNT
    )
    config = peft.LoraConfig(r=8, target_modules="all-linear", modules_to_save=["classifier"])
    return peft.get_peft_model(model, config)


def create_frozen_resnet():
    """Its BatchNorm statistics still change, as they do by default in PyTorch."""
    model = PretrainedResNet(CLASS_COUNT, "timm/resnet18.a1_in1k", (2, 2, 2, 2)).requires_grad_(False)
    model.classifier.requires_grad_()
    return model


MODELS = {"lora": create_lora_model, "frozen-resnet": create_frozen_resnet}


def create_batches(sample_count):
    images, labels = torch.randn(sample_count, 3, IMAGE_SIZE, IMAGE_SIZE), torch.arange(sample_count)
    return list(zip(images.split(BATCH_SIZE), (labels % CLASS_COUNT).split(BATCH_SIZE), strict=True))


def train_model(model, batches):
    optimizer = torch.optim.AdamW(model.train().parameters(), 1e-4)
    for images, labels in batches:
        optimizer.zero_grad()
        output = model(images)
        torch.nn.functional.cross_entropy(getattr(output, "logits", output), labels).backward()
        optimizer.step()


def measure_stored_bytes(directory):
    """Count one replica of each chunk."""
    return sum({path.name: path.stat().st_size for path in directory.rglob("chunks/chunks/*")}.values())


def measure_round(operator, directory, name, sample_count):
    model = MODELS[name]()
    spec = derive_spec(model, create_batches(2)[0][0])
    save_model(model, directory / "initial")
    paths = operator.create_federation(name, spec, [*"abc"], 3, 3600, directory / name, directory / "initial")
    other_bytes = measure_stored_bytes(directory)
    for client in map(Client, paths.values()):
        base, batches = client.get_version(), create_batches(sample_count)
        base_path = client.download_model(base)
        load_model(model, base_path)
        train_model(model, batches[:2])
        start = time.process_time()
        update = create_update(model, batches, base_version=base, base_model=base_path)
        seconds, size = time.process_time() - start, sum(array.nbytes for array in update.arrays.values())
        print(f"{name}: create_update {seconds:.1f} CPU-s, upload {size / 1e6:.2f} MB", flush=True)
        receipt = client.upload(update)
        other_bytes += size
    start, remaining_bytes = time.monotonic(), []
    version = client.wait_for_version(receipt)
    seconds = time.monotonic() - start
    client.download_model(version, on_progress=lambda done, total: remaining_bytes.append(total - done))
    print(f"{name}: publication {seconds:.1f} s, download {max(remaining_bytes) / 1e6:.2f} MB", flush=True)
    version_bytes = measure_stored_bytes(directory) - other_bytes
    print(f"{name}: stored version with its side outputs {version_bytes / 1e6:.2f} MB", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--models", nargs="+", choices=MODELS, default=list(MODELS))
    parser.add_argument("--samples", type=int, default=256, help="images per member")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    with (
        tempfile.TemporaryDirectory() as root,
        LocalCluster(Path(root, "cluster"), 2, thread_count=1) as cluster,
    ):
        for name in arguments.models:
            measure_round(OperatorClient(cluster.operator_config_path), Path(root), name, arguments.samples)


if __name__ == "__main__":
    main()
