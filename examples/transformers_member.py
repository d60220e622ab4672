"""A member that fine-tunes a pretrained ``transformers`` image classifier for one round.

It needs ``pip install transformers pillow``. classes.txt lists the federation's classes, one per line.
A member keeps its images in one directory per class, and may lack most classes.

    python examples/transformers_member.py prepare --classes classes.txt --output-dir shared
    fedmerge federation create shelves --spec shared/spec.json --initial-model shared/initial.safetensors \\
        --members a,b,c --quorum 3 --deadline 36h --output-dir credentials
    python examples/transformers_member.py train --classes classes.txt --config credentials/a.toml --images a/
"""

import argparse
from pathlib import Path

import torch
from PIL import Image
from torch.utils.data import DataLoader, Dataset
from transformers import AutoImageProcessor, AutoModelForImageClassification

import fedmerge
import fedmerge.torch
from fedmerge.torch import recipe


class ImageDirectory(Dataset):
    def __init__(self, directory, class_names, processor):
        self.processor = processor
        self.samples = [
            (path, label)
            for label, name in enumerate(class_names)
            for path in sorted((directory / name).glob("*"))
            if path.suffix.lower() in Image.registered_extensions()
        ]

    def __len__(self):
        return len(self.samples)

    def __getitem__(self, index):
        path, label = self.samples[index]
        with Image.open(path) as image:
            pixel_values = self.processor(image.convert("RGB"), return_tensors="pt").pixel_values[0]
        return {"pixel_values": pixel_values, "labels": label}


def train_model(model, loader, class_counts, epoch_count):
    log_prior = recipe.compute_log_prior(class_counts).to(model.device)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.005, momentum=0.9)
    model.train()
    for _ in range(epoch_count):
        for batch in loader:
            optimizer.zero_grad()
            logits = model(pixel_values=batch["pixel_values"].to(model.device)).logits
            recipe.compute_loss(logits, batch["labels"].to(model.device), log_prior).backward()
            torch.nn.utils.clip_grad_norm_(model.parameters(), recipe.MAX_GRADIENT_NORM)
            optimizer.step()


def prepare_federation(arguments, model, processor, class_names):
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    example_input = processor(Image.new("RGB", (256, 256)), return_tensors="pt")
    fedmerge.torch.derive_spec(model, example_input).save(arguments.output_dir / "spec.json")
    # The classifier is new and random, so all members must start from this copy of it.
    fedmerge.torch.save_model(model, arguments.output_dir / "initial.safetensors")


def run_member(arguments, model, processor, class_names):
    dataset = ImageDirectory(arguments.images, class_names, processor)
    if not dataset:
        raise SystemExit(f"{arguments.images} holds no image in a directory named after a class.")
    loader = DataLoader(dataset, batch_size=32, shuffle=True)
    class_counts = torch.tensor([label for _, label in dataset.samples]).bincount(minlength=len(class_names))

    client = fedmerge.Client(arguments.config)
    version = client.get_latest_version()
    base_model = recipe.load_start_model(model, client, version)
    train_model(model, loader, class_counts, arguments.epochs)
    update = fedmerge.torch.create_update(
        model,
        loader,
        base_version=version,
        base_model=base_model,
        importance=client.get_federation().settings.importance,
        class_counts=class_counts,
    )
    version = client.wait_for_version(client.upload(update, wait=True))
    print(f"version {version.number}: {client.download_model(version)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare", help="write the spec and the initial model")
    prepare.add_argument("--output-dir", type=Path, required=True)
    prepare.set_defaults(run=prepare_federation)
    train = commands.add_parser("train", help="take part in one round")
    train.add_argument("--config", required=True, help="the member's credentials file")
    train.add_argument("--images", type=Path, required=True, help="has one subdirectory per class")
    train.add_argument("--epochs", type=int, default=3)
    train.set_defaults(run=run_member)
    for command in (prepare, train):
        command.add_argument("--classes", type=Path, required=True, help="one class name per line")
        command.add_argument("--model", default="microsoft/resnet-50", help="a hub name or a directory")
    arguments = parser.parse_args()

    lines = arguments.classes.read_text(encoding="utf-8-sig").splitlines()
    class_names = [line.strip() for line in lines if line.strip()]
    model = AutoModelForImageClassification.from_pretrained(
        arguments.model, num_labels=len(class_names), ignore_mismatched_sizes=True
    )
    model.to("cuda" if torch.cuda.is_available() else "cpu")
    arguments.run(arguments, model, AutoImageProcessor.from_pretrained(arguments.model), class_names)


if __name__ == "__main__":
    main()
