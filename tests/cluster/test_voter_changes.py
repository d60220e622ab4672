"""Acknowledged writes survive failures of etcd, changes of the voters, and disks from before a change."""

import asyncio
import shutil
import socket
from contextlib import ExitStack
from unittest import mock

import pytest

from fedmerge.cluster.etcd import recovery
from fedmerge.cluster.etcd.creation import create_cluster
from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import get_member_directory
from fedmerge.cluster.ports import LOOPBACK_ADDRESS, reserve_free_ports
from fedmerge.cluster.provisioning import NodeLocation
from fedmerge.node.config import VoterList
from tests.cluster.test_safe_return import KEYS, A, B, C, read_keys, write_keys
from tests.support.etcd import connect_gateway, run_voters, wait_for_voters
from tests.support.restores import start_for_recovery
from tests.support.waiting import wait_until

pytestmark = pytest.mark.anyio

D = "node-4"


@pytest.fixture
async def cluster(tmp_path):
    """Three running voters, and the bundle of ``D``, a fourth that has not started."""
    with ExitStack() as stack:
        ports = reserve_free_ports()
        stack.callback(ports.release)
        voters = stack.enter_context(run_voters(tmp_path / "cluster"))
        await wait_for_voters(voters)
        wait_for_stored_lists(voters, A, B, C)
        location = NodeLocation(D, LOOPBACK_ADDRESS, LOOPBACK_ADDRESS, ports.port)
        voters.bundles.add_bundle(location, list_urls(voters, A, B, C), is_voter=True)
        voters.add_node(voters.bundles.get_config_path(D)).command.append("--metadata-only")
        yield voters


def list_urls(cluster, *names):
    return tuple(sorted(cluster.nodes[name].config.etcd_url for name in names))


def wait_for_stored_lists(cluster, *names):
    def is_current(name):
        stored = cluster.nodes[name].config.load_voter_list()
        return stored.raft_index and stored.voters == list_urls(cluster, *names)

    wait_until(lambda: all(map(is_current, names)), f"the stored voter lists of {names}")


def start_with_empty_logs(cluster, *names):
    for name in names:
        cluster.nodes[name].log_path.write_text("")
    cluster.start(*names)


def wait_for_message(cluster, name, expected, unexpected, count=1):
    def is_logged():
        text = cluster.nodes[name].log_path.read_text()
        assert unexpected not in text
        return text.count(expected) >= count

    wait_until(is_logged, f"{name} to log {expected!r}")


def has_keys(directory):
    return any(KEYS[-1].encode() in path.read_bytes() for path in directory.glob("member/wal/*.wal"))


def delete_disks(cluster, *names):
    cluster.kill(*names)
    for name in names:
        cluster.delete_disk(name)


async def add_fourth_voter(cluster):
    cluster.start(D)
    await wait_for_voters(cluster)
    wait_for_stored_lists(cluster, A, B, C, D)


async def list_members(cluster):
    await wait_for_voters(cluster, B)
    async with connect_gateway(cluster) as gateway:
        return await MemberClient(gateway).list_members(cluster.nodes[B].config.etcd_url)


async def test_voter_with_a_busy_port_keeps_its_log_and_its_membership(cluster):
    await write_keys(cluster)
    members = await list_members(cluster)
    cluster.kill(A)
    with socket.create_server((LOOPBACK_ADDRESS, cluster.nodes[A].config.metadata.port + 1)):
        start_with_empty_logs(cluster, A)
        wait_for_message(cluster, A, "The etcd member exited", unexpected="rejoining", count=3)
    assert await read_keys(cluster, A) == KEYS
    assert await list_members(cluster) == members


async def test_log_with_a_damaged_database_is_moved_aside(cluster):
    await write_keys(cluster)
    await wait_for_voters(cluster, A)
    cluster.nodes[A].stop()
    directory = get_member_directory(cluster.nodes[A].config)
    (directory / "member/snap/db").write_bytes(b"damaged" * 10_000)
    cluster.start(A)
    assert await read_keys(cluster, A) == KEYS
    assert any(map(has_keys, directory.parent.glob("etcd-replaced-*")))


async def test_logs_from_before_a_growth_wait_for_the_added_voter(cluster, tmp_path):
    cluster.copy_disk(A, tmp_path / "old")
    cluster.kill(B)
    cluster.start(D)
    await wait_for_voters(cluster, A, C, D)
    await write_keys(cluster)
    await wait_for_voters(cluster, D)
    cluster.kill(A, C, D)
    cluster.delete_disk(C)
    directory = get_member_directory(cluster.nodes[A].config)
    shutil.rmtree(directory)
    (tmp_path / "old/etcd").rename(directory)
    (tmp_path / "old/etcd-voters.json").rename(cluster.nodes[A].config.voter_list_path)
    start_with_empty_logs(cluster, A, B, C)
    for name in (A, B):
        wait_for_message(cluster, name, f'no report from {list_urls(cluster, D)[0]}"', unexpected="Resuming")


async def test_four_voters_recover_from_an_outage_with_stored_lists_of_three(cluster):
    await add_fourth_voter(cluster)
    await write_keys(cluster)
    cluster.kill(A, B, C, D)
    stale_list = VoterList(voters=list_urls(cluster, A, B, C), raft_index=5)
    for node in cluster.nodes.values():
        node.config.voter_list_path.write_text(stale_list.model_dump_json())
    cluster.start(A, B, C, D)
    assert await read_keys(cluster, D) == KEYS


async def test_voters_with_damaged_lists_wait_for_the_added_voter(cluster):
    await add_fourth_voter(cluster)
    await write_keys(cluster)
    cluster.kill(A, B, C, D)
    for node in cluster.nodes.values():
        node.config.voter_list_path.write_text("damaged")
    start_with_empty_logs(cluster, A, B, C)
    for name in (A, B, C):
        wait_for_message(cluster, name, f'no report from {list_urls(cluster, D)[0]}"', unexpected="Resuming")
    cluster.start(D)
    assert await read_keys(cluster, D) == KEYS


async def test_old_disks_with_stored_lists_of_two_wait_for_the_third_voter(cluster, tmp_path):
    cluster.copy_disk(A, tmp_path / "old")
    cluster.kill(B)
    await wait_for_voters(cluster, A, C)
    await write_keys(cluster)
    cluster.kill(A, C)
    cluster.restore_disk(A, tmp_path / "old")
    stale_list = VoterList(voters=list_urls(cluster, A, B), raft_index=10**6)
    cluster.nodes[B].config.voter_list_path.write_text(stale_list.model_dump_json())
    start_with_empty_logs(cluster, A, B)
    wait_for_message(cluster, B, f'no report from {list_urls(cluster, C)[0]}"', unexpected="Resuming")
    cluster.start(C)
    assert await read_keys(cluster, B) == KEYS


async def test_copy_of_a_forced_survivor_waits_for_the_voters_that_rejoined(cluster, tmp_path):
    cluster.kill(A)
    delete_disks(cluster, B, C)
    await recovery.force_single_voter(cluster.nodes[A].config)
    shutil.copytree(cluster.nodes[A].config.data_directory, tmp_path / "old")
    cluster.start(A)
    await wait_for_voters(cluster, A)  # The original does not wait, because the others may be gone.
    cluster.start(B, C)
    await wait_for_voters(cluster, A, B, C)
    await write_keys(cluster)
    cluster.kill(A, B, C)
    cluster.restore_disk(A, tmp_path / "old")
    start_with_empty_logs(cluster, A)
    wait_for_message(cluster, A, "no report from", unexpected="Resuming")
    cluster.start(B, C)
    assert await read_keys(cluster, A) == KEYS


async def test_survivor_does_not_start_before_force_quorum_has_finished(cluster):
    await write_keys(cluster)
    await wait_for_voters(cluster, A)
    cluster.nodes[A].stop()
    delete_disks(cluster, B, C)
    with mock.patch.object(recovery, "recover_metadata", side_effect=OSError), pytest.raises(OSError):
        await recovery.force_single_voter(cluster.nodes[A].config)
    start_with_empty_logs(cluster, A)
    wait_for_message(cluster, A, "did not finish", unexpected="Resuming")
    wait_until(lambda: cluster.nodes[A].exit_code == 1)
    await recovery.force_single_voter(cluster.nodes[A].config)
    cluster.start(A, B)
    assert await read_keys(cluster, B) == KEYS


async def test_empty_founders_wait_for_an_added_voter_and_join_its_forced_quorum(cluster):
    await write_keys(cluster)
    await add_fourth_voter(cluster)
    cluster.kill(D)
    delete_disks(cluster, A, B, C)
    start_with_empty_logs(cluster, A, B, C)
    for name in (A, B, C):
        wait_for_message(cluster, name, f'no report from {list_urls(cluster, D)[0]}"', unexpected="creating")
    await recovery.force_single_voter(cluster.nodes[D].config)
    # B now knows only the voters of its bundle, none of which runs.
    delete_disks(cluster, A, B, C)
    cluster.start(D)
    await wait_for_voters(cluster, D)
    cluster.start(B)
    assert await read_keys(cluster, B) == KEYS


@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_added_voter_keeps_its_log_if_the_founders_have_another_history(cluster, disk, tmp_path):
    for name in (A, B, C) if disk == "old" else ():
        cluster.copy_disk(name, tmp_path / name)
    await add_fourth_voter(cluster)
    await write_keys(cluster)
    await wait_for_voters(cluster, D)
    cluster.nodes[D].stop()
    delete_disks(cluster, A, B, C)
    for name in (A, B, C) if disk == "old" else ():
        (tmp_path / name).rename(cluster.nodes[name].config.data_directory)
    for name in (A, B, C):
        cluster.nodes[name].config_path.with_name("known-voters.json").unlink()
    start_for_recovery(*map(cluster.nodes.get, (A, B, C)))
    if disk == "empty":
        await create_cluster(cluster.nodes[A].config, ())
    await wait_for_voters(cluster, A, B, C)
    start_with_empty_logs(cluster, D)
    wait_for_message(cluster, D, "has another etcd history", unexpected="rejoining")
    wait_until(lambda: cluster.nodes[D].exit_code == 1)
    assert has_keys(get_member_directory(cluster.nodes[D].config))


async def test_learner_whose_etcd_does_not_run_does_not_block_a_voter(cluster):
    config = cluster.nodes[D].config
    async with connect_gateway(cluster) as gateway:
        await MemberClient(gateway).add_learner(cluster.nodes[B].config.etcd_url, config.etcd_url)
    admission_port = config.metadata.port + 2
    async with await asyncio.start_server(lambda _, writer: writer.close(), LOOPBACK_ADDRESS, admission_port):
        cluster.delete_disk(A)
        cluster.start(A)
        await wait_for_voters(cluster, A)
