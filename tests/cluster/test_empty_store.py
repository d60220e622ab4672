"""Nodes that run on an empty metadata store damage neither the last backup nor their revocation records."""

import asyncio

import pytest

from fedmerge.client.monitoring import MonitoringClient
from fedmerge.cluster.backup import RESTORE_MARKER_KEY
from fedmerge.membership.records import NodeState, build_record_writes, read_node_records
from fedmerge.metadata.store import Put
from fedmerge.node.revocations import load_record
from tests.cluster.test_restored_history import delete_metadata, restore_backup, run_cluster_command
from tests.support.commands import assert_command_fails
from tests.support.federations import start_federation
from tests.support.waiting import wait_until


def assert_backup_is_refused(cluster, path, text):
    arguments = ("cluster", "backup", "--output", path, "--config", cluster.nodes["node-1"].config_path)
    assert_command_fails("metadata_incomplete", text, *arguments)


def list_unavailable_subjects(operator):
    alerts = MonitoringClient(operator).get_report().alerts
    return [alert.subject for alert in alerts if alert.name == "data_unavailable"]


def wait_for_federation(cluster, name):
    paths = [node.config.revocation_file for node in cluster.nodes.values()]
    wait_until(lambda: all(path.exists() and name in path.read_text() for path in paths), "the records")


async def commit_writes(cluster, writes):
    async with cluster.nodes["node-1"].config.create_store() as store:
        await store.commit([], writes)


async def read_node(cluster, name):
    async with cluster.nodes["node-1"].config.create_store() as store:
        return next(node for node in await read_node_records(store) if node.name == name)


def test_empty_store_fires_an_alert_and_is_not_backed_up_until_a_restore(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=2), tmp_path / "backup"
    run_cluster_command(cluster, "backup", "--output", path)
    federation = start_federation(cluster, tmp_path, 3)
    wait_for_federation(cluster, federation.name)
    delete_metadata(cluster)
    cluster.restart(*cluster.nodes)
    assert_backup_is_refused(cluster, tmp_path / "other", federation.name)
    assert not (tmp_path / "other").exists()
    wait_until(lambda: federation.name in list_unavailable_subjects(federation.operator))

    assert restore_backup(cluster, path)["lost_federations"] == [federation.name]
    assert federation.name not in list_unavailable_subjects(federation.operator)
    run_cluster_command(cluster, "backup", "--output", path)


def test_empty_store_does_not_replace_a_backup_on_a_node_without_a_record(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=2), tmp_path / "backup"
    federation = start_federation(cluster, tmp_path, 3)
    run_cluster_command(cluster, "backup", "--output", path)
    content = path.read_bytes()
    delete_metadata(cluster)
    cluster.nodes["node-1"].config.revocation_file.unlink(missing_ok=True)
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


@pytest.mark.parametrize("backup_state", [NodeState.ACTIVE, NodeState.LOST])
def test_empty_store_does_not_reset_the_generation_of_a_node(start_cluster, tmp_path, backup_state):
    cluster = start_cluster(node_count=2)
    node, record_path = (
        asyncio.run(read_node(cluster, "node-2")),
        cluster.nodes["node-1"].config.revocation_file,
    )
    cluster.kill("node-2")
    asyncio.run(commit_writes(cluster, build_record_writes(node.model_copy(update={"state": backup_state}))))
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    replacement = node.model_copy(update={"generation": 1, "revoked_serials": ("ab",)})
    asyncio.run(commit_writes(cluster, build_record_writes(replacement)))
    wait_until(lambda: (record := load_record(record_path)) and record.nodes.get("node-2") == replacement)

    delete_metadata(cluster)
    cluster.restart(*cluster.nodes)
    wait_for_federation(cluster, start_federation(cluster, tmp_path, 3).name)
    delete_metadata(cluster)
    run_cluster_command(cluster, "restore", tmp_path / "backup")
    restored = asyncio.run(read_node(cluster, "node-2"))
    assert (restored.state, restored.revoked_serials) == (NodeState.ACTIVE, ("ab",))
