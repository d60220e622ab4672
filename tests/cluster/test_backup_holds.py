"""A backup has every chunk that its metadata names, whatever is deleted between its two steps."""

import asyncio

import pytest

from fedmerge.storage.object_index import ObjectIndex
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until, wait_until_async


def list_chunk_files(cluster, object_ids):
    directories = [node.config.data_directory / "chunks" / "chunks" for node in cluster.nodes.values()]
    return {path for directory in directories for path in directory.iterdir() if path.stem in object_ids}


def upload_updates(federation, count, base_version=None):
    clients = list(federation.clients.values())[:count]
    return [
        client.upload(federation.create_update(100 * (base_version or 0) + index, base_version))
        for index, client in enumerate(clients)
    ]


@pytest.mark.anyio
async def test_rejected_cancelled_and_pruned_chunks_stay_until_the_backup_ends(start_cluster, tmp_path):
    cluster = start_cluster()
    node, federation = cluster.nodes["node-1"], start_federation(cluster, tmp_path, 4)

    async def run_backup_command(*arguments):
        result = await asyncio.to_thread(run_command, "cluster", *arguments, "--config", node.config_path)
        assert result.exit_code == 0, result

    pruned = upload_updates(federation, 4)
    federation.clients["member-00"].wait_for_version(pruned[0], DEFAULT_TIMEOUT_SECONDS)
    federation.run_round()
    early, *late = (receipt.upload_id for receipt in upload_updates(federation, 3, base_version=2))
    held_ids = {*late, *(receipt.upload_id for receipt in pruned)}
    await run_backup_command("backup", "--output", tmp_path / "first")
    federation.operator.reject_input("member-00", round_number=3)
    await run_backup_command("backup", "--output", tmp_path / "second")
    held_files = list_chunk_files(cluster, held_ids)
    assert {path.stem for path in held_files} == held_ids

    federation.operator.reject_input("member-01", round_number=3)
    federation.operator.cancel_round(round_number=3)
    federation.operator.prune_inputs(1)
    async with node.config.create_store() as store:
        object_index = ObjectIndex(store)

        async def are_deleted():
            await object_index.refresh()
            return not held_ids & object_index.entries.keys()

        await wait_until_async(are_deleted)
    assert list_chunk_files(cluster, {early})

    # The collection that removes the first backup's chunks has seen all tombstones.
    await run_backup_command("finish-backup", tmp_path / "first")
    wait_until(lambda: not list_chunk_files(cluster, {early}))
    assert list_chunk_files(cluster, held_ids) >= held_files
    await run_backup_command("finish-backup", tmp_path / "second")
    wait_until(lambda: not list_chunk_files(cluster, held_ids))


def test_expired_hold_frees_the_disk_and_fails_the_backup(start_cluster, tmp_path):
    cluster = start_cluster()
    federation = start_federation(cluster, tmp_path, 3)
    (receipt,) = upload_updates(federation, 1)
    node_config = ("--config", cluster.nodes["node-1"].config_path)
    run_json_command("cluster", "backup", "--output", tmp_path / "backup", "--hold", "1s", *node_config)
    federation.operator.reject_input("member-00", round_number=1)
    wait_until(lambda: not list_chunk_files(cluster, {receipt.upload_id}))
    arguments = ("cluster", "finish-backup", tmp_path / "backup", *node_config)
    assert_command_fails("backup_not_held", "repeat the backup", *arguments)
