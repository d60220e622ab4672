"""A member's unattended training script, which runs unchanged with the SDK of either release.

``python member_program.py derive KIND DIRECTORY`` writes the spec and the initial model, and
``python member_program.py train KIND CREDENTIALS_FILE`` trains until it reaches the point that the file
``crash-point`` names. It prints one JSON event per line.
"""

import json
import os
import signal
import sys
import zlib
from pathlib import Path

import torch
from torch import nn
from torch.nn import functional

import fedmerge.torch

CLASS_NAMES = [f"product-{index}" for index in range(12)]
_INPUT_WIDTH = 24
_HIDDEN_WIDTH = 128  # The new SDK sends such a square matrix as an 8-bit change.
_RETRY_TIMEOUT_SECONDS = 120
_ROLLBACK_ERROR_CODES = ("round_cancelled", "base_version_too_old")


class Network(nn.Module):
    def __init__(self, head_kind):
        super().__init__()
        stem = nn.Linear(_INPUT_WIDTH, _HIDDEN_WIDTH), nn.BatchNorm1d(_HIDDEN_WIDTH), nn.ReLU()
        self.backbone = nn.Sequential(*stem, nn.Linear(_HIDDEN_WIDTH, _HIDDEN_WIDTH), nn.ReLU())
        self.classifier = nn.Linear(_HIDDEN_WIDTH, len(CLASS_NAMES), bias=head_kind == "linear")

    def forward(self, inputs):
        features = self.backbone(inputs)
        if self.classifier.bias is not None:
            return self.classifier(features)
        return 10 * functional.linear(*map(functional.normalize, (features, self.classifier.weight)))


def draw_batches(seed, batch_count, skew):
    """The class frequencies spread by the factor ``skew``."""
    means = torch.randn(len(CLASS_NAMES), _INPUT_WIDTH, generator=torch.Generator().manual_seed(0))
    torch.manual_seed(seed)
    labels = torch.multinomial(skew ** torch.rand(len(CLASS_NAMES)), 64 * batch_count, replacement=True)
    inputs = means[labels] + 1.5 * torch.randn(len(labels), _INPUT_WIDTH)
    return list(zip(inputs.split(64), labels.split(64), strict=True))


def get_class_names(head_kind):
    """Release 0.3.0 has no catalog for a cosine head."""
    return CLASS_NAMES if head_kind == "linear" else None


def write_spec(head_kind, directory):
    torch.manual_seed(0)
    model, inputs = Network(head_kind), torch.randn(8, _INPUT_WIDTH)
    spec = fedmerge.torch.derive_spec(model, inputs, class_names=get_class_names(head_kind))
    spec.save(directory / "spec.json")
    fedmerge.torch.save_model(model, directory / "initial.safetensors")


def print_event(kind, **fields):
    print(json.dumps({"kind": kind, "source": fedmerge.__file__, **fields}), flush=True)


def train_rounds(head_kind, config_path):
    crash_path, checkpoint_path = config_path.with_name("crash-point"), config_path.with_name("checkpoint")

    def crash_at(point):
        if crash_path.exists() and crash_path.read_text() == point:
            crash_path.unlink()
            os.kill(os.getpid(), signal.SIGKILL)

    def upload_and_record(*arguments, **options):
        crash_at("before_upload")
        receipt = upload(*arguments, **options)
        print_event("receipt", round=receipt.round, digest=receipt.digest)
        crash_at("after_upload")
        return receipt

    client = fedmerge.Client(config_path, retry_timeout_seconds=_RETRY_TIMEOUT_SECONDS)
    upload, client.upload = client.upload, upload_and_record
    model, seed = Network(head_kind), zlib.crc32(config_path.stem.encode())
    batches, held_out = draw_batches(seed, 20, skew=10), draw_batches(1, 16, skew=1)
    options = {"class_names": get_class_names(head_kind), "validation_loader": held_out}
    member = fedmerge.torch.Member(client, model, batches, **options)
    while True:
        number = member.start_round().number
        with torch.no_grad():
            inputs, labels = map(torch.cat, zip(*held_out, strict=True))
            accuracy = (model.eval()(inputs).argmax(1) == labels).float().mean().item()
        optimizer, first_step = torch.optim.AdamW(model.parameters(), 0.002), 0
        member.attach_optimizer(optimizer)
        checkpoint = torch.load(checkpoint_path, weights_only=False) if checkpoint_path.exists() else {}
        if checkpoint.get("version") == number:
            model.load_state_dict(checkpoint["model"])
            optimizer.load_state_dict(checkpoint["optimizer"])
            first_step = len(batches) // 2
        print_event("start", version=number, accuracy=accuracy, is_resumed=first_step > 0)
        model.train()
        for step in range(first_step, len(batches)):
            if step == len(batches) // 2:
                states = {"model": model.state_dict(), "optimizer": optimizer.state_dict()}
                torch.save(states | {"version": number}, checkpoint_path)
                crash_at("training")
            optimizer.zero_grad()
            member.compute_loss(model(batches[step][0]), batches[step][1]).backward()
            optimizer.step()
        try:
            member.finish_round()
        except fedmerge.FedmergeError as error:
            if error.code not in _ROLLBACK_ERROR_CODES:
                raise
        crash_at("between_rounds")


if __name__ == "__main__":
    torch.set_num_threads(1)
    {"derive": write_spec, "train": train_rounds}[sys.argv[1]](sys.argv[2], Path(sys.argv[3]))
