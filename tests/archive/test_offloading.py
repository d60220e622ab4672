"""With an archive, retention moves inputs and versions there, and they still download and replay."""

import shutil
import time
from pathlib import Path

import pytest

from fedmerge import Client
from fedmerge.errors import ConflictError
from fedmerge.storage.settings import StorageSettings
from tests.archive.support import (
    create_arguments,
    destroy_all_disks,
    list_alert_messages,
    run_archive_command,
    wait_for_archive_error,
    wait_until_archived,
)
from tests.end_to_end.test_deletion import list_keys, list_stored_ids
from tests.end_to_end.test_retention import FINE_TUNING, run_fine_tuning_round
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import start_federation
from tests.support.restores import (
    delete_commit_logs,
    restore_backup,
    run_cluster_command,
)
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def change_retention(federation, input_count, version_count):
    federation.operator.change_retention(keep_inputs=input_count, keep_versions=version_count)


def wait_for_object_count(cluster, count):
    wait_until(lambda: len(list_stored_ids(cluster)) == count, f"{count} objects on the nodes")


def list_unavailable_models(operator):
    return [item.version for item in operator.list_versions() if "model" in item.unavailable_files]


def download_digests(federation, versions, state_directory):
    client = Client(federation.config_paths["member-00"], state_directory=state_directory)
    return [client.verify_model(client.download_model(version)).model_digest for version in versions]


def test_offloaded_versions_download_replay_and_survive_the_loss_of_all_disks(
    s3_url, start_cluster, tmp_path
):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, spec=FINE_TUNING.spec, max_rounds_per_week=100)
    operator = federation.operator
    run_archive_command(cluster, "configure", s3_url)
    versions = [run_fine_tuning_round(federation) for _ in range(9)]  # They share tensors.
    digests, object_ids = [version.model_digest for version in versions], list_stored_ids(cluster)
    change_retention(federation, 1, 5)
    # The inputs of eight merges, and at least one model.
    wait_until(lambda: len(list_stored_ids(cluster)) < len(object_ids) - 16, "the offloading")

    wait_until(lambda: len(list_keys(cluster, "/descriptors/")) == 2, "only the kept inputs' descriptors")
    assert download_digests(federation, versions, tmp_path / "first-state") == digests
    assert [operator.replay_on_cluster(version.number) for version in versions] == digests
    config = ("--config", cluster.operator_config_path)
    run_json_command("export", "--version", 2, "--output-dir", tmp_path / "export", *config)
    assert run_json_command("replay", "--from-export", tmp_path / "export")["matches"]
    assert not any(item.is_removed for item in operator.list_versions())
    run_json_command("cluster", "nodes", "--wait", *config)

    wait_until_archived(cluster)
    destroy_all_disks(cluster)
    restore_backup(cluster, "--from-archive", s3_url)
    assert [operator.replay_on_cluster(version.number) for version in versions] == digests
    run_json_command("cluster", "nodes", "--wait", *config)
    assert len(list_stored_ids(cluster)) < len(object_ids) - 16


def test_only_verified_objects_leave_and_the_policy_brings_them_back(directory_url, start_cluster, tmp_path):
    cluster, directory, unmounted = start_cluster(node_count=2), tmp_path / "off site", tmp_path / "unmounted"
    federation = start_federation(cluster, tmp_path, max_rounds_per_week=100)
    operator = federation.operator
    run_archive_command(cluster, "configure", directory_url)
    versions = [federation.run_round() for _ in range(7)]
    wait_until_archived(cluster)
    directory.rename(unmounted)
    for path in unmounted.glob("objects/*/*"):
        path.write_bytes(path.read_bytes()[1:])
    change_retention(federation, 1, 5)
    versions.append(federation.run_round())
    wait_for_archive_error(cluster)
    assert len(list_stored_ids(cluster)) == 24

    unmounted.rename(directory)
    wait_for_object_count(cluster, 7)  # Five models, and the two inputs of the last merge.
    assert operator.replay_on_cluster(2) == versions[1].model_digest
    for arguments in (["disable"], ["configure", (tmp_path / "other").as_uri()]):
        assert_command_fails("archive_in_use", "has 17 of", *create_arguments(cluster, *arguments))

    directory.rename(unmounted)
    versions.append(federation.run_round())
    with pytest.raises(ConflictError, match="Only the archive"):
        operator.roll_back(1, round_number=10)
    wait_until(lambda: list_unavailable_models(operator)[:3] == [1, 2, 3], "the unavailable versions")
    assert 5 not in list_unavailable_models(operator)
    wait_until(lambda: "3, 2, 1." in "".join(list_alert_messages(cluster, "data_unavailable")), "the alert")
    unmounted.rename(directory)
    wait_until(lambda: not list_alert_messages(cluster, "data_unavailable"), "the end of the alert")
    wait_until(lambda: run_archive_command(cluster, "status")["offloaded_object_count"] == 20)
    wait_for_object_count(cluster, 7)
    stored_ids = list_stored_ids(cluster)
    operator.roll_back(1, round_number=10)
    wait_until(lambda: list_stored_ids(cluster) - stored_ids, "the return of the deployed model")

    change_retention(federation, "all", "all")
    wait_for_object_count(cluster, 27)
    run_json_command("cluster", "nodes", "--wait", "--config", cluster.operator_config_path)
    run_archive_command(cluster, "disable")
    shutil.rmtree(directory)
    assert [operator.replay_on_cluster(item.number) for item in versions] == [
        item.model_digest for item in versions
    ]


@pytest.mark.parametrize("lost_name", ["0", "1"], ids=["tensors", "descriptor"])
def test_erasure_prune_and_repair_reach_offloaded_inputs(directory_url, start_cluster, tmp_path, lost_name):
    cluster, directory = start_cluster(node_count=2), tmp_path / "off site" / "objects"
    federation = start_federation(cluster, tmp_path, 3, quorum=2)
    operator, updates = federation.operator, [federation.create_update(seed) for seed in range(3)]
    run_archive_command(cluster, "configure", directory_url)
    receipts = [
        client.upload(update) for client, update in zip(federation.clients.values(), updates, strict=True)
    ]
    first = federation.clients["member-00"].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
    federation.run_round()
    change_retention(federation, 1, "all")
    wait_for_object_count(cluster, 5)
    damaged, erased, pruned = (directory / receipt.upload_id for receipt in receipts)

    (damaged / lost_name).unlink()
    assert_command_fails("archive_corrupt", "write again: 1", *create_arguments(cluster, "verify"))
    wait_until(lambda: list_alert_messages(cluster, "data_unavailable"), "the alert")
    updates[0].save(tmp_path / "update")
    run_json_command(
        "cluster", "repair", "--from-file", tmp_path / "update", "--config", cluster.operator_config_path
    )
    wait_until((damaged / lost_name).exists, "the repair of the archive")
    wait_for_object_count(cluster, 5)
    assert operator.replay_on_cluster(first.number) == first.model_digest

    operator.remove_member("member-01")
    operator.erase_member("member-01", confirm="member-01", wait_seconds=DEFAULT_TIMEOUT_SECONDS)
    assert (erased.exists(), pruned.exists()) == (False, True)
    operator.prune_inputs(first.number)
    wait_until(lambda: not pruned.exists(), "the prune")


def test_backup_keeps_its_chunks_on_the_nodes_and_a_lost_archive_can_be_abandoned(
    directory_url, start_cluster, tmp_path
):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path)
    run_archive_command(cluster, "configure", directory_url)
    for _ in range(2):
        federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    change_retention(federation, 1, "all")
    wait_until(lambda: run_archive_command(cluster, "status")["offloaded_object_count"] == 2)
    wait_until_archived(cluster)
    assert len(list_stored_ids(cluster)) == 6
    run_cluster_command(cluster, "finish-backup", tmp_path / "backup")
    wait_for_object_count(cluster, 4)

    (tmp_path / "off site").rename(tmp_path / "lost")
    run_archive_command(cluster, "disable", "--abandon-data")
    wait_until(
        lambda: "inputs_pruned" in [entry.action for entry in federation.operator.list_audit_entries()]
    )
    assert federation.run_round().number == 3


def test_restore_of_an_older_backup_keeps_the_recalled_objects(directory_url, start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path)
    run_archive_command(cluster, "configure", directory_url)
    for _ in range(2):
        federation.run_round()
    change_retention(federation, 1, "all")
    wait_for_object_count(cluster, 4)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    run_cluster_command(cluster, "finish-backup", tmp_path / "backup")
    change_retention(federation, "all", "all")
    wait_for_object_count(cluster, 6)

    delete_commit_logs(cluster)
    restore_backup(cluster, tmp_path / "backup")
    time.sleep(3 * StorageSettings.maintenance_interval_seconds)  # Nodes would release the objects now.
    assert len(list_stored_ids(cluster)) == 6


@pytest.mark.parametrize("is_partial", [False, True])
def test_abandoned_archive_leaves_the_offloaded_replicas_that_nodes_have(
    directory_url, start_cluster, tmp_path, is_partial
):
    cluster = start_cluster(node_count=2)
    federation, config = start_federation(cluster, tmp_path), ("--config", cluster.operator_config_path)
    run_archive_command(cluster, "configure", directory_url)
    versions = [federation.run_round() for _ in range(2)]
    change_retention(federation, 1, "all")
    wait_for_object_count(cluster, 4)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    run_cluster_command(cluster, "finish-backup", tmp_path / "backup")
    change_retention(federation, "all", "all")
    wait_for_object_count(cluster, 6)
    run_json_command("cluster", "nodes", "--wait", *config)
    delete_commit_logs(cluster)
    for node in cluster.nodes.values() if is_partial else ():
        for path in node.config.data_directory.glob("chunks/chunks/*.1"):  # The descriptor chunks.
            path.unlink()
    restore_backup(cluster, tmp_path / "backup")  # It records the inputs of version 1 as offloaded.
    change_retention(federation, "all", "all")

    shutil.rmtree(tmp_path / "off site")
    run_archive_command(cluster, "disable", "--abandon-data")
    time.sleep(3 * StorageSettings.maintenance_interval_seconds)  # Nodes would release the objects now.
    assert len(list_stored_ids(cluster)) == 6
    run_json_command("cluster", "nodes", "--wait", *config)
    if not is_partial:
        wait_until(lambda: not any(item.unavailable_files for item in federation.operator.list_versions()))
        assert federation.operator.replay_on_cluster(1) == versions[0].model_digest


def test_archive_moves_only_to_a_copy_with_every_offloaded_chunk(directory_url, start_cluster, tmp_path):
    cluster, directory, copy = start_cluster(node_count=2), tmp_path / "off site", tmp_path / "copy"
    federation = start_federation(cluster, tmp_path)
    run_archive_command(cluster, "configure", directory_url)
    receipts = [
        client.upload(federation.create_update(seed))
        for seed, client in enumerate(federation.clients.values())
    ]
    first = federation.clients["member-00"].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
    federation.run_round()
    change_retention(federation, 1, "all")
    wait_for_object_count(cluster, 4)
    wait_until_archived(cluster)
    shutil.copytree(directory, copy, ignore=shutil.ignore_patterns("[0-9]*"))  # It has no chunk and no log.
    for path in directory.glob("objects/*"):
        (copy / "objects" / path.name).mkdir(exist_ok=True)
    (copy / "objects" / ".DS_Store").touch()

    arguments = create_arguments(cluster, "configure", copy.as_uri())
    assert_command_fails("archive_in_use", "has 2 of", *arguments)
    offloaded_paths = [Path("objects", receipt.upload_id) for receipt in receipts]
    for path in offloaded_paths:
        shutil.copytree(directory / path, copy / path, dirs_exist_ok=True)
    run_json_command(*arguments)
    directory.rename(tmp_path / "retired")
    wait_until_archived(cluster)  # The nodes have sent the other objects again.
    assert run_archive_command(cluster, "verify")["verified_object_count"] == 6
    assert federation.operator.replay_on_cluster(first.number) == first.model_digest

    (copy / offloaded_paths[0]).rename(tmp_path / "absent")
    run_json_command(*arguments)  # It restarts the listing.
    wait_until(lambda: list_alert_messages(cluster, "data_unavailable"), "the alert")
    # The coordinator can have written the descriptor's chunk again, from its cache.
    shutil.copytree(tmp_path / "absent", copy / offloaded_paths[0], dirs_exist_ok=True)
    wait_until(lambda: not list_alert_messages(cluster, "data_unavailable"), "the repair")


def test_verify_rewrites_either_copy_of_an_offloaded_model(directory_url, start_cluster, tmp_path):
    cluster, directory = start_cluster(node_count=2), tmp_path / "off site"
    federation = start_federation(cluster, tmp_path, max_rounds_per_week=100)
    run_archive_command(cluster, "configure", directory_url)
    versions = [federation.run_round() for _ in range(8)][:3]
    change_retention(federation, 1, 5)
    wait_for_object_count(cluster, 7)
    first, second, third = directory.glob("objects/*/0.copy")
    first.with_name("0").unlink()
    second.write_bytes(b"damaged")
    third.unlink()  # As after the offloading by an earlier release.
    cluster.restart(*cluster.nodes)  # Empties the caches.

    assert_command_fails("archive_corrupt", "", *create_arguments(cluster, "verify"))
    assert run_archive_command(cluster, "verify")["verified_object_count"] == 24
    for path in (first, second.with_name("0"), third.with_name("0")):
        path.unlink()
    cluster.restart(*cluster.nodes)
    assert download_digests(federation, versions, tmp_path / "state") == [v.model_digest for v in versions]
