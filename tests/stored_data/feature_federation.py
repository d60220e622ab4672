"""A federation with a cosine head, 8-bit changes, reference inputs and a training configuration."""

import safetensors.torch
import torch
from torch import nn

from benchmarks.heads.models import CosineHead
from fedmerge.torch import Member, derive_spec, save_model
from tests.stored_data.member_federation import CLASS_NAMES
from tests.support.federations import start_federation
from tests.support.operators import add_operator
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

MEMBER_COUNT = 3
TRAINING_CONFIG = {"learning_rate": 0.002}
ATTACHMENT_NAME, ATTACHMENT_CONTENT = "preprocessing.txt", b"resize 224"
_WIDTH = 128  # The smallest square matrix that is sent as an 8-bit change.


def create_model():
    torch.manual_seed(0)
    model = nn.Sequential(
        nn.Linear(_WIDTH, _WIDTH), nn.ReLU(), nn.Linear(_WIDTH, 8), CosineHead(8, len(CLASS_NAMES), 10.0)
    )
    model[0].weight.data = model[0].weight.sign() / 16  # It compresses well.
    return model


def create_batches(seed):
    generator, labels = torch.Generator().manual_seed(seed), torch.arange(32) % len(CLASS_NAMES)
    return [
        (3 * torch.eye(_WIDTH)[labels] + torch.rand(32, _WIDTH, generator=generator), labels)
        for _ in range(6)
    ]


def train_member(client, seed):
    """Run one round with a new ``Member``, as a new process would. Return the receipt."""
    model, batches = create_model(), create_batches(seed)
    member = Member(client, model, batches, class_names=CLASS_NAMES)
    member.start_round()
    assert member.get_attachment(ATTACHMENT_NAME) == ATTACHMENT_CONTENT
    member.attach_optimizer(
        optimizer := torch.optim.AdamW(model.parameters(), member.training_config["learning_rate"])
    )
    for inputs, labels in batches:
        optimizer.zero_grad()
        member.compute_loss(model(inputs), labels).backward()
        optimizer.step()
    return member.finish_round(importance_sample_count=8)  # Factors of a low rank keep the archive small.


def fill_feature_federation(cluster, directory):
    """Publish two versions, and leave the upload of ``member-00`` in the open round."""
    model, inputs = create_model(), create_batches(99)[0][0][:8]
    save_model(model, directory / "initial.safetensors")
    safetensors.torch.save_file({"inputs": inputs.half()}, directory / "reference.safetensors")
    (directory / ATTACHMENT_NAME).write_bytes(ATTACHMENT_CONTENT)
    federation = start_federation(
        cluster,
        directory,
        MEMBER_COUNT,
        spec=derive_spec(model, inputs, class_names=CLASS_NAMES),
        importance="kronecker",
        initial_model=directory / "initial.safetensors",
        max_rounds_per_week=100,
        reference_inputs=directory / "reference.safetensors",
        training_config=TRAINING_CONFIG,
        attachments=[directory / ATTACHMENT_NAME],
    )
    operator, clients = federation.operator, list(federation.clients.values())
    add_operator(operator, "inspector", "auditor", directory)
    operator.add_read_only_token("member-01", directory / "stores")
    for round_index in range(2):
        receipts = [train_member(client, index) for index, client in enumerate(clients)]
        manifest = clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS).manifest
        assert manifest.model_change_digest and manifest.reference_inputs_digest
        operator.add_classes([f"added-{round_index}"])
    return federation, {"open_round_receipt": train_member(clients[0], 0).model_dump()}
