"""After a voter's retirement, ``cluster nodes --wait`` and the alerts show whether another voter may stop."""

import asyncio
from contextlib import suppress

import pytest

from fedmerge.client import OperatorClient
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.cluster.administration import NodeAdministration
from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.errors import UnavailableError
from fedmerge.membership.records import NodeRecord, build_record_writes
from fedmerge.protocol.node_messages import NewNode
from tests.cluster import test_operations
from tests.cluster.test_operations import HOSTS, add_voter, run_cluster_command, try_declare_lost
from tests.support.etcd import wait_for_voters
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

cluster = test_operations.cluster

LOST_HOST = HOSTS[2]


def create_operator(cluster):
    return OperatorClient(cluster.operator_config_path, retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS)


def list_known_voter_paths(cluster):
    return [node.config.data_directory / "etcd-known-voters.json" for node in cluster.nodes.values()]


def block_member_removal(cluster):
    """A node removes no etcd member while it cannot store the retirement in its known voters."""

    def replace_with_directory(path):
        path.unlink(missing_ok=True)
        with suppress(FileExistsError):  # The node has written the file again.
            path.mkdir()
        return path.is_dir()

    for path in list_known_voter_paths(cluster):
        wait_until(lambda path=path: replace_with_directory(path), f"a directory at {path}")


def unblock_member_removal(cluster):
    for path in list_known_voter_paths(cluster):
        if path.is_dir():
            path.rmdir()


def declare_voter_lost(cluster):
    cluster.kill(LOST_HOST)
    wait_until(lambda: try_declare_lost(cluster, LOST_HOST), "declare-lost to succeed")
    return cluster.nodes[LOST_HOST].config.etcd_url


async def list_member_urls(cluster):
    await wait_for_voters(cluster, HOSTS[0])  # The member list is current only after a linearizable read.
    config = cluster.nodes[HOSTS[0]].config
    async with config.create_etcd_gateway() as gateway:
        return [member.url for member in await MemberClient(gateway).list_members(config.etcd_url)]


def test_wait_returns_only_after_the_retired_member_is_removed(cluster):
    add_voter(cluster, "127.0.0.4")
    run_cluster_command(cluster, "nodes", "--wait")
    block_member_removal(cluster)
    lost_url = declare_voter_lost(cluster)

    def handle_wait_cause(cause):
        if lost_url in cause:
            unblock_member_removal(cluster)

    NodeAdministration(create_operator(cluster)).wait_until_healthy(handle_wait_cause)
    assert lost_url not in asyncio.run(list_member_urls(cluster))


def test_reuse_of_a_name_without_a_vote_leaves_no_member_in_etcd(cluster):
    block_member_removal(cluster)
    lost_url = declare_voter_lost(cluster)
    config = cluster.nodes[LOST_HOST].config
    request = NewNode(url=config.url, peer_url=config.peer_url)
    transport = OperatorClient(cluster.operator_config_path, retry_timeout_seconds=2).transport

    def is_refused_for_the_member():
        with pytest.raises(UnavailableError) as error_info:
            transport.send_request("add_node", request, node=LOST_HOST)
        return f"The etcd member {lost_url}" in str(error_info.value)

    wait_until(is_refused_for_the_member, "the error voter_not_removed")
    unblock_member_removal(cluster)
    create_operator(cluster).transport.send_request("add_node", request, node=LOST_HOST)
    assert lost_url not in asyncio.run(list_member_urls(cluster))


async def replace_voter_record(cluster):
    """Write the record of an earlier release's ``add-node`` without ``--voter`` for a lost voter."""
    config = cluster.nodes[LOST_HOST].config
    record = NodeRecord(name=LOST_HOST, host=LOST_HOST, disk_id="", url=config.url, peer_url=config.peer_url)
    await wait_for_voters(cluster, *HOSTS[:2])
    async with cluster.nodes[HOSTS[0]].config.create_store() as store:
        await store.commit([], build_record_writes(record))


def test_member_whose_record_an_earlier_release_replaced_is_removed(cluster):
    add_voter(cluster, "127.0.0.4")
    run_cluster_command(cluster, "nodes", "--wait")
    cluster.kill(LOST_HOST)
    asyncio.run(replace_voter_record(cluster))
    lost_url = cluster.nodes[LOST_HOST].config.etcd_url
    pending_urls = run_cluster_command(cluster, "nodes").get("retired_voter_urls", [])
    assert lost_url in pending_urls or lost_url not in asyncio.run(list_member_urls(cluster))


def test_alert_fires_while_the_cluster_has_two_voters(cluster):
    monitoring = MonitoringClient(create_operator(cluster))

    def list_voter_alerts():
        return [alert for alert in monitoring.get_report().alerts if alert.subject == "etcd"]

    assert list_voter_alerts() == []
    declare_voter_lost(cluster)
    (alert,) = list_voter_alerts()
    assert (alert.name, alert.severity) == ("under_replicated", "warning")
    assert "add-node --voter" in alert.message
    add_voter(cluster, "127.0.0.4")
    run_cluster_command(cluster, "nodes", "--wait")
    assert list_voter_alerts() == []
