"""Real members on a cluster: long training is merged, and a mistake is discounted or rejected."""

import pytest
import torch
from torch import nn

from fedmerge import UploadRejectedError
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.torch import Member, derive_spec, load_model
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

CLASS_COUNT = 20
CENTERS = torch.randn(CLASS_COUNT, 16, generator=torch.Generator().manual_seed(0))


def create_model():
    torch.manual_seed(0)
    return nn.Sequential(
        nn.Linear(16, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, CLASS_COUNT)
    )


def train_member(client, seed, epoch_count=1, learning_rate=0.03, label_shift=0):
    generator, model = torch.Generator().manual_seed(seed), create_model()
    batches = [
        (
            CENTERS[labels] + 0.7 * torch.randn(32, 16, generator=generator),
            (labels + label_shift) % CLASS_COUNT,
        )
        for labels in torch.randint(CLASS_COUNT, (20, 32), generator=generator)
    ]
    member = Member(client, model, batches)
    member.start_round()
    optimizer = torch.optim.SGD(model.parameters(), learning_rate, momentum=0.9)
    member.attach_optimizer(optimizer)
    for inputs, labels in batches * epoch_count:
        optimizer.zero_grad()
        member.compute_loss(model(inputs), labels).backward()
        optimizer.step()
    return member.finish_round()


def create_clients(create_federation, directory, member_count, importance="kronecker"):
    model, path = create_model(), directory / "initial.safetensors"
    write_model_file(path, {name: tensor.numpy() for name, tensor in model.state_dict().items()})
    options = {"spec": derive_spec(model, CENTERS), "importance": importance, "initial_model": path}
    return list(create_federation(member_count, **options).clients.values())


@pytest.mark.parametrize(
    ("member_count", "importance"), [(3, "kronecker"), (4, "kronecker"), (3, "diagonal")]
)
def test_member_with_ten_times_the_epochs_is_merged_in_every_round(
    create_federation, tmp_path, member_count, importance
):
    clients = create_clients(create_federation, tmp_path, member_count, importance)
    for _ in range(3):
        receipts = [train_member(client, seed, 1 if seed else 10) for seed, client in enumerate(clients)]
        manifest = clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS).manifest
        assert (len(manifest.inputs), manifest.rejected_uploads) == (member_count, ())


@pytest.mark.parametrize(
    ("mistake", "code"),
    [({"learning_rate": 1.0}, "outlier_distance"), ({"label_shift": 1}, "outlier_labels")],
)
def test_member_with_a_mistake_is_rejected_and_can_train_again(create_federation, tmp_path, mistake, code):
    clients = create_clients(create_federation, tmp_path, 3)
    for seed in (1, 2):
        train_member(clients[seed], seed, 5)
    with pytest.raises(UploadRejectedError) as error:
        clients[0].wait_for_version(train_member(clients[0], 0, 5, **mistake), DEFAULT_TIMEOUT_SECONDS)
    assert error.value.code == code
    assert clients[0].wait_for_version(train_member(clients[0], 0, 5), DEFAULT_TIMEOUT_SECONDS).number == 1


def test_ten_times_the_rate_among_three_members_is_discounted_and_harmless(create_federation, tmp_path):
    clients = create_clients(create_federation, tmp_path, 3)
    receipts = [train_member(client, seed, 5, 0.03 if seed else 0.3) for seed, client in enumerate(clients)]
    version, model = clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS), create_model()
    assert clients[0].get_upload(receipts[0]).discount.weight_factor < 2**-10
    load_model(model, clients[0].download_model(version))
    assert model(CENTERS).argmax(dim=1).tolist() == list(range(CLASS_COUNT))


def test_round_in_which_every_member_diverged_is_refused_and_can_be_repeated(create_federation, tmp_path):
    clients = create_clients(create_federation, tmp_path, 3)

    def run_round(**options):
        receipts = [train_member(client, seed, 5, **options) for seed, client in enumerate(clients)]
        return clients[-1].wait_for_version(receipts[-1], DEFAULT_TIMEOUT_SECONDS).number

    assert run_round() == 1
    with pytest.raises(UploadRejectedError, match="Training diverged") as error:
        run_round(learning_rate=1.0)
    assert error.value.code == "all_inputs_rejected"
    assert run_round() == 2
