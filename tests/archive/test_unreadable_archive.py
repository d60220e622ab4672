"""The cluster relies on an archived file only while it is available, and a read error hides no other copy."""

import shutil
import time

import pytest

from fedmerge.storage.settings import StorageSettings
from tests.archive.support import create_arguments, run_archive_command, wait_until_archived
from tests.archive.test_offloading import change_retention, download_digests, wait_for_object_count
from tests.end_to_end.test_deletion import list_stored_ids
from tests.support.commands import assert_command_fails
from tests.support.federations import start_federation
from tests.support.restores import run_cluster_command
from tests.support.waiting import wait_until


def inject_read_error(path):
    """A read then fails with ELOOP, which is an ``OSError`` like the EIO of a bad sector."""
    link_path = path.with_name("link")
    link_path.symlink_to(path.name)
    link_path.replace(path)  # Atomic, so the archiver never finds the file missing.


@pytest.mark.parametrize("lost_name", [".", "objects"], ids=["archive", "objects"])
def test_nodes_keep_offloaded_replicas_while_the_archive_lacks_them(
    directory_url, start_cluster, tmp_path, lost_name
):
    cluster, directory = start_cluster(node_count=2), tmp_path / "off site" / lost_name
    federation = start_federation(cluster, tmp_path)
    run_archive_command(cluster, "configure", directory_url)
    for _ in range(2):
        federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")  # Its hold keeps the replicas.
    change_retention(federation, 1, "all")
    wait_until(lambda: run_archive_command(cluster, "status")["offloaded_object_count"] == 2)
    wait_until_archived(cluster)

    directory.rename(tmp_path / "lost")
    run_cluster_command(cluster, "finish-backup", tmp_path / "backup")
    time.sleep(3 * StorageSettings.maintenance_interval_seconds)  # Nodes would release the objects now.
    assert len(list_stored_ids(cluster)) == 6

    shutil.copytree(tmp_path / "lost", directory, dirs_exist_ok=True)
    wait_for_object_count(cluster, 4)


def test_read_errors_hide_no_second_copy_and_verify_rewrites_the_files(
    directory_url, start_cluster, tmp_path
):
    cluster, directory = start_cluster(node_count=2), tmp_path / "off site"
    federation = start_federation(cluster, tmp_path, max_rounds_per_week=100)
    run_archive_command(cluster, "configure", directory_url)
    version, *_ = (federation.run_round() for _ in range(6))
    change_retention(federation, 1, 5)
    wait_for_object_count(cluster, 7)
    wait_until_archived(cluster)
    (path,) = (copy_path.with_name("0") for copy_path in directory.glob("objects/*/0.copy"))
    inject_read_error(path)
    cluster.restart(*cluster.nodes)  # Empties the caches.

    assert_command_fails("archive_corrupt", "unreadable", *create_arguments(cluster, "verify"))
    assert not path.is_symlink()
    assert run_archive_command(cluster, "verify")["verified_object_count"] == 18
    inject_read_error(path)
    cluster.restart(*cluster.nodes)
    assert download_digests(federation, [version], tmp_path / "state") == [version.model_digest]


def test_verify_replaces_unreadable_metadata(directory_url, start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path)
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    federation.run_round()
    wait_until_archived(cluster)
    paths = [path for path in (tmp_path / "off site").glob("log/*") if path.suffix in ("", ".copy")]
    for path in paths:
        inject_read_error(path)

    assert_command_fails("archive_corrupt", "", *create_arguments(cluster, "verify"))
    wait_until(lambda: not any(path.is_symlink() for path in paths), "a new snapshot")
    assert run_archive_command(cluster, "verify")["verified_object_count"] == 3
