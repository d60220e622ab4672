"""A restore onto the data directories of a backup, with and without the later commit logs."""

import asyncio
import time

import pytest
import safetensors.numpy

from fedmerge import Client
from fedmerge.storage.object_index import ObjectIndex
from fedmerge.storage.settings import StorageSettings
from tests.support.commands import run_json_command
from tests.support.federations import SMALL_SPEC, create_random_update, start_federation
from tests.support.restores import delete_commit_logs, restore_backup, run_cluster_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.parametrize("has_logs", [True, False], ids=["with_logs", "without_logs"])


def read_deleted_ids(cluster):
    async def read_tombstones():
        async with cluster.nodes["node-1"].config.create_store() as store:
            await (object_index := ObjectIndex(store)).refresh()
            return set(object_index.tombstone_revisions)

    return asyncio.run(read_tombstones())


def copy_disks_and_finish_backup(cluster, directory):
    for name in cluster.nodes:
        cluster.copy_disk(name, directory / name)
    run_cluster_command(cluster, "finish-backup", directory / "backup")


def restore_copied_disks(cluster, directory, has_logs):
    if not has_logs:
        delete_commit_logs(cluster)
    for name in cluster.nodes:
        cluster.restore_disk(name, directory / name)
    restore_backup(cluster, directory / "backup")


def test_first_of_two_backups_with_one_path_keeps_its_pruned_inputs(start_cluster, tmp_path, has_logs):
    cluster, path = start_cluster(node_count=2), tmp_path / "backup"
    federation = start_federation(cluster, tmp_path, 3)
    operator, first = federation.operator, federation.run_round()
    run_cluster_command(cluster, "backup", "--output", path)
    first_backup, second = path.read_bytes(), federation.run_round()
    operator.prune_inputs(first.number)
    wait_until(lambda: len(read_deleted_ids(cluster)) >= 3, "the tombstones of the pruned inputs")
    run_cluster_command(cluster, "backup", "--output", path)
    time.sleep(2 * StorageSettings.maintenance_interval_seconds)  # Nodes without a hold would delete now.
    copy_disks_and_finish_backup(cluster, tmp_path)

    path.write_bytes(first_backup)
    restore_copied_disks(cluster, tmp_path, has_logs)
    expected = second if has_logs else first
    assert operator.replay_on_cluster(operator.get_version().number) == expected.model_digest


def test_federation_from_after_the_backup_can_be_created_again(start_cluster, tmp_path, has_logs):
    cluster, model_path = start_cluster(node_count=2), tmp_path / "initial"
    safetensors.numpy.save_file(dict(create_random_update().tensors), model_path)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    copy_disks_and_finish_backup(cluster, tmp_path)
    federation = start_federation(cluster, tmp_path, 3, initial_model=model_path)
    operator, name = federation.operator, federation.name
    federation.run_round()
    assert operator.get_version().number == 1

    restore_copied_disks(cluster, tmp_path, has_logs)
    if has_logs:  # They bring back its records, but no disk has its chunks.
        operator.delete_federation(confirm=name, wait_seconds=DEFAULT_TIMEOUT_SECONDS)
    run_json_command("cluster", "nodes", "--wait", "--config", cluster.operator_config_path)
    paths = operator.create_federation(
        name, SMALL_SPEC, list(federation.clients), 3, 3600, tmp_path / name, initial_model=model_path
    )
    assert [client.get_version().number for client in (operator, *map(Client, paths.values()))] == [0] * 4
