"""``Member`` with the model on each device. The CPU cases keep these tests running without a GPU."""

import shutil

import numpy as np
import pytest
import torch
from torch import distributed, nn

import fedmerge
import fedmerge.torch
from tests.torch.stream_training import (
    CLASS_NAMES,
    CatalogFederation,
    Stream,
    copy_checkpoint,
    create_model,
    create_unsent_update,
    train_batches,
)

NEEDS_CUDA = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")
pytestmark = pytest.mark.parametrize("device", ["cpu", pytest.param("cuda", marks=NEEDS_CUDA)])


@pytest.fixture
def clients(create_federation, tmp_path):
    """Two copies of one member's state after a round, so that the next has momentum and drift correction."""
    federation = CatalogFederation(create_federation, tmp_path)
    federation.run_round()
    client = fedmerge.Client(federation.paths[0])
    shutil.copytree(federation.paths[0].parent / ".fedmerge", tmp_path / "copy")
    return client, fedmerge.Client(federation.paths[0], state_directory=tmp_path / "copy")


def create_batches(device):
    return [(inputs.to(device), labels.to(device)) for inputs, labels in Stream([[0, 0, 1, 2, 3]] * 8)]


def start_process(client, device, restart=True, wrap_model=lambda model: model):
    model, batches = create_model().to(device), create_batches(device)
    member = fedmerge.torch.Member(
        client, model, batches, class_names=CLASS_NAMES, validation_loader=batches[:1]
    )
    member.start_round(restart=restart)
    model = wrap_model(model)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
    member.attach_optimizer(optimizer)
    return member, model, optimizer


def assert_update_matches_cpu(clients, actual, tolerance):
    member, model, optimizer = start_process(clients[1], "cpu")
    train_batches(member, model, optimizer, create_batches("cpu"))
    expected = create_unsent_update(member)
    assert actual.arrays.keys() == expected.arrays.keys() and actual.sample_count == expected.sample_count
    for name, array in expected.tensors.items():
        np.testing.assert_allclose(actual.tensors[name], array, atol=tolerance, err_msg=name)


def test_resumed_round_gives_the_update_of_the_cpu(clients, device):
    batches = create_batches(device)
    member, model, optimizer = start_process(clients[0], device)
    train_batches(member, model, optimizer, batches[:3])
    model_state, optimizer_state = copy_checkpoint(model.state_dict(), optimizer.state_dict())
    member, model, optimizer = start_process(clients[0], device, restart=False)
    model.load_state_dict(model_state)
    optimizer.load_state_dict(optimizer_state)
    train_batches(member, model, optimizer, batches[3:])
    assert_update_matches_cpu(clients, create_unsent_update(member), 1e-5)


def test_float16_autocast_with_a_gradient_scaler_gives_the_update_of_the_cpu(clients, device):
    member, model, optimizer = start_process(clients[0], device)
    scaler = torch.amp.GradScaler(device, init_scale=256)
    for inputs, labels in create_batches(device):
        optimizer.zero_grad()
        with torch.autocast(device, torch.float16):
            loss = member.compute_loss(model(inputs), labels)
        scaler.scale(loss).backward()
        scaler.step(optimizer)
        scaler.update()
    assert_update_matches_cpu(clients, create_unsent_update(member), 2e-3)


def shard_model(model):
    from torch.distributed import device_mesh, fsdp

    return fsdp.fully_shard(model, mesh=device_mesh.init_device_mesh(model[0].weight.device.type, (1,)))


@pytest.mark.parametrize("wrap_model", [nn.parallel.DistributedDataParallel, shard_model])
def test_rank_with_the_backend_of_its_device_gives_the_update_of_the_cpu(
    clients, device, wrap_model, start_process_group
):
    with start_process_group(distributed.get_default_backend_for_device(device)):
        member, model, optimizer = start_process(clients[0], device, wrap_model=wrap_model)
        train_batches(member, model, optimizer, create_batches(device))
        update = create_unsent_update(member)
    assert_update_matches_cpu(clients, update, 1e-5)


def test_personalized_version_stays_on_the_device_and_classifies(clients, device):
    member, model, _ = start_process(clients[0], device)
    member.load_version(1, personalize=True)
    inputs, labels = create_batches(device)[-1]
    assert (model(inputs).argmax(dim=1) == labels).float().mean() > 0.9
