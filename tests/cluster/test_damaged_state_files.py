"""A node replaces a state file of its data directory that it cannot parse."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from fedmerge.cluster.etcd import forced_start
from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.voter_list import VoterListUpdater
from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import ConflictError
from fedmerge.metadata.etcd import EtcdStore
from tests.api.federation import Federation
from tests.support.etcd import run_voters, wait_for_voters
from tests.support.waiting import wait_until, wait_until_async

STATE_FILE_NAMES = ("etcd-voters.json", "etcd-known-voters.json", "etcd-revoked.crl", "disk-id")
DAMAGED_VOTER_LISTS = (
    b'z"voters":[]}',
    b'{"voters":[],"raft_index":9}',
    b'{"voters":["https://127.0.0.1:8t42"],"raft_index":9}',
)


def flip_bit(path, byte_index):
    content = bytearray(path.read_bytes())
    content[byte_index] ^= 0x80
    path.write_bytes(content)


def test_voter_replaces_damaged_state_files(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    node = cluster.nodes["node-3"]
    config = node.config
    federation = Federation(cluster, tmp_path)
    federation.publish_round()
    paths = [config.data_directory / name for name in STATE_FILE_NAMES]
    wait_until(lambda: all(path.exists() for path in paths), "the state files")
    cluster.kill(node.name)
    for path in paths:
        flip_bit(path, 0)
    cluster.restart(node.name)

    def is_voter_list_stored():
        assert node.exit_code is None
        return config.load_voter_list().raft_index > 0

    wait_until(is_voter_list_stored, "a new voter list after the restart")
    for content in DAMAGED_VOTER_LISTS:
        config.voter_list_path.write_bytes(content)
        wait_until(is_voter_list_stored, "a new voter list on the running node")
        assert set(config.load_voter_list().voters) == set(config.list_bundle_voters())
    Federation(cluster, tmp_path).publish_round()


@pytest.mark.anyio
async def test_voter_list_updater_continues_after_a_read_error(tmp_path):
    with run_voters(tmp_path / "cluster") as cluster:
        await wait_for_voters(cluster)
        config = cluster.nodes["node-1"].config.model_copy(update={"data_directory": tmp_path})
        config.voter_list_path.mkdir()  # Each read raises IsADirectoryError, also for root.
        async with config.create_etcd_gateway() as gateway:
            updater = VoterListUpdater(config, MemberClient(gateway), EtcdStore(gateway))
            updater.refresh = AsyncMock(wraps=updater.refresh)
            task = asyncio.create_task(updater.update_periodically())

            async def has_repeated_refresh():
                assert not task.done(), task.exception()
                return updater.refresh.await_count >= 2

            async def is_voter_list_stored():
                return config.load_voter_list().raft_index > 0

            try:
                await wait_until_async(has_repeated_refresh, "a second refresh")
                config.voter_list_path.rmdir()
                await wait_until_async(is_voter_list_stored, "a new voter list")
            finally:
                await cancel_tasks([task])


def test_force_quorum_can_be_repeated_with_a_damaged_recovery_id(start_cluster, tmp_path):
    config = start_cluster(node_count=2).nodes["node-1"].config
    config = config.model_copy(update={"data_directory": tmp_path})
    forced_start.mark_unfinished(config)
    flip_bit(tmp_path / "etcd-forced", -1)
    with pytest.raises(ConflictError, match="did not finish"):
        forced_start.check_finished(config)
    assert forced_start.mark_unfinished(config) == forced_start.mark_unfinished(config)
