"""Deletions while a node's ``data`` volume is unmounted. A rename replaces ``umount``, which needs root."""

import asyncio
import os
import shutil

import pytest

from fedmerge.rounds.removal.confirmations import ClearedVolumes, get_cleared_key
from fedmerge.storage.chunk_store import ChunkStore
from tests.end_to_end.test_deletion import list_stored_ids
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=2)


@pytest.fixture
def federation(cluster, tmp_path):
    """A federation with replicas on the disk of ``node-2``, which is stopped."""
    federation = start_federation(cluster, tmp_path)
    federation.run_round()
    cluster.kill("node-2")
    assert list_stored_ids(cluster, "node-2")
    return federation


def delete_federation(federation):
    federation.operator.delete_federation(confirm=federation.name, wait_seconds=0)
    wait_for_completion(federation)


def wait_for_completion(federation):
    wait_until(lambda: federation.operator.list_deletions()[0].state == "complete", "the deletion")


def test_node_does_not_start_while_its_data_volume_is_unmounted(cluster, federation, tmp_path, monkeypatch):
    node = cluster.nodes["node-2"]
    data_directory = node.config.data_directory
    monkeypatch.setattr(os.path, "ismount", lambda path: path == data_directory.resolve())
    ChunkStore(data_directory / "chunks", 0)  # Writes the markers, like a start on a mount point.
    data_directory.rename(tmp_path / "volume")
    data_directory.mkdir()
    node.start()
    wait_until(lambda: node.exit_code is not None or any(data_directory.iterdir()), "an exit or a write")
    assert (node.exit_code, list(data_directory.iterdir())) == (1, [])
    assert "data.mounted" in node.log_path.read_text()

    (tmp_path / "volume").replace(data_directory)
    cluster.restart("node-2")
    delete_federation(federation)
    assert list_stored_ids(cluster) == set()


def start_deletion_without_volume(cluster, federation, directory, destination):
    directory.rename(destination)
    cluster.restart("node-2")
    federation.operator.delete_federation(confirm=federation.name, wait_seconds=0)
    wait_until(lambda: len(list_cleared_volumes(cluster)) == 2, "both mounted volumes to confirm")
    (status,) = federation.operator.list_deletions()
    assert (status.state, status.absent_volume_nodes) == ("collecting", ("node-2",))


def list_cleared_volumes(cluster):
    async def read_ids():
        async with cluster.nodes["node-1"].config.create_store() as store:
            entries = (await store.list_prefix(get_cleared_key("").path)).entries
            return [item for e in entries for item in ClearedVolumes.decode_stored(e.value).volume_ids]

    return asyncio.run(read_ids())


def test_volume_that_returns_after_a_complete_deletion_loses_its_replicas(cluster, federation, tmp_path):
    directory = cluster.nodes["node-2"].config.data_directory
    start_deletion_without_volume(cluster, federation, directory, tmp_path / "volume")
    run_json_command("cluster", "confirm-erased", "node-2", "--config", cluster.operator_config_path)
    wait_for_completion(federation)
    cluster.restore_disk("node-2", tmp_path / "volume")
    cluster.restart("node-2")
    wait_until(lambda: not list_stored_ids(cluster), "the deletion of the replicas")


@pytest.mark.parametrize("mount_point", [".", "chunks"])
def test_complete_deletion_leaves_no_replica_on_a_volume_without_a_marker(
    cluster, federation, tmp_path, mount_point
):
    directory = cluster.nodes["node-2"].config.data_directory / mount_point
    start_deletion_without_volume(cluster, federation, directory, tmp_path / "volume")
    cluster.kill("node-2")
    shutil.rmtree(directory)
    (tmp_path / "volume").rename(directory)
    cluster.restart("node-2")
    wait_for_completion(federation)
    assert list_stored_ids(cluster) == set()
