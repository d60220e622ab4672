"""A federation of real ``Member`` objects, whose rounds have every kind of input."""

import torch
from torch import nn

from fedmerge.formats.tensor_file import write_model_file
from fedmerge.torch import Member, create_update, derive_spec, load_model
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

MEMBER_COUNT = 6
CLASS_NAMES = ("apple", "bread", "cheese", "dates")


def create_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(4, 8), nn.BatchNorm1d(8), nn.ReLU(), nn.Linear(8, len(CLASS_NAMES)))


def create_batches(seed):
    generator, labels = torch.Generator().manual_seed(seed), torch.arange(32) % len(CLASS_NAMES)
    return [(2 * torch.eye(4)[labels] + torch.rand(32, 4, generator=generator), labels) for _ in range(8)]


def train_member(client, seed, learning_rate=0.05, weight_scale=1):
    """Run one round with a new ``Member``, as a new process would. Return the receipt."""
    model, batches = create_model(), create_batches(seed)
    member = Member(client, model, batches, class_names=CLASS_NAMES, validation_loader=create_batches(99))
    member.start_round()
    optimizer = torch.optim.SGD(model.parameters(), learning_rate)
    member.attach_optimizer(optimizer)
    for inputs, labels in batches:
        optimizer.zero_grad()
        member.compute_loss(model(inputs), labels).backward()
        optimizer.step()
    model[0].weight.data *= weight_scale
    return member.finish_round()


def upload_late_update(client, base_number, importance):
    model, spec, base = create_model(), client.get_spec(), client.get_version(base_number)
    base_model, options = client.download_model(base), {"class_names": CLASS_NAMES, "spec": spec}
    load_model(model, base_model, **options)
    with torch.no_grad():
        model[0].weight.mul_(1.02)
    options |= {"base_version": base, "base_model": base_model, "importance": importance}
    client.upload(create_update(model, create_batches(5), **options))


def fill_member_federation(cluster, directory, importance):
    """Publish four versions, and leave the upload of ``member-00`` in the open round.

    The last member is on time in round 1, absent in round 2, late in round 3 and rejected in round 4, in
    which the member before it has 5 times the rate. The catalog grows before round 3.
    """
    model, initial_path = create_model(), directory / "members.safetensors"
    spec = derive_spec(model, create_batches(0)[0][0], class_names=CLASS_NAMES)
    write_model_file(initial_path, {name: tensor.numpy() for name, tensor in model.state_dict().items()})
    options = {"quorum": 4, "initial_model": initial_path, "max_rounds_per_week": 100}
    federation = start_federation(
        cluster, directory, MEMBER_COUNT, spec=spec, importance=importance, **options
    )
    operator, clients = federation.operator, list(federation.clients.values())

    def run_round(learning_rates, round_to_end=None):
        receipts = [train_member(clients[index], index, rate) for index, rate in enumerate(learning_rates)]
        if round_to_end:
            operator.change_round(deadline_seconds=0.001, round_number=round_to_end)
        return clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS).manifest, receipts

    run_round([0.05] * 6)
    assert run_round([0.05] * 5, round_to_end=2)[0].missing_members
    operator.add_classes(["eggs"])
    upload_late_update(clients[-1], 1, importance)
    run_round([0.05] * 5)
    rejected_receipt = train_member(clients[5], 5, weight_scale=10_000)
    manifest, receipts = run_round([0.05] * 4 + [0.25])
    assert manifest.rejected_uploads and manifest.mean_step_digest
    discount = clients[4].get_upload(receipts[4]).discount
    return federation, {
        "discounted_receipt": receipts[4].model_dump(),
        "weight_factor": discount and discount.weight_factor,
        "rejected_receipt": rejected_receipt.model_dump(),
        "rejection_code": clients[5].get_upload(rejected_receipt).reason.code,
        "open_round_receipt": train_member(clients[0], 0).model_dump(),
        "statuses": [item.status for item in operator.list_versions() if item.version],
        "ca_certificate": clients[0].credentials.ca_certificate,
    }
