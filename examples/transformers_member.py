"""A member that fine-tunes a pretrained ``transformers`` image classifier for one round.

It needs ``pip install transformers pillow``. classes.txt lists the federation's classes, one per line.
A member keeps its images in one directory per class, and may lack most classes. Run ``train`` once per round.

    python examples/transformers_member.py prepare --classes classes.txt --output-dir shared
    fedmerge federation create shelves --spec shared/spec.json --initial-model shared/initial.safetensors \\
        --members a,b,c --quorum 3 --deadline 36h --output-dir credentials
    python examples/transformers_member.py train --config credentials/a.toml --images a/
"""

import argparse
from pathlib import Path

import torch
from PIL import Image
from torch.utils.data import DataLoader, Dataset
from transformers import AutoImageProcessor, AutoModelForImageClassification

import fedmerge
import fedmerge.torch


class ImageDirectory(Dataset):
    """Label i is the subdirectory ``class_names[i]``. With ``targets``, counting labels needs no pass."""

    def __init__(self, directory, processor):
        self.processor = processor
        suffixes = Image.registered_extensions()
        self.paths = [path for path in sorted(directory.glob("*/*")) if path.suffix.lower() in suffixes]
        self.class_names = sorted({path.parent.name for path in self.paths})
        labels = {name: label for label, name in enumerate(self.class_names)}
        self.targets = [labels[path.parent.name] for path in self.paths]

    def __len__(self):
        return len(self.paths)

    def __getitem__(self, index):
        with Image.open(self.paths[index]) as image:
            pixel_values = self.processor(image.convert("RGB"), return_tensors="pt").pixel_values[0]
        return {"pixel_values": pixel_values, "labels": self.targets[index]}


def load_pretrained_model(name, class_count):
    model = AutoModelForImageClassification.from_pretrained(
        name, num_labels=class_count, ignore_mismatched_sizes=True
    )
    return model.to("cuda" if torch.cuda.is_available() else "cpu")


def prepare_federation(arguments, processor):
    lines = arguments.classes.read_text(encoding="utf-8-sig").splitlines()
    class_names = [line.strip() for line in lines if line.strip()]
    model = load_pretrained_model(arguments.model, len(class_names))
    example_input = processor(Image.new("RGB", (256, 256)), return_tensors="pt")
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    spec = fedmerge.torch.derive_spec(model, example_input, class_names=class_names)
    spec.save(arguments.output_dir / "spec.json")
    # The classifier is new and random, so all members must start from this copy of it.
    fedmerge.torch.save_model(model, arguments.output_dir / "initial.safetensors")


def run_member(arguments, processor):
    dataset = ImageDirectory(arguments.images, processor)
    if not dataset:
        raise SystemExit(f"{arguments.images} holds no image in a directory named after a class.")
    loader, client = DataLoader(dataset, batch_size=32, shuffle=True), fedmerge.Client(arguments.config)
    model = load_pretrained_model(arguments.model, client.get_spec().class_count)

    member = fedmerge.torch.Member(client, model, loader, class_names=dataset.class_names)
    member.start_round()
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4)
    scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, 1.0, 0.0, arguments.epochs * len(loader))
    member.attach_optimizer(optimizer)
    model.train()
    for _ in range(arguments.epochs):
        for batch in loader:
            optimizer.zero_grad()
            logits = model(pixel_values=batch["pixel_values"].to(model.device)).logits
            member.compute_loss(logits, batch["labels"]).backward()
            optimizer.step()
            scheduler.step()
    print(f"Uploaded to round {member.finish_round().round}.")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare", help="write the spec and the initial model")
    prepare.add_argument("--output-dir", type=Path, required=True)
    prepare.add_argument("--classes", type=Path, required=True, help="one class name per line")
    prepare.set_defaults(run=prepare_federation)
    train = commands.add_parser("train", help="take part in one round")
    train.add_argument("--config", required=True, help="the member's credentials file")
    train.add_argument("--images", type=Path, required=True, help="has one subdirectory per class")
    train.add_argument("--epochs", type=int, default=3)
    train.set_defaults(run=run_member)
    for command in (prepare, train):
        command.add_argument("--model", default="microsoft/resnet-50", help="a hub name or a directory")
    arguments = parser.parse_args()

    arguments.run(arguments, AutoImageProcessor.from_pretrained(arguments.model))


if __name__ == "__main__":
    main()
