"""A command destroys no irreplaceable file, and reports success only for a durable write."""

import json
import os
import stat
from functools import partial
from pathlib import Path

import pytest

from fedmerge import Client, FedmergeError, verify_evidence
from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.cluster.storage_format import FORMAT_MARKER_NAME
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.tensor_file import write_tensor_file
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.federations import SMALL_SPEC
from tests.support.mean_steps import BASE


def list_operator_options(federation):
    return "--config", federation.operator_config_path, "--federation", federation.name


def create_certificate():
    return CertificateAuthority.create().encode_certificate().decode()


@pytest.mark.parametrize("moved_names", [["operator.toml"], ["operator.toml", "ca.pem"]])
def test_init_keeps_the_keys_of_a_cluster_whose_other_files_were_moved(tmp_path, moved_names):
    command = ("cluster", "init", "--output-dir", tmp_path, "--hosts=a.example,b.example,c.example")
    run_json_command(*command)
    for name in moved_names:
        (tmp_path / name).unlink()
    keys = {path: path.read_bytes() for path in tmp_path.rglob("*.pem")}
    assert_command_fails("cluster_exists", str(tmp_path), *command)
    assert {path: path.read_bytes() for path in tmp_path.rglob("*.pem")} == keys


def test_no_output_replaces_credentials_or_a_key(create_federation, shared_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    federation = create_federation(1)
    federation.run_round()
    federation.spec.save("spec.json")
    federation.create_update(0).save("update")
    node_config = next(iter(shared_cluster.nodes.values())).config_path
    credentials = federation.config_paths["member-00"].read_bytes()
    options = list_operator_options(federation)
    for content in (
        credentials,
        b"\xef\xbb\xbf" + credentials.replace(b"\n", b"\r\n"),
        node_config.read_bytes(),
        node_config.with_name("node.pem").read_bytes(),
    ):
        Path("secret").write_bytes(content)
        for command in (
            ("download", *options),
            ("evidence", "export", *options),
            ("spec", "show", *options),
            ("merge", "--spec=spec.json", "update"),
            ("cluster", "backup", "--config", node_config),
        ):
            assert_command_fails("output_exists", "secret", *command, "--output=secret")
        with pytest.raises(FedmergeError, match="credentials or a private key"):
            federation.create_update(0).save("secret")
        assert Path("secret").read_bytes() == content


@pytest.mark.parametrize("option", ["--base-model=base", "--old-base=1:1:base"])
def test_merge_does_not_replace_a_base_model(tmp_path, monkeypatch, option):
    monkeypatch.chdir(tmp_path)
    for name in ("spec.json", "update", "base"):
        Path(name).write_text(name)
    command = ("merge", "--spec=spec.json", "update", option, "--output", tmp_path / "base")
    assert_command_fails("invalid_output", "also an input", *command)


@pytest.mark.parametrize("name", ["north.toml", ".north.pending"])
def test_credentials_of_another_cluster_with_equal_names_are_kept(shared_cluster, tmp_path, name):
    foreign = Credentials(
        federation="foreign",
        member="north",
        endpoints=Credentials.load(shared_cluster.operator_config_path).endpoints,
        token="only-copy",
        ca_certificate=create_certificate(),
    )
    foreign.save(tmp_path / name)
    SMALL_SPEC.save(tmp_path / "spec.json")
    assert_command_fails(
        "output_exists",
        name,
        *("federation", "create", "foreign", "--members=north,south,west", "--quorum=3", "--deadline=1h"),
        *("--spec", tmp_path / "spec.json", "--output-dir", tmp_path),
        *("--config", shared_cluster.operator_config_path),
    )
    assert Credentials.load(tmp_path / name) == foreign


def test_rotation_replaces_a_file_with_another_authority_only_if_it_is_of_this_federation(create_federation):
    federation = create_federation(1)
    path = federation.config_paths["member-00"]
    earlier = Credentials.load(path).model_copy(update={"ca_certificate": create_certificate()})
    for changes in (
        {"issuing_federation_id": "0" * 64},
        {"issuing_federation_id": None, "endpoints": ("https://other.example:8440",)},
    ):
        earlier.model_copy(update=changes).save(path)
        with pytest.raises(FedmergeError, match="in this cluster"):
            federation.operator.rotate_token("member-00", path.parent)
    for changes in ({}, {"issuing_federation_id": None}):
        earlier.model_copy(update=changes).save(path)
        assert Client(federation.operator.rotate_token("member-00", path.parent)).get_status().round == 1


def test_every_file_is_synced_before_its_rename_and_its_directory_after(
    create_federation, tmp_path, monkeypatch
):
    federation = create_federation(1)
    federation.run_round()
    events, sync_file, rename_file = [], os.fsync, os.replace

    def record_sync(descriptor):
        sync_file(descriptor)
        events.append(("sync", os.fstat(descriptor).st_ino))

    def record_rename(source, target):
        rename_file(source, target)
        events.append(("rename", Path(target)))

    monkeypatch.setattr(os, "fsync", record_sync)
    monkeypatch.setattr(os, "replace", record_rename)
    directory, options = tmp_path / "output", list_operator_options(federation)
    monkeypatch.setenv("FEDMERGE_STATE_DIRECTORY", str(directory / "state"))
    run_json_command("download", "--output", directory / "model", *options)
    run_json_command("spec", "show", "--output", directory / "spec.json", *options)
    run_json_command("export", "--output-dir", directory / "export", *options)
    for path in filter(Path.is_file, directory.rglob("*")):
        index = len(events) - events[::-1].index(("rename", path))
        assert ("sync", path.stat().st_ino) in events[:index], path
        assert ("sync", path.parent.stat().st_ino) in events[index:], path
    assert stat.S_IMODE((directory / "export").stat().st_mode) == 0o700


@pytest.mark.parametrize("name", ["manifest.json", "manifest.json.0123abcd.partial"])
def test_export_resumes_after_an_interrupted_write_of_its_manifest(create_federation, tmp_path, name):
    federation = create_federation(1)
    federation.run_round()
    (tmp_path / "export").mkdir()
    (tmp_path / "export" / name).touch()
    run_json_command("export", "--output-dir", tmp_path / "export", *list_operator_options(federation))
    assert run_json_command("replay", "--from-export", tmp_path / "export")["matches"]


def test_unwritable_evidence_fails_the_call_and_a_repetition_keeps_it(create_federation, tmp_path):
    federation = create_federation(1)
    client, update = federation.clients["member-00"], federation.create_update(0)
    client.evidence_directory.parent.mkdir(parents=True)
    client.evidence_directory.touch()
    with pytest.raises(FedmergeError, match="Round 1 accepted the update"):
        client.upload(update)
    federation.operator.wait_for_newer_version(None)
    with pytest.raises(FedmergeError, match="FEDMERGE_STATE_DIRECTORY"):
        client.export_evidence(tmp_path / "evidence.json")
    client.evidence_directory.unlink()
    assert client.upload(update).round == 1
    assert client.export_evidence(tmp_path / "evidence.json") == 2


@pytest.mark.parametrize("method", [Client.get_upload, Client.wait_for_version])
def test_each_call_that_sees_a_receipt_keeps_it(create_federation, tmp_path, method):
    federation = create_federation(1)
    receipt = federation.clients["member-00"].upload(federation.create_update(0))
    client = Client(federation.config_paths["member-00"], state_directory=tmp_path / "other-machine")
    method(client, receipt)
    report = verify_evidence([client.evidence_directory], [client.credentials.ca_certificate])
    assert [item.digest for item in report.receipts] == [receipt.digest]


def test_metrics_token_is_private_in_a_file_that_was_readable(shared_cluster, tmp_path):
    (tmp_path / "token").touch()
    (tmp_path / "token").chmod(0o644)
    run_json_command(
        "prometheus-config", "--output-dir", tmp_path, "--config", shared_cluster.operator_config_path
    )
    assert stat.S_IMODE((tmp_path / "token").stat().st_mode) == 0o600


def test_json_document_is_printed_for_a_usage_error_and_an_interrupt(monkeypatch):
    def raise_interrupt(*arguments):
        raise KeyboardInterrupt

    monkeypatch.setattr("fedmerge.cli.exchange.create_client", raise_interrupt)
    for option, expected in {
        "--unknown": (2, "invalid_arguments"),
        "--config=a": (130, "interrupted"),
    }.items():
        result = run_command("status", option, "--json")
        assert (result.exit_code, json.loads(result.stdout)["error"]["code"]) == expected


def test_backup_replaces_no_file_of_its_node(start_cluster):
    node = next(iter(start_cluster(node_count=2, metadata="sqlite").nodes.values()))
    config, command = node.config, ("cluster", "backup", "--config", node.config_path, "--output")
    for path in (config.metadata.path, config.tls.ca_file, config.data_directory / FORMAT_MARKER_NAME):
        assert_command_fails("invalid_output", "also an input", *command, path)
    for _ in range(2):
        assert run_json_command(*command, config.data_directory / "backup")["record_count"]


def test_no_output_replaces_the_clients_state_or_the_metrics_token(create_federation, tmp_path):
    federation = create_federation(1)
    federation.run_round()
    client = federation.clients["member-00"]
    run_json_command(
        "prometheus-config", "--output-dir", tmp_path, "--config", federation.operator_config_path
    )
    for command in (["download"], ["evidence", "export"]):
        arguments = (*command, "--config", federation.config_paths["member-00"], "--output")
        assert_command_fails("output_exists", "credentials", *arguments, tmp_path / "token")
        for path in (client.get_state_path("versions.json"), *client.evidence_directory.iterdir()):
            assert_command_fails("invalid_output", "client's state", *arguments, path)


def test_spec_show_does_not_rewrite_its_input(tmp_path):
    path, content = tmp_path / "spec.json", SMALL_SPEC.model_dump_json(indent=4)
    path.write_text(content)
    run_json_command("spec", "show", path, "--output", path)
    assert path.read_text() == content


def test_repeated_prometheus_config_keeps_the_owner_and_the_mode(shared_cluster, tmp_path):
    command = ("prometheus-config", "--output-dir", tmp_path, "--config", shared_cluster.operator_config_path)
    paths = [*map(Path, run_json_command(*command)["files"])]
    user_id = os.getuid() or 1234  # Only root can change an owner.
    for path in paths:
        os.chown(path, user_id, -1)
        path.chmod(0o640)
    run_json_command(*command)
    assert {(path.stat().st_uid, stat.S_IMODE(path.stat().st_mode)) for path in paths} == {(user_id, 0o640)}


def test_repeated_prometheus_config_needs_no_permission_to_chown(shared_cluster, tmp_path, monkeypatch):
    def refuse_chown(*arguments):
        raise PermissionError("Only root can assign a group of which it is not a member.")

    command = ("prometheus-config", "--output-dir", tmp_path, "--config", shared_cluster.operator_config_path)
    run_json_command(*command)
    path = tmp_path / "token"
    token, inode = path.read_text(), path.stat().st_ino
    monkeypatch.setattr(os, "fchown", refuse_chown)
    for mode, expected_mode in (0o640, 0o640), (0o644, 0o600):
        path.write_text(2 * token)
        path.chmod(mode)
        run_json_command(*command)
        assert path.read_text() == token
        assert (path.stat().st_ino, stat.S_IMODE(path.stat().st_mode)) == (inode, expected_mode)


def test_only_an_update_replaces_an_update(create_federation, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    federation = create_federation(1)
    federation.run_round()
    federation.create_update(0).save("update")
    content, options = Path("update").read_bytes(), list_operator_options(federation)
    for command in (["download"], ["evidence", "export"], ["spec", "show"]):
        assert_command_fails("output_exists", "holds an update", *command, *options, "--output=update")
    assert Path("update").read_bytes() == content
    federation.create_update(0).save("update")
    write_tensor_file("model", {}, {"class_names": '["sample_count"]'})
    run_json_command("download", *options, "--output=model")


@pytest.mark.parametrize("metadata", [{}, {"config": '{"rate": 0.1}'}, {"notes": "x" * 2**17}])
def test_update_of_another_writer_is_not_replaced(tmp_path, metadata):
    header = {
        "weight/bias": {"dtype": "F32", "shape": [1], "data_offsets": [0, 4]},
        "__metadata__": metadata | {"sample_count": "10"},
    }
    text, path = json.dumps(header).encode(), tmp_path / "update"
    path.write_bytes(content := len(text).to_bytes(8, "little") + text + bytes(4))
    for write_file in (SMALL_SPEC.save, partial(write_tensor_file, arrays={})):
        with pytest.raises(FedmergeError, match="holds an update"):
            write_file(path)
    assert path.read_bytes() == content


def test_model_with_a_sample_count_in_its_metadata_is_no_update(create_federation, tmp_path):
    write_tensor_file(tmp_path / "initial", BASE, {"sample_count": "1000000"})
    client = create_federation(1, initial_model=tmp_path / "initial").clients["member-00"]
    assert client.download_model(0) == client.download_model(0)
