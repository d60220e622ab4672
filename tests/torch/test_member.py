"""``Member`` on a real cluster. Each round uses new objects, so only the state directory lasts."""

import copy
import shutil
import subprocess
import sys
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn

import fedmerge
import fedmerge.torch
from fedmerge.formats.mean_step import MeanStep
from fedmerge.torch import Member
from fedmerge.torch.recipe import ROUND_MOMENTUM
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.stream_training import read_update, train_batches

CLASS_NAMES = ["apple", "milk", "rice", "salt"]
CENTERS = torch.randn(5, 6, generator=torch.Generator().manual_seed(0))


def create_model(class_count=4):
    return nn.Sequential(nn.Linear(6, 12), nn.ReLU(), nn.Linear(12, class_count))


def create_batches(seed, classes=(0, 1, 2, 3), sample_count=96):
    """Label i stands for ``classes[i]``, and one label has half of the samples."""
    generator = torch.Generator().manual_seed(seed)
    labels = torch.randint(len(classes), (sample_count,), generator=generator)
    labels[::2] = seed % len(classes)
    inputs = CENTERS[list(classes)][labels] + 0.5 * torch.randn(sample_count, 6, generator=generator)
    return list(zip(inputs.split(16), labels.split(16), strict=True))


def train_model(member, model, batches):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    member.attach_optimizer(optimizer)
    for inputs, labels in batches * 2:
        optimizer.zero_grad()
        member.compute_loss(model(inputs), labels).backward()
        optimizer.step()


class Alliance:
    def __init__(self, create_federation, directory, class_names=None, importance="kronecker", **options):
        torch.manual_seed(0)
        model = create_model()
        fedmerge.torch.save_model(model, directory / "initial")
        spec = fedmerge.torch.derive_spec(model, CENTERS, class_names=class_names)
        self.federation = create_federation(
            4,
            spec=spec,
            importance=importance,
            initial_model=directory / "initial",
            max_rounds_per_week=100,
            **options,
        )
        self.operator, self.paths = self.federation.operator, list(self.federation.config_paths.values())
        self.clients = list(self.federation.clients.values())

    def create_member(self, index, **options):
        model = create_model()
        return Member(self.paths[index], model, create_batches(index), **options), model

    def upload(self, index, **options):
        member, model = self.create_member(index, **options)
        member.start_round()
        train_model(member, model, create_batches(index))
        return member.finish_round()

    def run_round(self, indices=range(4), **options):
        receipts = [self.upload(index, **options) for index in indices]
        if len(receipts) < 4:
            self.operator.change_round(deadline_seconds=0.001, round_number=receipts[0].round)
        return self.clients[indices[0]].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)

    def measure_correction(self, index):
        """Return the change of the first weight over a round without gradients."""
        member, model = self.create_member(index)
        member.start_round()
        start, optimizer = model[0].weight.detach().clone(), torch.optim.SGD(model.parameters(), lr=100.0)
        member.attach_optimizer(optimizer)
        optimizer.step()
        return (model[0].weight.detach() - start).numpy()

    def read_weight(self, version):
        return fedmerge.read_model(self.operator.download_model(version))["0.weight"]


@pytest.fixture
def alliance(create_federation, tmp_path):
    return Alliance(create_federation, tmp_path, quorum=3)


def test_rounds_start_with_momentum_and_corrections_that_sum_to_zero(alliance):
    version = alliance.run_round()
    mean_step = MeanStep.load(alliance.operator.download_mean_step(version))
    step, momentum = mean_step.read_change("0.weight"), ROUND_MOMENTUM
    member, model = alliance.create_member(0)
    assert member.start_round() == version
    np.testing.assert_allclose(
        model[0].weight.detach(), alliance.read_weight(version) + momentum * step, atol=1e-6
    )

    corrections = np.array([alliance.measure_correction(index) for index in range(4)])
    own_weight = fedmerge.Update.load(member.client.get_state_path("update.safetensors")).tensors["0.weight"]
    np.testing.assert_allclose(corrections[0], step - (own_weight - alliance.read_weight(0)), atol=1e-6)
    assert np.abs(corrections.mean(axis=0)).max() < np.abs(corrections).max() / 100


def test_aligned_merge_resets_the_corrections(alliance):
    member, model = alliance.create_member(3)
    member.start_round()
    train_model(member, model, create_batches(3))
    with torch.no_grad():
        for parameter, axis in ((model[0].weight, 0), (model[0].bias, 0), (model[2].weight, 1)):
            parameter.copy_(parameter.flip(axis))
    receipt = member.finish_round()
    for index in range(3):
        alliance.upload(index)
    manifest = member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS).manifest
    assert manifest.aligned and manifest.mean_step_digest
    assert not any(alliance.measure_correction(index).any() for index in range(4))


def test_correction_is_halved_by_one_absence_and_reset_by_a_rollback(alliance):
    alliance.run_round()
    correction = alliance.measure_correction(3)
    second = alliance.run_round(range(3))
    alliance.create_member(3)[0].start_round(restart=True)
    np.testing.assert_allclose(alliance.measure_correction(3), correction / 2, atol=1e-6)

    alliance.upload(0)
    rollback = alliance.operator.roll_back(1, round_number=second.manifest.round + 1)
    for index in (0, 1, 3):
        assert not alliance.measure_correction(index).any()
    member, model = alliance.create_member(0)
    assert member.start_round() == rollback
    np.testing.assert_array_equal(model[0].weight.detach(), alliance.read_weight(1))


def test_late_member_moves_its_change_onto_the_latest_version(alliance):
    member, model = alliance.create_member(3)
    member.start_round()
    train_model(member, model, create_batches(3))
    trained = copy.deepcopy(model.state_dict())
    alliance.run_round(range(3))
    latest = alliance.run_round(range(3))
    receipt = member.finish_round()
    torch.testing.assert_close(model.state_dict(), trained, rtol=0, atol=0)
    update = fedmerge.Update.load(member.client.get_state_path("update.safetensors"))
    assert (update.base_version, update.base_digest) == (2, latest.model_digest)
    expected = alliance.read_weight(2) + (trained["0.weight"].numpy() - alliance.read_weight(0)) / 3
    np.testing.assert_allclose(update.tensors["0.weight"], expected, atol=1e-6)
    for index in range(3):
        alliance.upload(index)
    assert member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS).number == 3


def test_update_that_was_saved_during_an_outage_is_rebased_by_the_cluster(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    alliance = Alliance(partial(start_federation, cluster, tmp_path), tmp_path, quorum=1)
    model, batches = create_model(), create_batches(3)
    member = Member(alliance.paths[3], model, batches)
    member.start_round()
    train_model(member, model, batches)
    cluster.kill(*cluster.nodes)
    member.client.transport.retry_timeout_seconds = 0.1
    with pytest.raises(fedmerge.UnavailableError):
        member.finish_round()
    cluster.restart(*cluster.nodes)
    for _ in range(2):
        alliance.run_round(range(3))
    receipt = alliance.create_member(3)[0].finish_round()
    assert read_update(member).base_version == 0
    alliance.operator.change_round(deadline_seconds=0.001, round_number=receipt.round)
    version = alliance.clients[3].wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
    step = 1 / 2  # Late inputs have at least half of the shares.
    change = step * (model[0].weight.detach().numpy() - alliance.read_weight(0)) / 3
    np.testing.assert_allclose(
        alliance.read_weight(version), alliance.read_weight(2) + change, atol=step * 1e-6
    )


def test_change_from_before_a_rollback_is_not_moved(alliance):
    alliance.run_round()
    member, model = alliance.create_member(0)
    member.start_round()
    train_model(member, model, create_batches(0))
    alliance.operator.roll_back(0, round_number=2)
    with pytest.raises(fedmerge.FedmergeError) as error:
        member.finish_round()
    assert error.value.code == "base_version_too_old"
    assert member.start_round().number == 2


def test_without_a_mean_step_a_round_starts_with_the_step_between_versions(create_federation, tmp_path):
    alliance = Alliance(create_federation, tmp_path, importance="diagonal", quorum=3)
    version = alliance.run_round(range(3))
    assert version.manifest.mean_step_digest is None
    member, model = alliance.create_member(0)
    member.start_round()
    expected = 1.5 * alliance.read_weight(1) - 0.5 * alliance.read_weight(0)
    np.testing.assert_allclose(model[0].weight.detach(), expected, atol=1e-6)
    assert not alliance.measure_correction(0).any()


def test_lost_or_damaged_state_costs_only_the_correction(alliance, caplog):
    alliance.run_round()
    shutil.rmtree(alliance.clients[0].get_state_path(""))
    alliance.clients[1].get_state_path("member.json").write_text("{")
    drift_path = alliance.clients[2].get_state_path("drift.safetensors")
    drift_path.write_bytes(drift_path.read_bytes()[:-4] + b"\x01\x02\x03\x04")
    assert [alliance.measure_correction(index).any() for index in range(4)] == [False, False, False, True]
    assert caplog.text.count("which is damaged") == 2
    assert len(alliance.run_round().manifest.inputs) == 4


def test_member_continues_without_a_mean_step_that_no_node_serves(alliance, monkeypatch, caplog):
    def fail_download(transport, info, kind, *arguments, **options):
        if kind == "mean_step":
            raise fedmerge.UnavailableError("chunk_unavailable", "No live node has chunk 0.")
        fedmerge.client.download.download_file(transport, info, kind, *arguments, **options)

    alliance.run_round()
    monkeypatch.setattr("fedmerge.client.version_files.download_file", fail_download)
    assert not alliance.measure_correction(0).any()
    assert "Continuing without the mean step of version 1" in caplog.text
    assert alliance.run_round().number == 2


@pytest.mark.parametrize("damage", ["data", "header", "deletion"])
def test_damaged_update_without_a_receipt_is_reported(alliance, monkeypatch, caplog, damage):
    def fail_upload(*_, **__):
        raise fedmerge.UnavailableError("cluster_unavailable", "No node answered.")

    with monkeypatch.context() as patch, pytest.raises(fedmerge.UnavailableError):
        patch.setattr(fedmerge.Client, "upload", fail_upload)
        alliance.upload(0)
    path = alliance.clients[0].get_state_path("update.safetensors")
    content = bytearray(path.read_bytes())
    content[-1 if damage == "data" else 8] ^= 1
    path.unlink()
    if damage != "deletion":
        path.write_bytes(content)
    member, _ = alliance.create_member(0)
    with pytest.raises(fedmerge.InvalidInputError, match=r"update\.safetensors is missing or damaged"):
        member.finish_round()
    assert member.start_round().number == 0
    assert "The last update cannot be sent" in caplog.text
    assert len(alliance.run_round().manifest.inputs) == 4


def test_next_process_sends_an_update_whose_upload_failed(alliance, monkeypatch):
    def fail_upload(*_, **__):
        raise fedmerge.UnavailableError("cluster_unavailable", "No node answered.")

    with monkeypatch.context() as patch, pytest.raises(fedmerge.UnavailableError):
        patch.setattr(fedmerge.Client, "upload", fail_upload)
        alliance.upload(0)
    for index in (1, 2, 3):
        alliance.upload(index)
    version = alliance.create_member(0)[0].start_round()
    assert (version.number, len(version.manifest.inputs)) == (1, 4)
    assert alliance.measure_correction(0).any()


@pytest.mark.parametrize("code", ["invalid_state_file", "sdk_too_old"])
def test_local_error_keeps_an_unsent_update_and_its_correction(alliance, monkeypatch, code):
    def fail_upload(error, *_, **__):
        raise error

    with monkeypatch.context() as patch, pytest.raises(fedmerge.UnavailableError):
        outage = fedmerge.UnavailableError("cluster_unavailable", "No node answered.")
        patch.setattr(fedmerge.Client, "upload", partial(fail_upload, outage))
        alliance.upload(0)
    for index in (1, 2, 3):
        alliance.upload(index)
    history_path = alliance.clients[0].get_state_path("versions.json")
    with monkeypatch.context() as patch, pytest.raises(fedmerge.FedmergeError) as caught:
        if code == "invalid_state_file":
            history_path.write_text("{")
        else:
            patch.setattr(fedmerge.Client, "upload", partial(fail_upload, fedmerge.ConflictError(code, code)))
        alliance.create_member(0)[0].start_round()
    assert caught.value.code == code
    history_path.unlink()
    version = alliance.create_member(0)[0].start_round()
    assert (version.number, len(version.manifest.inputs)) == (1, 4)
    assert alliance.measure_correction(0).any()


def test_rejected_update_resets_the_correction_and_the_member_continues(alliance, caplog):
    alliance.run_round()
    receipt = alliance.upload(0)
    alliance.operator.reject_input("member-00", "Wrong data.", round_number=receipt.round)
    assert not alliance.measure_correction(0).any()
    assert "The last update was not merged" in caplog.text
    assert alliance.run_round().number == 2


def test_reports_approve_the_version_that_production_loads(alliance):
    validation_loader = create_batches(0, sample_count=200)
    alliance.run_round(validation_loader=validation_loader)
    member, model = alliance.create_member(0)
    version = member.load_version()
    assert version.status == "unreviewed"
    assert (version.number, version.is_refitted) in [(0, True), (1, False)]
    np.testing.assert_array_equal(model[0].weight.detach(), alliance.read_weight(version.number))
    for index in range(4):
        alliance.create_member(index, validation_loader=validation_loader)[0].load_version()
    version, report = member.load_version(), member.client.list_evaluations()[-1].own
    assert version.status == "approved"
    assert alliance.operator.get_version(1).status == "approved"
    # All members report the same scores. Those of version 1 and the refitted version 0 differ by chance.
    expected = (0, True) if report.alternatives[0].score > report.published_score else (1, False)
    assert (version.number, version.is_refitted) == expected
    np.testing.assert_array_equal(model[0].weight.detach(), alliance.read_weight(expected[0]))
    assert min(report.published_score, report.own_score) > 0.5
    assert report.sample_count == 200


def test_members_with_own_label_orders_learn_a_class_that_was_added_later(create_federation, tmp_path):
    alliance, names = Alliance(create_federation, tmp_path, CLASS_NAMES), [*CLASS_NAMES, "tea"]
    with pytest.raises(fedmerge.InvalidInputError, match="Pass class_names"):
        alliance.create_member(0)[0].start_round()
    for round_index in range(5):
        for index, classes in enumerate([(3, 2, 1, 0), (0, 2, 1), (1, 0, 3, 2), (2, 3, 0)]):
            classes += (4,) * (round_index > 0)
            model, batches = create_model(len(classes) if index < 2 else 2), create_batches(index, classes)
            member = Member(alliance.paths[index], model, batches, class_names=[names[i] for i in classes])
            assert member.start_round().number == round_index
            train_model(member, model, batches * 2)
            receipt = member.finish_round()
        alliance.operator.add_classes(["tea"])
    member.load_version(member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS))
    assert member.row_names == tuple(names)
    assert model(CENTERS).argmax(dim=1).tolist() == [0, 1, 2, 3, 4]
    member.load_version(5, personalize=True)
    assert model(CENTERS[list(classes)]).argmax(dim=1).tolist() == list(classes)


def test_federation_without_an_initial_model_starts_from_the_members_weights(create_federation):
    model, batches = create_model(), create_batches(0)
    federation = create_federation(1, spec=fedmerge.torch.derive_spec(model, CENTERS))
    member = Member(federation.config_paths["member-00"], model, batches)
    with pytest.raises(fedmerge.InvalidInputError, match="Call start_round before finish_round"):
        member.finish_round()
    assert member.start_round() is None
    train_model(member, model, batches)
    assert member.finish_round() == member.finish_round()
    assert member.start_round().number == 1


@pytest.mark.parametrize("is_restarted", [False, True])
def test_first_update_without_an_initial_model_is_merged_two_versions_late(create_federation, is_restarted):
    torch.manual_seed(0)
    model, batches = create_model(), create_batches(0)
    spec = fedmerge.torch.derive_spec(model, CENTERS)
    federation = create_federation(2, spec=spec, quorum=1, deadline_seconds=0.001)
    late_path, other_path = federation.config_paths.values()
    member = Member(late_path, model, batches)
    member.start_round()
    train_model(member, model, batches)
    other_model = create_model()
    other = Member(other_path, other_model, batches)
    for _ in range(2):
        other.start_round()
        train_model(other, other_model, batches)
        other.client.wait_for_version(other.finish_round(), DEFAULT_TIMEOUT_SECONDS)
    if is_restarted:
        member = Member(late_path, model, batches)
        assert member.start_round() is None
    assert member.client.wait_for_version(member.finish_round(), DEFAULT_TIMEOUT_SECONDS).number == 3


def test_personalized_version_fits_the_members_data(alliance):
    def measure_accuracy(model):
        batches = create_batches(4, sample_count=400)
        return np.mean([(model(inputs).argmax(dim=1) == labels).float().mean() for inputs, labels in batches])

    member, model = alliance.create_member(0)
    member.load_version(0)
    assert measure_accuracy(model) < 0.7
    member.load_version(0, personalize=True)
    assert measure_accuracy(model) > 0.85


RANK_SCRIPT = """
import sys, torch
from tests.torch.test_member import Member, create_batches, create_model, train_model
rank, config, directory = int(sys.argv[1]), *sys.argv[2:]
torch.distributed.init_process_group("gloo", f"file://{directory}/store", rank=rank, world_size=2)
model, batches = torch.nn.parallel.DistributedDataParallel(create_model()), create_batches(rank)
member = Member(config, model, batches, sharding="disjoint")
member.start_round()
train_model(member, model, batches)
torch.save((model.module.state_dict(), member.finish_round().digest), f"{directory}/rank-{rank}")
torch.distributed.destroy_process_group()
"""


def test_ranks_with_separate_state_directories_act_as_one_member(alliance, tmp_path, monkeypatch):
    alliance.run_round()
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo" if sys.platform == "linux" else "lo0")
    paths = [alliance.paths[0], shutil.copy(alliance.paths[0], tmp_path / "second-machine.toml")]
    processes = [
        subprocess.Popen([sys.executable, "-c", RANK_SCRIPT, str(rank), path, tmp_path])
        for rank, path in enumerate(paths)
    ]
    try:
        assert [process.wait(120) for process in processes] == [0, 0]
    finally:
        for process in processes:
            process.kill()
    (first_state, first_digest), (second_state, second_digest) = (
        torch.load(tmp_path / f"rank-{rank}") for rank in range(2)
    )
    torch.testing.assert_close(first_state, second_state, rtol=0, atol=0)
    assert first_digest == second_digest
    assert alliance.operator.get_status().accepted_members == ("member-00",)


def test_scores_have_a_result_for_each_class():
    model, inputs, labels = create_model(), *create_batches(0, (0, 2))[0]
    published = {name: np.zeros(tensor.shape, np.float32) for name, tensor in model.state_dict().items()}
    scores = fedmerge.torch.score_models(model, published, [(inputs, 2 * labels)])
    is_correct = model(inputs).argmax(dim=1) == 2 * labels
    assert scores.classes == {
        2 * label: (
            (labels == label).sum(),
            1 - label,
            pytest.approx(is_correct[labels == label].numpy().mean()),
        )
        for label in (0, 1)
    }
    assert tuple(scores) == pytest.approx((1 - labels.numpy().mean(), is_correct.numpy().mean()))


@pytest.mark.parametrize("importance", ["kronecker", "diagonal"])
def test_class_that_no_member_trains_keeps_its_accuracy(create_federation, tmp_path, importance):
    alliance, accuracies = Alliance(create_federation, tmp_path, importance=importance), []
    test_inputs = torch.cat([inputs for inputs, _ in create_batches(9, (3,), 1000)])
    for class_count in (4, 3, 3):
        for index, path in enumerate(alliance.paths):
            model, batches = create_model(), create_batches(index, range(class_count), 800)
            member = Member(path, model, batches)
            member.start_round()
            optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
            member.attach_optimizer(optimizer)
            train_batches(member, model, optimizer, batches)
            receipt = member.finish_round()
        member.load_version(member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS))
        accuracies.append((model(test_inputs).argmax(dim=1) == 3).float().mean().item())
    assert accuracies[0] > 0.8
    assert min(accuracies) > accuracies[0] - 0.1


def test_label_with_a_given_count_of_zero_is_still_trained(create_federation, tmp_path):
    alliance = Alliance(create_federation, tmp_path, importance="diagonal")
    member, model = alliance.create_member(0, class_counts=[50, 50, 0, 0])
    member.start_round()
    for labels in (torch.tensor([2]), torch.eye(4)[[2]]):
        model.zero_grad()
        member.compute_loss(model(CENTERS[[2]]), labels).backward()
        assert model[2].bias.grad.sign().tolist() == [1, 1, -1, 1]


def test_late_update_has_the_batch_norm_statistics_of_its_own_weights(create_federation, tmp_path):
    def create_normalized_model():
        return nn.Sequential(nn.Linear(6, 12), nn.BatchNorm1d(12), nn.ReLU(), nn.Linear(12, 4))

    def train_member(path):
        model = create_normalized_model()
        member = Member(path, model, batches)
        member.start_round()
        train_model(member, model, batches * 4)
        return member, model

    torch.manual_seed(0)
    batches, initial = (
        [(inputs + 20, labels) for inputs, labels in create_batches(0)],
        create_normalized_model(),
    )
    fedmerge.torch.save_model(initial, tmp_path / "initial")
    spec = fedmerge.torch.derive_spec(initial, CENTERS)
    federation = create_federation(
        2, spec=spec, initial_model=tmp_path / "initial", quorum=1, deadline_seconds=0.001
    )
    (late_member, model), (other, _) = map(train_member, federation.config_paths.values())
    other.client.wait_for_version(other.finish_round(), DEFAULT_TIMEOUT_SECONDS)
    trained = copy.deepcopy(model.state_dict())
    late_member.finish_round()
    torch.testing.assert_close(model.state_dict(), trained, rtol=0, atol=0)
    fedmerge.torch.load_model(model, read_update(late_member).tensors)
    variance, mean = torch.var_mean(model[0](torch.cat([inputs for inputs, _ in batches])), dim=0)
    assert ((model[1].running_mean - mean) / variance.sqrt()).abs().max() < 0.01
    torch.testing.assert_close(model[1].running_var, variance, rtol=0.2, atol=0)
