"""Nodes that run on an empty or older metadata store damage neither the last backup nor their commit logs."""

import asyncio
import sqlite3
from contextlib import closing

from fedmerge.cluster.recovery.loading import RESTORE_MARKER_KEY
from fedmerge.metadata.store import Put
from tests.recovery.test_following import list_log_alerts
from tests.support.commands import assert_command_fails
from tests.support.federations import start_federation
from tests.support.restores import (
    delete_commit_logs,
    delete_metadata,
    restore_backup,
    run_cluster_command,
    wait_until_logged,
)
from tests.support.waiting import wait_until


def assert_backup_is_refused(cluster, path, text):
    arguments = ("cluster", "backup", "--output", path, "--config", cluster.nodes["node-1"].config_path)
    assert_command_fails("metadata_incomplete", text, *arguments)


async def commit_writes(cluster, writes):
    async with cluster.nodes["node-1"].config.create_store() as store:
        await store.commit([], writes)


def test_empty_store_fires_an_alert_and_is_not_backed_up_until_a_restore(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=2), tmp_path / "backup"
    run_cluster_command(cluster, "backup", "--output", path)
    federation = start_federation(cluster, tmp_path, 3)
    wait_until_logged(cluster, federation.name)
    delete_metadata(cluster)
    cluster.restart(*cluster.nodes)
    assert_backup_is_refused(cluster, tmp_path / "other", federation.name)
    assert not (tmp_path / "other").exists()
    wait_until(lambda: list_log_alerts(cluster) == list(cluster.nodes))

    assert restore_backup(cluster, path)["is_complete"]
    assert (list_log_alerts(cluster), federation.run_round().number) == ([], 1)
    run_cluster_command(cluster, "backup", "--output", path)


def test_older_copy_of_the_store_does_not_overwrite_the_logs(start_cluster, tmp_path):
    def copy_database(source_path, target_path):
        with closing(sqlite3.connect(source_path)) as source, closing(sqlite3.connect(target_path)) as target:
            source.backup(target)

    cluster = start_cluster(node_count=2)
    federation, path = start_federation(cluster, tmp_path, 3), cluster.data_directory / "metadata.sqlite"
    copy_database(path, tmp_path / "copy")
    version = federation.run_round()
    wait_until_logged(cluster, version.model_digest)
    cluster.kill(*cluster.nodes)
    copy_database(tmp_path / "copy", path)
    cluster.restart(*cluster.nodes)
    wait_until(lambda: list_log_alerts(cluster) == list(cluster.nodes))
    assert not restore_backup(cluster)["is_complete"]  # The nodes have served from the copy.
    assert federation.operator.get_version(version.number) == version


def test_backup_of_another_cluster_does_not_overwrite_the_logs(shared_cluster, start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=2), tmp_path / "backup"
    run_cluster_command(shared_cluster, "backup", "--output", path)
    run_cluster_command(shared_cluster, "finish-backup", path)
    start_federation(cluster, tmp_path)
    delete_metadata(cluster)
    arguments = ("cluster", "restore", path, "--config", cluster.nodes["node-1"].config_path)
    assert_command_fails("commit_log_differs", "another cluster", *arguments)


def test_empty_store_does_not_replace_a_backup_on_a_node_without_a_log(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=2), tmp_path / "backup"
    federation = start_federation(cluster, tmp_path, 3)
    run_cluster_command(cluster, "backup", "--output", path)
    content = path.read_bytes()
    delete_metadata(cluster)
    delete_commit_logs(cluster)
    assert_backup_is_refused(cluster, path, federation.name)
    assert path.read_bytes() == content

    asyncio.run(commit_writes(cluster, [Put(RESTORE_MARKER_KEY, b"digest")]))
    assert_backup_is_refused(cluster, tmp_path / "other", "did not finish")


def test_backup_replaces_one_whose_federation_was_deleted(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=2), tmp_path / "backup"
    federation = start_federation(cluster, tmp_path, 3)
    run_cluster_command(cluster, "backup", "--output", path)
    federation.operator.delete_federation(confirm=federation.name, wait_seconds=0)
    run_cluster_command(cluster, "backup", "--output", path)
    assert restore_backup(cluster, path, "--undo-revocations")["federations"] == []
