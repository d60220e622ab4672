"""The operator's reference inputs, from the command to a replay."""

from functools import partial

import numpy as np
import pytest
import torch
from safetensors.numpy import save_file
from torch import nn

import fedmerge.torch
from fedmerge import InvalidInputError, NotFoundError, Update, merge_updates
from fedmerge.client import OperatorClient
from fedmerge.client.upload import stage_reference_inputs
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.reference import get_features_key
from fedmerge.protocol.operator_messages import ChangeFederation
from tests.end_to_end.test_absent_members import corrupt_replicas, list_replicas
from tests.merge.reference.support import TEST_INPUTS, WIDTH, score_model, train_member, train_round
from tests.merge.reference.test_prediction_check import create_round, merge_round
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

CATALOG_SAMPLES = TEST_INPUTS[:60].numpy().astype(np.float16)


def write_inputs(path, samples):
    save_file({"inputs": samples}, path)
    return path


def list_options(federation):
    return "--config", federation.operator_config_path, "--federation", federation.name


def test_versions_use_and_replay_the_reference_inputs_of_their_seal(create_federation, tmp_path):
    trained, path = train_round(has_base=False), write_inputs(tmp_path / "inputs", CATALOG_SAMPLES)
    federation = create_federation(4, spec=trained.spec, importance="kronecker")
    operator, first = federation.operator, federation.run_round(trained.updates)
    base = merge_updates(trained.spec, trained.updates, thread_count=1)
    assert (first.model_digest, first.manifest.reference_inputs_digest) == (base.model_digest, None)
    assert score_model(base.tensors).accuracy > max(score_model(u.tensors).accuracy for u in trained.updates)

    run_json_command("federation", "change", "--reference-inputs", path, *list_options(federation))
    updates = [train_member(index, base.tensors, base_version=1) for index in range(4)]
    second = federation.run_round(updates)
    with_file, synthetic = (
        merge_updates(trained.spec, updates, base_model=base.tensors, reference_inputs=source, thread_count=1)
        for source in (path, None)
    )
    assert second.model_digest == with_file.model_digest != synthetic.model_digest
    assert second.manifest.reference_inputs_digest == compute_file_digest(path)
    assert federation.clients["member-00"].download_reference_inputs().read_bytes() == path.read_bytes()

    operator.change_federation(reference_inputs=path)
    operator.change_federation(reference_inputs=write_inputs(tmp_path / "other", CATALOG_SAMPLES[:2]))
    run_json_command("replay", "--version", 2, "--on-cluster", *list_options(federation))
    export = operator.export_version(2, tmp_path / "export")
    run_json_command("replay", "--from-export", export.path)
    write_inputs(export.reference_path, CATALOG_SAMPLES + 1)
    assert_command_fails("digest_mismatch", "reference-inputs", "replay", "--from-export", export.path)


def test_cluster_shortens_the_step_like_a_local_merge(create_federation, tmp_path):
    trained = create_round(nn.Tanh, 8.0, base_version=0)
    save_file(trained.base, path := tmp_path / "initial.safetensors")
    version = create_federation(4, spec=trained.spec, initial_model=path).run_round(trained.updates)
    expected = merge_round(trained)
    assert version.model_digest == expected.digest
    assert expected.step < 0.1


@pytest.mark.parametrize(
    ("tensors", "message"),
    [
        ({"images": CATALOG_SAMPLES}, "expected only 'inputs'"),
        ({"inputs": CATALOG_SAMPLES[:, :3].copy()}, "expected samples of the shape"),
        ({"inputs": CATALOG_SAMPLES.astype(np.uint8)}, "dtype"),
        ({"inputs": CATALOG_SAMPLES[:0]}, "sample_count"),
        ({"inputs": np.zeros((4097, WIDTH), np.float16)}, "sample_count"),
        ({"inputs": CATALOG_SAMPLES * np.nan}, "NaN or infinity in sample 0"),
    ],
)
def test_invalid_file_is_refused_by_the_client_and_by_the_cluster(
    create_federation, tmp_path, tensors, message
):
    spec = train_round(has_base=False).spec
    save_file(tensors, path := tmp_path / "inputs")
    with pytest.raises(InvalidInputError, match=message):
        create_federation(spec=spec, reference_inputs=path)
    federation = create_federation(spec=spec)
    transport = federation.operator.transport
    request = ChangeFederation(reference_inputs_id=stage_reference_inputs(transport, path, None))
    with pytest.raises(InvalidInputError, match=message):
        transport.send_request("change_federation", request, federation=federation.name)
    assert federation.operator.download_reference_inputs() is None
    with pytest.raises(NotFoundError):
        federation.operator.download_reference_inputs(compute_file_digest(path))


def test_federation_is_created_with_its_reference_inputs_or_not_at_all(shared_cluster, tmp_path, monkeypatch):
    spec, path = train_round(has_base=False).spec, write_inputs(tmp_path / "inputs", CATALOG_SAMPLES)
    operator = OperatorClient(shared_cluster.operator_config_path)
    create = partial(
        operator.create_federation, "with-file", spec, ["a", "b", "c"], 3, 60, tmp_path, reference_inputs=path
    )

    def interrupt_call(*_):
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        create(on_progress=interrupt_call)
    with monkeypatch.context() as patch, pytest.raises(InvalidInputError, match="expected samples"):
        patch.setattr("fedmerge.client.operator._check_reference_inputs", lambda *_: None)
        create(reference_inputs=write_inputs(tmp_path / "invalid", CATALOG_SAMPLES[:, :3].copy()))
    assert "with-file" not in operator.list_federations()

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("fedmerge.client.operator.NewCredentials.publish_files", interrupt_call)
        create()
    assert operator.download_reference_inputs().read_bytes() == path.read_bytes()
    assert list(create()) == ["a", "b", "c"]


def test_round_publishes_without_lost_reference_inputs(start_cluster, tmp_path):
    cluster, trained = start_cluster(node_count=2), train_round(has_base=False)
    path = write_inputs(tmp_path / "inputs", CATALOG_SAMPLES)
    federation = start_federation(
        cluster, tmp_path, 4, spec=trained.spec, importance="kronecker", reference_inputs=path
    )
    replicas = list_replicas(cluster, "")
    corrupt_replicas([file for file in replicas if CATALOG_SAMPLES.tobytes() in file.read_bytes()])
    cluster.restart(*cluster.nodes)  # Empties the caches.
    version, operator = federation.run_round(trained.updates), federation.operator

    assert version.manifest.reference_inputs_digest is None
    assert version.model_digest == merge_updates(trained.spec, trained.updates, thread_count=1).model_digest
    (entry,) = (entry for entry in operator.list_audit_entries() if entry.action == "merge_data_omitted")
    assert entry.details["reason"] == "The replicas of the reference inputs are missing."
    operator.change_federation(reference_inputs=path)
    assert operator.download_reference_inputs().read_bytes() == path.read_bytes()


def test_deleting_a_federation_deletes_its_reference_inputs(create_federation, shared_cluster, tmp_path):
    samples = CATALOG_SAMPLES * 3
    path = write_inputs(tmp_path / "inputs", samples)

    def count_replicas():
        directories = (node.config.data_directory for node in shared_cluster.nodes.values())
        files = (file for item in directories for file in item.glob("chunks/**/*") if file.is_file())
        return sum(samples.tobytes() in read_if_present(file) for file in files)

    federation = create_federation(spec=train_round(has_base=False).spec, reference_inputs=path)
    assert count_replicas() >= 2
    deletion = federation.operator.delete_federation(
        confirm=federation.name, wait_seconds=DEFAULT_TIMEOUT_SECONDS
    )
    assert (deletion.state, count_replicas()) == ("complete", 0)


def read_if_present(path):
    """Return the start of a file that a node may delete at any time."""
    try:
        with path.open("rb") as file:
            return file.read(1 << 16)
    except FileNotFoundError:
        return b""


def test_members_of_a_large_backbone_upload_their_features(create_federation, tmp_path):
    torch.manual_seed(0)
    layers = (
        nn.Conv2d(3, 8, 31, padding=15),
        nn.ReLU(),
        nn.AdaptiveAvgPool2d(1),
        nn.Flatten(),
        nn.Linear(8, 4),
    )
    model, labels = nn.Sequential(*layers), torch.arange(80) % 4
    images = torch.randn(4, 3, 1, 1)[labels] + 0.5 * torch.randn(80, 3, 1, 1) + torch.randn(80, 3, 22, 22)
    spec, path = (
        fedmerge.torch.derive_spec(model, images[:2]),
        write_inputs(tmp_path / "inputs", images.numpy()),
    )
    fedmerge.torch.save_model(model, base_path := tmp_path / "initial.safetensors")
    federation = create_federation(3, spec=spec, initial_model=base_path, reference_inputs=path)
    for index, config_path in enumerate(federation.config_paths.values()):
        samples = torch.utils.data.TensorDataset(images[index::3], labels[index::3])
        member = fedmerge.torch.Member(config_path, model, loader := torch.utils.data.DataLoader(samples, 9))
        member.start_round()
        member.attach_optimizer(optimizer := torch.optim.AdamW(model.parameters(), 1e-4))
        for inputs, targets in loader:
            optimizer.zero_grad()
            member.compute_loss(model(inputs), targets).backward()
            optimizer.step()
        receipt = member.finish_round()
    version = member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)

    export = federation.operator.export_version(1, tmp_path / "export")
    updates = [Update.load(export.get_input_path(name)) for name in federation.clients]
    assert all(get_features_key(compute_file_digest(path)) in update.arrays for update in updates)
    measured, predicted = (
        merge_updates(spec, updates, base_model=base_path, reference_inputs=source, thread_count=1)
        for source in (path, None)
    )
    assert version.model_digest == measured.model_digest != predicted.model_digest
