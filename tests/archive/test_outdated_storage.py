"""The archive's storage can differ from the cluster's records of its objects and of its writer."""

import shutil

import pytest

from tests.archive.support import (
    create_arguments,
    destroy_all_disks,
    run_archive_command,
    wait_until_archived,
)
from tests.recovery.test_lost_files import read_object_ids
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import start_federation
from tests.support.restores import restore_backup
from tests.support.waiting import wait_until


@pytest.fixture
def outdated_copy(start_cluster, tmp_path):
    """Return a cluster, its federation, and the path of a chunk of version 2 that ``copy`` lacks.

    ``copy`` has the directory of that chunk, like a snapshot of the storage during the object's transfer.
    """
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=100)
    run_archive_command(cluster, "configure", (tmp_path / "archive").as_uri())
    federation.run_round()
    wait_until_archived(cluster)
    shutil.copytree(tmp_path / "archive", tmp_path / "copy", ignore=shutil.ignore_patterns("*.partial"))
    model_id = read_object_ids(cluster, federation, federation.run_round().number)["model"]
    wait_until_archived(cluster)
    (tmp_path / "copy/objects" / model_id).mkdir()
    return cluster, federation, f"objects/{model_id}/0"


def test_objects_are_copied_again_after_the_storage_is_reverted(outdated_copy, tmp_path):
    cluster, federation, _ = outdated_copy
    directory = tmp_path / "archive"
    directory.rename(tmp_path / "replaced")
    (tmp_path / "copy").rename(directory)
    federation.run_round()
    wait_until_archived(cluster)
    destroy_all_disks(cluster)
    restore_backup(cluster, "--from-archive", directory.as_uri())
    versions = federation.operator.list_versions()[:3]  # The restore adds a rollback.
    losses = {item.version: [*item.unavailable_files, *item.unavailable_inputs] for item in versions}
    assert losses == {1: [], 2: [], 3: []}


def test_chunks_are_copied_again_after_the_storage_is_reverted_during_a_restart(outdated_copy, tmp_path):
    cluster, _, chunk_name = outdated_copy
    directory = tmp_path / "archive"
    cluster.kill(*cluster.nodes)
    directory.rename(tmp_path / "replaced")
    (tmp_path / "copy").rename(directory)
    cluster.restart(*cluster.nodes)
    wait_until_archived(cluster)
    assert (directory / chunk_name).exists()


def test_move_to_an_outdated_copy_writes_the_missing_chunks_before_the_snapshot(outdated_copy, tmp_path):
    cluster, _, chunk_name = outdated_copy
    directory = tmp_path / "copy"
    (directory / chunk_name).parent.rmdir()
    (directory / chunk_name).parent.symlink_to(tmp_path / "absent")  # Each write of the chunk fails.
    segment_names = {path.name for path in directory.glob("log/*")}
    run_archive_command(cluster, "configure", directory.as_uri())

    def has_failed_copy():
        status = run_archive_command(cluster, "status")
        return status["pending_object_count"] and status["error"]

    wait_until(has_failed_copy, "a failed copy of the chunk")
    new_names = {path.name for path in directory.glob("log/*")} - segment_names
    assert [name for name in new_names if "revocations" not in name] == []
    (directory / chunk_name).parent.unlink()
    wait_until_archived(cluster)
    assert (directory / chunk_name).exists()


def test_unapproved_configuration_does_not_replace_the_identity(start_cluster, tmp_path):
    cluster, url = start_cluster(node_count=2), (tmp_path / "archive").as_uri()
    run_archive_command(cluster, "configure", url)
    config_option = ("--config", cluster.operator_config_path)
    run_json_command("operator", "add", "ana", "--role", "admin", "--output-dir", tmp_path, *config_option)
    run_json_command("operator", "second-admin", "required", *config_option)
    wait_until_archived(cluster)
    assert restore_backup(cluster)["is_complete"]  # The record keeps the identity of the earlier epoch.
    wait_until_archived(cluster)
    assert_command_fails("second_admin_required", "", *create_arguments(cluster, "configure", f"{url}/"))
    wait_until_archived(cluster)
    run_archive_command(cluster, "configure", url)  # Writes the current epoch.
    wait_until_archived(cluster)
