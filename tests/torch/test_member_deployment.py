"""A member ships a version to its stores with ``export_model``, or loads it while the cluster is down."""

import json
from copy import deepcopy
from dataclasses import replace
from functools import partial

import numpy as np
import pytest
import torch
import transformers
from huggingface_hub import PyTorchModelHubMixin
from peft import LoraConfig, get_peft_model
from torch import nn

import fedmerge
import fedmerge.torch
from fedmerge.formats.tensor_file import read_tensor_file
from fedmerge.torch import Member
from fedmerge.torch.model.inference import extract_logits
from fedmerge.torch.unknown_threshold import find_operating_point
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.federations import start_federation
from tests.torch.test_member import CENTERS, CLASS_NAMES, Alliance, create_batches, create_model, train_model


def run_rounds(alliance, round_count):
    for _ in range(round_count):
        receipts = [alliance.upload(index, class_names=CLASS_NAMES) for index in range(4)]
        alliance.operator.approve_version(alliance.clients[0].wait_for_version(receipts[0]))


def compute_confidences(model, inputs):
    return model(inputs).detach().double().softmax(dim=1).max(dim=1)


def test_export_has_the_measured_threshold_and_verifies_until_it_is_changed(create_federation, tmp_path):
    (attachment := tmp_path / "camera.txt").write_text("gain 2")
    alliance = Alliance(
        create_federation, tmp_path, CLASS_NAMES, training_config={"size": 6}, attachments=[attachment]
    )
    run_rounds(alliance, 2)
    alliance.operator.change_training_config({"size": 7})
    alliance.operator.add_classes(["tea"])
    held_out, directory = create_batches(5, (3, 2, 1, 0), 400), tmp_path / "store"
    batches, unknown_inputs = create_batches(0, (3, 2, 1, 0)), CENTERS[4] + 0.5 * torch.randn(100, 6)
    member = Member(
        alliance.paths[0], create_model(5), batches, class_names=CLASS_NAMES[::-1], validation_loader=held_out
    )
    assert member.export_model(directory, 0).unknown_threshold.unknown_source == "masked_classes"
    member.export_model(
        directory, unknown_loader=[unknown_inputs[:60], (unknown_inputs[60:], torch.full((40,), -1))]
    )

    description, model = json.loads((directory / "fedmerge.json").read_text()), create_model()
    best = member.client.get_best_version()
    assert (description["version"], description["training_config"]) == (best.number, {"size": 6})
    assert (
        description["class_names"]
        == list(fedmerge.torch.load_model(model, directory / "model.safetensors"))
        == CLASS_NAMES
    )
    assert (directory / "camera.txt").read_text() == "gain 2"
    inputs, labels = map(torch.cat, zip(*held_out, strict=True))
    (confidences, predictions), rates = compute_confidences(model, inputs), description["unknown_threshold"]
    is_accepted = confidences >= rates["threshold"]
    assert rates["false_rejection_rate"] == (~is_accepted).sum().item() / 400 == 19 / 400
    assert rates["accepted_error_rate"] == (predictions != 3 - labels)[is_accepted].double().mean()
    assert (
        rates["false_acceptance_rate"]
        == (compute_confidences(model, unknown_inputs)[0] >= rates["threshold"]).double().mean()
    )

    verify = ("verify", directory, "--config", alliance.paths[1])
    assert run_json_command(*verify)["version"] == best.number
    for name, old, new in [
        ("camera.txt", b"2", b"3"),
        ("model.safetensors", b"milk", b"silk"),
        ("fedmerge.json", b'"milk"', b'"silk"'),
        ("fedmerge.json", b'"size": 6', b'"size": 7'),
    ]:
        content = (directory / name).read_bytes()
        (directory / name).write_bytes(content.replace(old, new))
        assert_command_fails("digest_mismatch", name, *verify)
        (directory / name).write_bytes(content)
    later_revision = {"training_config": {"size": 7}, "training_config_revision": 2}
    for changes in (later_revision, {"training_config_revision": 2}, {"federation": "other"}):
        (directory / "fedmerge.json").write_text(json.dumps(description | changes))
        assert_command_fails("digest_mismatch", next(iter(changes)), *verify)
    (directory / "fedmerge.json").write_text(json.dumps(description))
    assert {path.stat().st_mode for path in directory.iterdir()} == {attachment.stat().st_mode}
    alliance.operator.roll_back(0)
    assert "withdrawn" in run_command(*verify).stderr
    with pytest.raises(fedmerge.ConflictError, match="version_withdrawn"):
        member.export_model(directory, 1)


def test_export_of_a_refitted_version_verifies_and_replaces_only_its_own_files(create_federation, tmp_path):
    alliance, directory = Alliance(create_federation, tmp_path, CLASS_NAMES), tmp_path / "store"
    run_rounds(alliance, 2)
    member = alliance.create_member(0, class_names=CLASS_NAMES)[0]
    directory.mkdir()
    (directory / "model.safetensors").write_bytes(b"the member's only checkpoint")
    with pytest.raises(fedmerge.ConflictError, match="output_exists"):
        member.export_model(directory)
    assert [path.name for path in directory.iterdir()] == ["model.safetensors"]
    (directory / "model.safetensors").rename(directory / "checkpoint")
    for version in (2, replace(member.client.get_version(1), is_refitted=True)):
        export = member.export_model(directory, version)
    assert (export.refitted_by, export.unknown_threshold) == (2, None)
    assert run_json_command("verify", directory, "--config", alliance.paths[0])["refitted_by"] == 2
    assert (directory / "checkpoint").exists()


def test_export_within_a_round_does_not_change_its_update(create_federation, tmp_path):
    alliance, weights = Alliance(create_federation, tmp_path, CLASS_NAMES), []
    run_rounds(alliance, 2)
    member, model = alliance.create_member(0, class_names=CLASS_NAMES, validation_loader=create_batches(5))
    for is_exported in (False, True):
        member.start_round()
        if is_exported:
            member.export_model(tmp_path / "store")
        train_model(member, model, create_batches(0))
        weights.append(torch.cat([parameter.detach().flatten() for parameter in model.parameters()]))
    assert torch.equal(*weights)
    assert member.finish_round().round == 3


class HubModel(nn.Module, PyTorchModelHubMixin):
    def __init__(self, num_classes):
        super().__init__()
        self.head = nn.Linear(3 * 8 * 8, num_classes)

    def forward(self, images):
        return self.head(images.flatten(1))


def create_vit():
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2}
    config = transformers.ViTConfig(image_size=8, patch_size=4, num_labels=4, **sizes)
    return transformers.ViTForImageClassification(config)


def create_adapted_vit():
    config = LoraConfig(
        r=2, target_modules="all-linear", modules_to_save=["classifier"], init_lora_weights=False
    )
    return get_peft_model(create_vit(), config)


@pytest.mark.parametrize(
    ("create_network", "loader_class"),
    [
        (create_vit, transformers.AutoModelForImageClassification),
        (create_adapted_vit, transformers.AutoModelForImageClassification),
        (partial(HubModel, 4), HubModel),
    ],
)
def test_from_pretrained_loads_the_export_of_a_grown_catalog(
    create_federation, tmp_path, create_network, loader_class
):
    model, images, class_names = create_network(), torch.randn(40, 3, 8, 8), [*CLASS_NAMES, "tea"]
    fedmerge.torch.save_model(model, tmp_path / "initial")
    (tmp_path / "config.json").write_text(
        '{"id2label": {"0": "stale"}, "label_names": ["stale"], "camera": 2}'
    )
    federation = create_federation(
        1,
        spec=fedmerge.torch.derive_spec(model, images, class_names=CLASS_NAMES),
        importance="kronecker",
        initial_model=tmp_path / "initial",
        attachments=[tmp_path / "config.json"],
    )
    federation.operator.add_classes(["tea"])
    path, batches = federation.config_paths["member-00"], [(images, torch.arange(40) % 5)]
    member = Member(path, model, batches, class_names=class_names)
    member.start_round()
    train_model(member, model, batches)
    version = member.client.wait_for_version(member.finish_round())
    store_model = create_network()
    state, description = deepcopy(store_model.state_dict()), repr(getattr(store_model, "config", None))
    Member(path, store_model, [], class_names=class_names).export_model(tmp_path / "store", version)
    torch.testing.assert_close(store_model.state_dict(), state, atol=0, rtol=0)
    assert repr(getattr(store_model, "config", None)) == description
    member.load_version(version)
    loaded = loader_class.from_pretrained(tmp_path / "store")
    if loader_class is not HubModel:  # Earlier releases of transformers convert neither names nor metadata.
        loaded.save_pretrained(tmp_path / "saved")
        expected, actual = (read_tensor_file(tmp_path / f"{n}/model.safetensors") for n in ("saved", "store"))
        assert (actual[0], actual[1].keys()) == (expected[0], expected[1].keys())
    torch.testing.assert_close(
        *(extract_logits(item.eval()(images)) for item in (loaded, model)), atol=1e-3, rtol=1e-3
    )
    assert loader_class is HubModel or list(loaded.config.id2label.values()) == class_names
    config = json.loads((tmp_path / "store/config.json").read_text())
    assert (config["camera"], config["label_names"]) == (2, class_names)
    assert run_json_command("verify", tmp_path / "store", "--config", path)["version"] == 1


def test_threshold_rejects_the_requested_share_of_new_samples():
    generator = np.random.default_rng(0)
    points = [
        find_operating_point(generator.random(59), np.ones(59, bool), generator.random(9), 0.05)
        for _ in range(500)
    ]
    assert np.mean([point.threshold for point in points]) == pytest.approx(0.05, abs=0.005)
    saturated = find_operating_point(np.ones(50), np.ones(50, bool), np.array([0.99999, 1]), 0.05)
    assert (saturated.false_rejection_rate, saturated.false_acceptance_rate) == (0, 0.5)


def test_calls_in_the_body_of_the_loop_outlast_an_outage(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    alliance, model = Alliance(partial(start_federation, cluster, tmp_path), tmp_path), create_model()
    client = fedmerge.Client(alliance.paths[0], retry_timeout_seconds=0.1)
    member = Member(client, model, create_batches(0), validation_loader=create_batches(5))
    for _ in member.iterate_rounds(round_count=1):
        train_model(member, model, create_batches(0))
        for call in (
            partial(member.export_model, tmp_path / "store"),
            member.compare_versions,
        ):
            cluster.kill(*cluster.nodes)
            cluster.start(*cluster.nodes)  # A start takes longer than the retry timeout.
            call()
        cluster.kill(*cluster.nodes)  # The loop uploads next.
        cluster.start(*cluster.nodes)
    assert alliance.operator.get_status().accepted_members == ("member-00",)


def test_cached_version_loads_while_the_cluster_is_down(start_cluster, tmp_path, monkeypatch, caplog):
    cluster = start_cluster(node_count=2)
    (attachment := tmp_path / "camera.txt").write_text("gain 2")
    alliance = Alliance(
        partial(start_federation, cluster, tmp_path), tmp_path, CLASS_NAMES, attachments=[attachment]
    )
    run_rounds(alliance, 1)
    member, expected = alliance.create_member(0, class_names=CLASS_NAMES)
    selected = member.load_version()
    run_rounds(alliance, 1)
    for index in (0, 1):
        alliance.create_member(index, class_names=CLASS_NAMES)[0].start_round()
    alliance.operator.roll_back(1)
    alliance.create_member(1, class_names=CLASS_NAMES)[0].load_version(0)  # It learns of the withdrawal.
    cluster.kill(*cluster.nodes)
    monkeypatch.setattr("fedmerge.member.offline._PROBE_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr("fedmerge.client.transport._MIN_FAILOVER_SECONDS", 0.1)

    def create_member(index):
        client, model = fedmerge.Client(alliance.paths[index], retry_timeout_seconds=0.1), create_model()
        return Member(
            client, model, create_batches(0), class_names=CLASS_NAMES, validation_loader=create_batches(5)
        ), model

    member, model = create_member(0)
    assert member.load_version() == selected
    assert "from the cache" in caplog.text
    torch.testing.assert_close(model.state_dict(), expected.state_dict(), atol=0, rtol=0)
    assert member.get_attachment("camera.txt") == b"gain 2"
    assert member.load_version(2, personalize=True).number == 2
    member = create_member(1)[0]
    assert member.load_version().number == 1
    member.client.get_state_path(f"models/{selected.model_digest}.safetensors").write_bytes(b"damaged")
    for number in (1, 2):
        with pytest.raises(fedmerge.UnavailableError):
            member.load_version(number)
