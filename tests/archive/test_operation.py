"""Outages, erasures, verification and configuration of the archive, in a directory and on an S3 server."""

import shutil
import sqlite3
from contextlib import closing

import pytest
import urllib3

from fedmerge.client.monitoring import MonitoringClient
from tests.archive.support import (
    create_arguments,
    list_files,
    open_backend,
    run_archive_command,
    wait_for_archive_error,
    wait_until_archived,
)
from tests.end_to_end.test_deletion import list_stored_ids
from tests.support.commands import assert_command_fails
from tests.support.federations import start_federation
from tests.support.restores import (
    delete_metadata,
)
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def test_archive_catches_up_after_its_server_hangs(s3_server, s3_url, start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    run_archive_command(cluster, "configure", s3_url)
    wait_until_archived(cluster)
    with s3_server.pause_process():
        federation.run_round()
        wait_until(lambda: read_lag_metric(federation.operator) > 8, "the lag to grow")
    wait_until_archived(cluster)
    assert run_archive_command(cluster, "verify")["verified_object_count"] >= 4


def read_lag_metric(operator):
    credentials = operator.credentials
    with urllib3.PoolManager(ca_cert_data=credentials.ca_certificate) as pool:
        headers = {"Authorization": f"Bearer {MonitoringClient(operator).metrics_token}"}
        lines = pool.request(
            "GET", f"{credentials.endpoints[0]}/v1/metrics", headers=headers
        ).data.splitlines()
    return sum(float(line.split()[1]) for line in lines if line.startswith(b"fedmerge_archive_lag_seconds"))


def test_complete_erasure_has_reached_the_archive_whose_files_are_encrypted(url, start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 4, quorum=3)
    run_archive_command(cluster, "configure", url)
    backend, update = open_backend(cluster, url), federation.create_update(0)
    kept_id, erased_id = (
        federation.clients[name].upload(update).upload_id for name in ("member-02", "member-03")
    )
    federation.operator.remove_member("member-03")
    wait_until_archived(cluster)
    names = [name for name in list_files(backend) if not name.endswith(".partial")]
    content = b"".join(map(backend.read_file, names))
    assert b"member-03" not in content and update.tensors["layers.0.weight"].tobytes()[:32] not in content
    kept_names = {name for name in names if kept_id in name}
    assert kept_names and any(erased_id in name for name in names)

    erasure = federation.operator.erase_member(
        "member-03", confirm="member-03", wait_seconds=DEFAULT_TIMEOUT_SECONDS
    )
    assert erasure.deletion.state == "complete"
    assert set(names).intersection(list_files(backend)) == kept_names


@pytest.mark.parametrize("is_disabled", [False, True])
def test_deletion_waits_for_an_archive_that_is_not_accessible(
    directory_url, start_cluster, tmp_path, is_disabled
):
    cluster, directory = start_cluster(node_count=2), tmp_path / "off site"
    federation = start_federation(cluster, tmp_path, 3)
    operator = federation.operator
    federation.run_round()
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    directory.rename(tmp_path / "unmounted")
    operator.delete_federation(confirm=federation.name, wait_seconds=0)

    def get_state():
        (status,) = operator.list_deletions()
        return status.state, status.pending_nodes, status.is_archive_pending

    wait_until(lambda: get_state() == ("collecting", (), True), "the nodes' confirmations")
    if is_disabled:
        run_archive_command(cluster, "disable")
    else:
        (tmp_path / "unmounted").rename(directory)
    wait_until(lambda: get_state() == ("complete", (), False), "the deletion")
    assert not list(directory.glob("objects/*"))


def test_verification_finds_damage_and_the_cluster_repairs_it(url, start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    start_federation(cluster, tmp_path, 3).run_round()
    run_archive_command(cluster, "configure", url)
    wait_until_archived(cluster)
    expected, backend = run_archive_command(cluster, "verify"), open_backend(cluster, url)
    deleted, truncated, swapped, intact, *_ = (
        f"objects/{name}/0" for name in backend.list_directory("objects")
    )
    snapshot, _ = sorted(name for name in backend.list_directory("log") if name.split("-")[1] == "0")
    backend.delete_file(deleted)
    backend.write_file(truncated, b"")
    backend.write_file(swapped, backend.read_file(intact))
    backend.write_file(f"log/{snapshot}", backend.read_file(f"log/{snapshot}")[:-1])

    assert_command_fails("archive_corrupt", "damaged files: ", *create_arguments(cluster, "verify"))
    wait_until_archived(cluster)
    assert run_archive_command(cluster, "verify") == expected


def test_unusable_directories_and_keys_are_refused(directory_url, shared_cluster, start_cluster, tmp_path):
    cluster, key_path = start_cluster(node_count=2), tmp_path / "other.key"
    assert_command_fails("archive_not_configured", "configure", *create_arguments(cluster, "status"))
    for bad_url, text in (
        ("/mnt/archive", "expected s3://"),
        (f"{directory_url}/absent/parent", "not a directory"),
    ):
        assert_command_fails("invalid_archive", text, *create_arguments(cluster, "configure", bad_url))
    own_key_path = run_archive_command(cluster, "configure", directory_url)["key_file"]
    for key, text in (("secret", "key"), ("ab" * 32, "another key")):
        key_path.write_text(key)
        arguments = create_arguments(cluster, "configure", directory_url, "--key-file", key_path)
        assert_command_fails("invalid_archive", text, *arguments)
    arguments = (
        "cluster",
        "restore",
        "--from-archive",
        directory_url,
        "--config",
        cluster.nodes["node-1"].config_path,
    )
    wait_until_archived(cluster)
    assert_command_fails("archive_corrupt", "another key", *arguments, "--key-file", key_path)
    assert_command_fails("store_not_empty", "holds records", *arguments)
    arguments = create_arguments(shared_cluster, "configure", directory_url, "--key-file", own_key_path)
    assert_command_fails("archive_in_use", "another cluster", *arguments)


def test_unusable_buckets_and_credentials_are_refused(s3_server, s3_url, start_cluster, monkeypatch):
    cluster, versioned = start_cluster(node_count=2), s3_server.create_bucket()
    s3_server.client.put_bucket_versioning(Bucket=versioned, VersioningConfiguration={"Status": "Enabled"})
    for bad_url, text in ((f"s3://{versioned}", "versioning"), ("s3://absent-bucket/prefix", "NoSuchBucket")):
        assert_command_fails("invalid_archive", text, *create_arguments(cluster, "configure", bad_url))
    for secret, text in (("wrong", "SignatureDoesNotMatch"), ("", "AWS_SECRET_ACCESS_KEY")):
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", secret)
        assert_command_fails("invalid_archive", text, *create_arguments(cluster, "configure", s3_url))


def test_new_coordinator_continues_and_repair_takes_lost_chunks_from_the_archive(
    directory_url, start_cluster, tmp_path
):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    run_archive_command(cluster, "configure", directory_url)
    first = federation.run_round()
    wait_until_archived(cluster)
    object_ids = list_stored_ids(cluster)
    cluster.kill(*cluster.nodes)
    for node in cluster.nodes.values():
        for path in node.config.data_directory.glob("chunks/chunks/*"):
            path.unlink()
    cluster.restart(*cluster.nodes)

    wait_until(lambda: list_stored_ids(cluster) == object_ids, "the repair")
    second = federation.run_round()
    wait_until_archived(cluster)
    assert federation.operator.replay_on_cluster(first.number) == first.model_digest
    assert second.manifest.base_version == first.number
    assert run_archive_command(cluster, "verify")["verified_object_count"] == len(list_stored_ids(cluster))


def test_store_that_an_older_copy_replaced_does_not_overwrite_the_archive(
    directory_url, start_cluster, tmp_path
):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    with closing(sqlite3.connect(cluster.data_directory / "metadata.sqlite")) as connection:
        connection.execute("VACUUM INTO ?", (str(tmp_path / "older"),))
    for _ in range(2):
        federation.run_round()
    wait_until_archived(cluster)
    delete_metadata(cluster)
    shutil.copy(tmp_path / "older", cluster.data_directory / "metadata.sqlite")
    backend = open_backend(cluster, directory_url)
    names = set(list_files(backend))

    cluster.restart(*cluster.nodes)
    assert "paused" in wait_for_archive_error(cluster)
    assert set(list_files(backend)) == names
