"""Each call uses the history and the evidence of the federation that it reaches."""

import json
import shutil
import tomllib

import pytest

from fedmerge import Client, IntegrityError, verify_evidence
from fedmerge.client import OperatorClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.formats.credentials import Credentials
from fedmerge.protocol.messages import FederationInfo
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.restores import revert_to_backup, run_cluster_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


def recreate_federation(federation):
    directory = federation.config_paths["member-00"].parent
    operator = OperatorClient(federation.operator_config_path)
    arguments = (federation.name, federation.spec, ["member-00"], 1, 3600, directory)
    paths = operator.create_federation(*arguments, importance="diagonal", allow_small_quorum=True)
    federation.clients = {member: Client(path) for member, path in paths.items()}
    return federation.clients["member-00"]


def delete_federation(federation):
    OperatorClient(federation.operator_config_path, federation.name).delete_federation(
        confirm=federation.name, wait_seconds=0
    )


def test_every_call_refuses_a_cluster_below_a_version_that_any_call_reported(tmp_path):
    data_directory = tmp_path / "cluster"
    with LocalCluster(data_directory, 2, thread_count=1) as cluster:
        federation = start_federation(cluster, tmp_path, 1)
        federation.operator.approve_version(federation.run_round())
    shutil.copytree(data_directory, tmp_path / "copy")
    names = ("get_status", "wait_for_open_round", "list_versions", "get_approved_version", "get_best_version")

    def call_method(name):
        return getattr(Client(federation.config_paths["member-00"], state_directory=tmp_path / name), name)()

    with LocalCluster(data_directory, thread_count=1):
        federation.operator.approve_version(federation.run_round())
        for name in names:
            call_method(name)
    shutil.rmtree(data_directory)
    (tmp_path / "copy").rename(data_directory)
    with LocalCluster(data_directory, thread_count=1):
        for name in names:
            with pytest.raises(IntegrityError, match="has already seen version 2"):
                call_method(name)
            (path,) = (tmp_path / name).rglob("versions.json")
            assert set(json.loads(path.read_text())) == {"manifest_digests"}  # SDK 0.1.0 refuses other keys.
            path.unlink()
            assert call_method(name) == call_method(name)


def test_statuses_lists_and_round_actions_refuse_a_fork(tmp_path):
    data_directory = tmp_path / "cluster"
    with LocalCluster(data_directory, 2, thread_count=1) as cluster:
        federation = start_federation(cluster, tmp_path, 1, max_rounds_per_week=10)
        operator = OperatorClient(cluster.operator_config_path, state_directory=tmp_path / "operator")
    shutil.copytree(data_directory, tmp_path / "copy")
    with LocalCluster(data_directory, thread_count=1):
        operator.get_version(federation.run_round())
    shutil.rmtree(data_directory)
    (tmp_path / "copy").rename(data_directory)
    calls = (
        lambda _: operator.get_status(),
        lambda _: operator.list_versions(),
        lambda number: operator.change_round(deadline_seconds=7200, round_number=number),
        lambda number: operator.cancel_round(round_number=number),
        lambda number: operator.roll_back(1, round_number=number),
    )
    with LocalCluster(data_directory, thread_count=1):
        uploader = Client(federation.config_paths["member-00"], state_directory=tmp_path / "fork")
        for base_version in (0, 1):
            receipt = uploader.upload(federation.create_update(base_version, base_version))
            uploader.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
            for call in calls:
                with pytest.raises(IntegrityError, match="has forked"):
                    call(receipt.round + 1)
            assert uploader.get_status().round == receipt.round + 1


def test_rotation_in_a_federation_of_an_earlier_release_keeps_the_id_key(
    create_federation, tmp_path, monkeypatch
):
    federation = create_federation(1)
    delete_federation(federation)
    document = recreate_federation(federation).get_federation().model_dump()
    assert document.pop("has_labeled_credentials")
    monkeypatch.setattr(federation.operator, "get_federation", lambda: FederationInfo(**document))
    rotated = Credentials.load(federation.operator.rotate_token("member-00", tmp_path / "empty"))
    assert rotated.federation_id == document["id"]
    assert rotated.ca_certificate == federation.operator.credentials.ca_certificate


def test_rotation_keeps_the_fields_that_select_an_earlier_sdks_state(create_federation):
    federation = create_federation(1)
    credentials, path = federation.clients["member-00"].credentials, federation.config_paths["member-00"]
    delete_federation(federation)
    federation_id = recreate_federation(federation).get_federation().id
    Credentials(**credentials.model_dump() | {"federation_id": federation_id}).save(path)
    rotated = Credentials.load(federation.operator.rotate_token("member-00", path.parent))
    assert (rotated.federation_id, rotated.ca_certificate) == (federation_id, credentials.ca_certificate)


def test_running_operator_client_follows_a_recreated_federation(create_federation):
    federation = create_federation(1)
    federation.run_round()
    monitors = [OperatorClient(federation.operator_config_path, federation.name) for _ in range(2)]
    for monitor in monitors:
        monitor.get_version()
    directory = monitors[0].evidence_directory
    delete_federation(federation)
    recreate_federation(federation)
    assert monitors[0].get_status().latest_version is None
    version = federation.run_round()
    assert monitors[0].get_version() == monitors[1].get_version(1) == version
    assert verify_evidence([directory], [monitors[0].credentials.ca_certificate]).versions == (1,)


def test_credentials_of_a_reused_name_suit_every_release(create_federation):
    federation = create_federation(1)
    predecessor, path = federation.clients["member-00"], federation.config_paths["member-00"]
    delete_federation(federation)
    client = recreate_federation(federation)
    assert set(tomllib.loads(path.read_text())) == {
        "federation",
        "member",
        "endpoints",
        "token",
        "ca_certificate",
    }
    assert client.credentials.ca_certificate.split() != predecessor.credentials.ca_certificate.split()
    assert client.evidence_directory != predecessor.evidence_directory

    # An earlier release wrote the id as a key. A new token must keep the state directory of such a file.
    fields = {"federation_id": client.get_federation().id, "token": client.credentials.token}
    Credentials(**predecessor.credentials.model_dump() | fields).save(path)
    federation.clients = {"member-00": Client(path)}
    federation.run_round()
    directory = federation.clients["member-00"].evidence_directory
    assert directory.parents[1].name.endswith(f"@{fields['federation_id'][:16]}")
    assert Client(federation.operator.rotate_token("member-00", path.parent)).evidence_directory == directory


def test_state_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    surviving = start_federation(cluster, tmp_path, 1, max_rounds_per_week=10)
    config_path = surviving.config_paths["member-00"]
    uploader, production = (Client(config_path, state_directory=tmp_path / name) for name in "ab")
    uploader.upload(surviving.create_update(0))
    first = surviving.operator.wait_for_newer_version(None)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    production.download_model(surviving.run_round())
    lost = start_federation(cluster, tmp_path, 1)
    assert lost.run_round().number == lost.operator.get_status().latest_version
    lost_directory = lost.clients["member-00"].evidence_directory
    revert_to_backup(cluster, tmp_path / "backup")

    assert production.get_version(1) == first

    for number, expected_outcome in ((None, "unresolved"), (1, "included")):
        uploader.get_version(number)
        report = verify_evidence([uploader.evidence_directory], [uploader.credentials.ca_certificate])
        assert [item.outcome for item in report.receipts] == [expected_outcome]

    client = recreate_federation(lost)
    assert client.get_latest_version() is lost.operator.get_latest_version() is None
    lost.run_round()
    assert (
        Client(lost.config_paths["member-00"]).evidence_directory
        == client.evidence_directory
        != lost_directory
    )


def test_operator_exports_evidence_without_a_node(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 1)
    federation.operator.get_version(federation.run_round())
    cluster.kill(*cluster.nodes)
    command = ("evidence", "export", "--offline", "--output", tmp_path / "evidence.json")
    for options in ((), ("--federation", federation.name)):
        assert (
            run_json_command(*command, *options, "--config", cluster.operator_config_path)["statement_count"]
            == 1
        )
