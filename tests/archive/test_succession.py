"""A cluster deletes nothing, in the archive or on its disks, because its metadata does not know it."""

import shutil
import time

import pytest

from fedmerge.storage.settings import StorageSettings
from tests.archive.support import (
    create_arguments,
    destroy_all_disks,
    list_files,
    open_backend,
    run_archive_command,
    wait_for_archive_error,
    wait_until_archived,
)
from tests.end_to_end.test_deletion import list_stored_ids
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import start_federation
from tests.support.restores import (
    delete_commit_logs,
    delete_etcd_data,
    delete_metadata,
    restore_backup,
    revert_commit_logs,
    run_cluster_command,
    wait_until_logged,
)
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def test_forced_quorum_on_an_outdated_survivor_leaves_the_archive_unchanged(
    directory_url, start_cluster, tmp_path
):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    run_archive_command(cluster, "configure", directory_url)
    wait_until_logged(cluster, "archive_configured")
    cluster.kill("node-1")
    federation.run_round()
    wait_until_archived(cluster)
    delete_etcd_data(cluster, "node-2", "node-3")
    delete_commit_logs(cluster, "node-2", "node-3")
    backend = open_backend(cluster, directory_url)
    names = set(list_files(backend))

    report = run_cluster_command(cluster, "force-quorum")
    assert (report["is_complete"], report["has_later_archive"]) == (False, True)
    cluster.restart(*cluster.nodes)
    assert "paused" in wait_for_archive_error(cluster)
    assert_command_fails("archive_in_use", "(1 to 1)", *create_arguments(cluster, "configure", directory_url))
    assert set(list_files(backend)) == names


@pytest.mark.parametrize("is_mounted", [True, False])
def test_complete_recovery_resumes_archiving_only_if_it_continues_the_archive(
    directory_url, start_cluster, tmp_path, is_mounted
):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    assert restore_backup(cluster)["is_complete"]
    wait_until_archived(cluster)

    with revert_commit_logs(cluster, tmp_path, includes_marks=True):
        federation.run_round()
        wait_until_archived(cluster)
    backend, directory = open_backend(cluster, directory_url), tmp_path / "off site"
    names = set(list_files(backend))
    moved_directory = directory.rename(directory if is_mounted else tmp_path / "unmounted")
    report = restore_backup(cluster)
    moved_directory.rename(directory)
    assert not is_mounted or (report["is_complete"], report["has_later_archive"]) == (False, True)
    wait_until(lambda: "paused" in wait_for_archive_error(cluster), "the pause")
    assert set(list_files(backend)) == names


def test_real_cluster_takes_the_archive_back_from_a_trial_restore(directory_url, start_cluster, tmp_path):
    cluster, directory = start_cluster(node_count=2), tmp_path / "off site"
    federation = start_federation(cluster, tmp_path, 3)
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    cluster.kill(*cluster.nodes)
    shutil.copytree(cluster.data_directory, tmp_path / "real")
    destroy_all_disks(cluster)
    restore_backup(cluster, "--from-archive", directory_url)
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    cluster.kill(*cluster.nodes)
    destroy_all_disks(cluster)
    delete_metadata(cluster)
    shutil.copytree(tmp_path / "real", cluster.data_directory, dirs_exist_ok=True)
    cluster.restart(*cluster.nodes)

    assert "Another cluster" in wait_for_archive_error(cluster)
    arguments = create_arguments(cluster, "configure", directory_url)
    assert_command_fails("archive_in_use", "--abandon-data", *arguments)
    run_archive_command(cluster, "configure", directory_url, "--abandon-data")
    federation.run_round()
    wait_until_archived(cluster)
    assert {path.name.partition("-")[0] for path in (directory / "log").iterdir()} == {"0"}
    run_archive_command(cluster, "verify")


def test_logs_of_a_trial_restore_do_not_hide_the_later_archive(directory_url, start_cluster, tmp_path):
    def replace_disks(saved_name, loaded_name):
        cluster.kill(*cluster.nodes)
        cluster.data_directory.rename(tmp_path / saved_name)
        (tmp_path / loaded_name).rename(cluster.data_directory)

    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    cluster.kill(*cluster.nodes)
    shutil.copytree(cluster.data_directory, tmp_path / "trial")
    replace_disks("real", "trial")
    destroy_all_disks(cluster)
    restore_backup(cluster, "--from-archive", directory_url)
    federation.operator.confirm_members()
    replace_disks("trial", "real")
    cluster.restart(*cluster.nodes)
    federation.run_round()
    wait_until_archived(cluster)

    replace_disks("real", "trial")
    report = restore_backup(cluster)
    assert (report["is_complete"], report["has_later_archive"]) == (False, True)


def test_nodes_keep_what_an_outdated_backup_lacks_until_the_members_are_confirmed(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation, other = start_federation(cluster, tmp_path, 3), start_federation(cluster, tmp_path, 3)
    operator, clients = federation.operator, list(federation.clients.values())
    clients[0].upload(federation.create_update(0))
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    run_cluster_command(cluster, "finish-backup", tmp_path / "backup")
    receipts = [clients[index].upload(federation.create_update(index)) for index in (1, 2)]
    clients[1].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
    delete_commit_logs(cluster)
    object_ids = list_stored_ids(cluster)

    assert restore_backup(cluster, tmp_path / "backup")["unattributed_object_count"] == len(object_ids) - 1
    other.operator.delete_federation(confirm=other.name, wait_seconds=0)
    wait_until(lambda: operator.list_deletions()[0].state != "purging", "the purge")
    time.sleep(3 * StorageSettings.maintenance_interval_seconds)  # Nodes without a hold would delete now.
    assert (operator.list_deletions()[0].state, list_stored_ids(cluster)) == ("collecting", object_ids)
    operator.confirm_members()
    wait_until(lambda: operator.list_deletions()[0].state == "complete", "the deletion")
    wait_until(lambda: not list_stored_ids(cluster), "the cancelled round's upload to be deleted")


def test_pending_erasure_deletes_unattributed_objects_after_a_second_recovery(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 4, quorum=3)
    operator = federation.operator
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    run_cluster_command(cluster, "finish-backup", tmp_path / "backup")
    erased_id = federation.clients["member-03"].upload(federation.create_update(0)).upload_id
    delete_commit_logs(cluster)
    restore_backup(cluster, tmp_path / "backup")
    operator.remove_member("member-03")
    operator.erase_member("member-03", confirm="member-03", wait_seconds=0)
    wait_until(lambda: operator.list_deletions()[0].state == "collecting", "the purge")

    assert restore_backup(cluster)["is_complete"]
    assert erased_id in list_stored_ids(cluster)
    operator.confirm_members()
    wait_until(lambda: operator.list_deletions()[0].state == "complete", "the erasure")
    assert erased_id not in list_stored_ids(cluster)


def test_lost_upload_of_the_cancelled_round_leaves_a_suspended_cluster_healthy(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    federation.clients["member-00"].upload(federation.create_update(0))
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    destroy_all_disks(cluster)
    restore_backup(cluster, tmp_path / "backup")
    run_json_command("cluster", "nodes", "--wait", "--config", cluster.operator_config_path)


def test_failed_deletion_stops_no_copy_and_foreign_entries_stay(directory_url, start_cluster, tmp_path):
    cluster, directory = start_cluster(node_count=2), tmp_path / "off site" / "objects"
    federation = start_federation(cluster, tmp_path, 4, quorum=3)
    operator = federation.operator
    run_archive_command(cluster, "configure", directory_url)
    erased_id = federation.clients.pop("member-03").upload(federation.create_update(0)).upload_id
    wait_until_archived(cluster)
    (directory / "@eaDir").mkdir()
    (directory / erased_id).rename(tmp_path / "target")
    (directory / erased_id).symlink_to(tmp_path / "target")  # ``shutil.rmtree`` refuses it, also for root.
    operator.remove_member("member-03")
    operator.erase_member("member-03", confirm="member-03", wait_seconds=0)
    wait_for_archive_error(cluster)

    federation.run_round()
    wait_until_archived(cluster)
    assert list_stored_ids(cluster) <= {path.name for path in directory.iterdir()}
    assert operator.list_deletions()[0].is_archive_pending
    (directory / erased_id).unlink()
    wait_until(lambda: operator.list_deletions()[0].state == "complete", "the erasure")
    assert (directory / "@eaDir").exists()


def test_erasure_deletes_the_old_versions_of_a_bucket_that_had_versioning(
    s3_server, s3_url, start_cluster, tmp_path
):
    def set_versioning(status):
        s3_server.client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})

    def list_versions():
        items = s3_server.client.list_object_versions(Bucket=bucket).get("Versions", ())
        return {item["Key"] for item in items if "/objects/" in item["Key"] or "/log/" in item["Key"]}

    cluster, bucket = start_cluster(node_count=2), s3_url.split("/")[2]
    run_archive_command(cluster, "configure", s3_url)
    set_versioning("Enabled")
    federation = start_federation(cluster, tmp_path, 3)
    federation.run_round()
    wait_until_archived(cluster)
    set_versioning("Suspended")
    names = {name for name in list_versions() if not name.endswith("/")}
    assert any("/objects/" in name for name in names)
    status = federation.operator.delete_federation(
        confirm=federation.name, wait_seconds=DEFAULT_TIMEOUT_SECONDS
    )
    assert (status.state, names & list_versions()) == ("complete", set())
