"""``simulate_federation``, and its agreement with a real cluster."""

import socket
import subprocess
from collections import Counter

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader, IterableDataset, TensorDataset

import fedmerge
from fedmerge.torch import Member, load_model, simulate_federation
from fedmerge.torch.simulation.pooling import pool_loaders
from fedmerge.torch.simulation.runner import derive_seed, seed_generators
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.test_documentation import read_code_blocks

CLASS_COUNT = 8
CENTERS = torch.randn(CLASS_COUNT, 12, generator=torch.Generator().manual_seed(0))


def create_loader(classes, sample_count, seed):
    generator = torch.Generator().manual_seed(seed)
    labels = torch.tensor(classes)[torch.randint(len(classes), (sample_count,), generator=generator)]
    inputs = CENTERS[labels] + 0.7 * torch.randn(sample_count, 12, generator=generator)
    return DataLoader(TensorDataset(inputs, labels), 32, shuffle=True)


LOADERS = [
    create_loader([(2 * index + offset) % CLASS_COUNT for offset in range(4)], 128 * (index + 1), index)
    for index in range(4)
]
TEST_LOADER = create_loader(range(CLASS_COUNT), 512, 9)


def create_model():
    return nn.Sequential(nn.Linear(12, 24), nn.BatchNorm1d(24), nn.ReLU(), nn.Linear(24, CLASS_COUNT))


def train_model(model, loader, member):
    optimizer = torch.optim.AdamW(model.parameters(), 0.02)
    member.attach_optimizer(optimizer)
    for _ in range(2):
        for inputs, labels in loader:
            optimizer.zero_grad()
            member.compute_loss(model(inputs), labels).backward()
            optimizer.step()


def simulate(**options):
    arguments = {"create_model": create_model, "loaders": LOADERS, "train_model": train_model}
    return simulate_federation(**arguments | {"test_loader": TEST_LOADER, "round_count": 1} | options)


def create_faulty_training(faulty_loader):
    """In its second round, one member's weights explode."""
    call_counts = Counter()

    def train_faultily(model, loader, member):
        train_model(model, loader, member)
        call_counts[member.client.get_state_path("")] += 1
        if loader is faulty_loader and call_counts[member.client.get_state_path("")] == 2:
            nn.init.normal_(model[0].weight, std=100)

    return train_faultily


@pytest.mark.parametrize("has_fault", [False, True])
def test_members_of_a_real_cluster_get_the_same_updates_and_versions(create_federation, tmp_path, has_fault):
    directory = tmp_path / "simulation"
    train_round = create_faulty_training(LOADERS[1] if has_fault else None)
    result = simulate(train_model=train_round, round_count=3, seed=5, output_directory=directory)
    assert (min(result.rounds[1].weight_factors) < 0.25) == has_fault
    federation = create_federation(
        len(LOADERS),
        spec=fedmerge.ModelSpec.load(directory / "spec.json"),
        importance="kronecker",
        initial_model=directory / "version-0.safetensors",
        quorum=3,
    )
    for scores in result.rounds:
        receipts = []
        for index, (client, loader) in enumerate(zip(federation.clients.values(), LOADERS, strict=True)):
            seed_generators(5, scores.version - 1, index)
            member = Member(client, model := create_model(), loader)
            member.start_round()
            train_round(model, loader, member)
            receipts.append(member.finish_round(noise_seed=derive_seed(5, index)))
            update = fedmerge.Update.load(directory / f"round-{scores.version}-member-{index}.update")
            assert receipts[-1].digest == update.digest
        version = federation.operator.wait_for_newer_version(scores.version - 1, DEFAULT_TIMEOUT_SECONDS)
        assert version.model_digest == scores.model_digest
        expected_content = (directory / f"version-{scores.version}.safetensors").read_bytes()
        assert federation.operator.download_model(version).read_bytes() == expected_content


def test_methods_are_scored_printed_and_plotted_without_a_cluster(tmp_path, capsys, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(socket.socket, "connect", None)
        patch.setattr(subprocess.Popen, "_execute_child", None)
        random_state = torch.get_rng_state()
        result = simulate(round_count=2)
    assert torch.equal(torch.get_rng_state(), random_state)
    first, last = result.rounds
    assert max(last.standalone) < 0.55  # Each member has half of the classes.
    assert min(last.pooled, last.fedmerge) > 0.9
    assert first.fedavg < first.fedmerge
    assert min(member.standalone for member in result.members) > 0.9
    lines = capsys.readouterr().out.splitlines()
    assert lines[1].split()[:5] == ["Round", "fedmerge", "Refitted", "FedAvg", "Pooled"]
    assert lines[3].split()[:2] == ["2", f"{last.fedmerge:.1%}"]
    result.save_plot(tmp_path / "accuracy.png")
    assert (tmp_path / "accuracy.png").read_bytes().startswith(b"\x89PNG")
    load_model(model := create_model(), result.model)
    inputs, labels = TEST_LOADER.dataset.tensors
    accuracies = labels.bincount(model.eval()(inputs).argmax(dim=1).eq(labels).double()) / labels.bincount()
    assert float(accuracies.mean()) == pytest.approx(last.fedmerge)


def test_seed_decides_the_result_and_a_terminal_shows_the_progress(capsys, monkeypatch):
    expected = simulate(verbose=False).rounds
    assert capsys.readouterr() == ("", "")
    monkeypatch.setenv("TTY_COMPATIBLE", "1")
    monkeypatch.setenv("TERM", "xterm")
    assert (
        simulate(train_model=lambda member, model, loader: train_model(model, loader, member)).rounds
        == expected
    )
    assert "Simulating the federation" in capsys.readouterr().err
    assert simulate(seed=1).rounds[0].model_digest != expected[0].model_digest


def test_fedavg_is_the_mean_of_the_models_by_sample_count(tmp_path):
    result = simulate(output_directory=tmp_path)
    updates = [fedmerge.Update.load(path) for path in sorted(tmp_path.glob("*.update"))]
    model, total_count = create_model().eval(), sum(update.sample_count for update in updates)
    for name, tensor in model.state_dict().items():
        tensor.copy_(sum(torch.tensor(u.tensors[name]) * u.sample_count / total_count for u in updates))
    inputs, labels = TEST_LOADER.dataset.tensors
    accuracies = labels.bincount(model(inputs).argmax(dim=1).eq(labels).double()) / labels.bincount()
    assert result.rounds[0].fedavg == pytest.approx(float(accuracies.mean()))


def test_task_with_a_loss_function_is_scored_by_that_loss(capsys):
    def compute_loss(model, batch):
        return nn.functional.mse_loss(model(batch[0]), CENTERS[batch[1], :CLASS_COUNT])

    def train_regression(model, loader, member):
        optimizer = torch.optim.AdamW(model.parameters(), 0.02)
        member.attach_optimizer(optimizer)
        for batch in loader:
            optimizer.zero_grad()
            compute_loss(model, batch).backward()
            optimizer.step()

    first, last = simulate(train_model=train_regression, loss_function=compute_loss, round_count=2).rounds
    assert first.fedmerge < last.fedmerge < 0
    assert capsys.readouterr().out.startswith("Test score")


class BatchStream(IterableDataset):
    def __init__(self, loader):
        self.loader = loader

    def __iter__(self):
        return iter(self.loader)


@pytest.mark.parametrize("convert", [lambda loader: loader, list, BatchStream])
def test_pooled_batches_mix_the_members_and_hold_each_sample_once(convert):
    loader = pool_loaders([convert(loader) for loader in LOADERS])
    batches = list(loader)
    assert convert is BatchStream or len(loader) == len(batches)
    assert min(len(labels.unique()) for _, labels in batches) > 4
    expected = [item for loader in LOADERS for item in loader.dataset]
    samples = [item for batch in batches for item in zip(*batch, strict=True)]
    assert sorted((x.tolist(), int(y)) for x, y in samples) == sorted(
        (x.tolist(), int(y)) for x, y in expected
    )


@pytest.mark.parametrize(
    ("options", "code", "text"),
    [
        ({"loaders": LOADERS[0]}, "invalid_argument", "single DataLoader"),
        ({"loaders": LOADERS[:1]}, "invalid_argument", "length 1"),
        ({"loaders": [LOADERS[0], iter([])]}, "invalid_loader", r"loaders\[1\]"),
        ({"test_loader": []}, "invalid_loader", "loader"),
        ({"round_count": 0}, "invalid_argument", "round_count is 0"),
        ({"create_model": create_model()}, "invalid_argument", "create_model is a Sequential"),
        ({"train_model": lambda model, loader: None}, "invalid_argument", "model, loader, member"),
        ({"train_model": lambda _, __, member: member.finish_round()}, "invalid_argument", "ended the round"),
        ({"train_model": lambda _, __, member: member.client.get_catalog()}, "needs_cluster", "cluster"),
    ],
)
def test_bad_argument_is_refused(options, code, text):
    with pytest.raises(fedmerge.InvalidInputError, match=text) as error:
        simulate(**options)
    assert error.value.code == code


def test_example_of_the_manual_beats_fedavg_and_training_alone(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    exec(read_code_blocks("docs/member/simulation.md")[0], variables := {})
    last = variables["result"].rounds[-1]
    assert last.fedmerge > last.fedavg > max(last.standalone)
    assert (tmp_path / "accuracy.png").exists()
