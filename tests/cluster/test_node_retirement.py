"""``drain-node``, ``remove-node`` and ``declare-lost`` while another node or a link has failed."""

import asyncio
import socket

from fedmerge.membership.records import NodeState, build_record_writes, read_node_records
from fedmerge.node.commit_log.peers import read_logged_nodes
from tests.cluster import test_operations
from tests.cluster.test_operations import HOSTS, add_voter, run_cluster_command, wait_for_voter_list
from tests.support import restores
from tests.support.commands import assert_command_fails
from tests.support.etcd import wait_for_voters
from tests.support.restores import start_metadata_only
from tests.support.waiting import wait_until

cluster = test_operations.cluster

NEW_HOST = "127.0.0.4"


def test_voter_without_a_vote_does_not_replace_another(cluster):
    with socket.create_server((NEW_HOST, cluster.nodes[HOSTS[0]].config.metadata.port + 1)):
        add_voter(cluster, NEW_HOST)
        cluster.wait_until_ready()
        run_cluster_command(cluster, "drain-node", HOSTS[0])
        arguments = ("cluster", "remove-node", HOSTS[0], "--config", cluster.operator_config_path)
        assert_command_fails("too_few_voters", "working voters", *arguments)


def test_removed_voter_votes_until_its_member_is_removed(cluster):
    kept_host, failed_host, removed_host = HOSTS
    add_voter(cluster, NEW_HOST)
    run_cluster_command(cluster, "nodes", "--wait")
    cluster.pause(failed_host)

    async def record_removal():
        """The effect of a ``remove-node`` whose check preceded the failure."""
        await wait_for_voters(cluster, kept_host, removed_host, NEW_HOST)
        async with cluster.nodes[kept_host].config.create_store() as store:
            (record,) = (node for node in await read_node_records(store) if node.name == removed_host)
            await store.commit(
                [], build_record_writes(record.model_copy(update={"state": NodeState.REMOVED}))
            )

    asyncio.run(record_removal())
    wait_until(lambda: cluster.nodes[removed_host].exit_code == 0, "the removed node to exit")
    asyncio.run(wait_for_voters(cluster, kept_host, NEW_HOST))
    cluster.resume(failed_host)
    wait_for_voter_list(cluster, kept_host, failed_host, NEW_HOST)


def test_start_does_not_wait_for_a_removed_voter_that_a_backup_lists(cluster, tmp_path):
    add_voter(cluster, NEW_HOST)
    run_cluster_command(cluster, "nodes", "--wait")
    restores.run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    for command in ("drain-node", "remove-node"):
        run_cluster_command(cluster, command, NEW_HOST)

    def wait_for_recorded_state(expected):
        def has_state(host):
            nodes = read_logged_nodes(cluster.nodes[host].config)
            return (NEW_HOST, expected) in [(node.name, node.state) for node in nodes]

        wait_until(lambda: all(map(has_state, HOSTS)), f"the state {expected} in every commit log")

    wait_for_recorded_state(NodeState.REMOVED)
    for host in cluster.nodes:
        cluster.delete_disk(host)
    for host in HOSTS:
        start_metadata_only(cluster.nodes[host])
    restores.run_cluster_command(cluster, "restore", tmp_path / "backup", "--undo-revocations")
    cluster.restart(*HOSTS)
    wait_for_recorded_state(NodeState.ACTIVE)
    cluster.restart(*HOSTS)


def test_drain_does_not_count_a_host_that_is_down(start_cluster):
    local_cluster = start_cluster()
    local_cluster.kill("node-3")
    local_cluster.restart("node-1", "node-2")
    arguments = ("cluster", "drain-node", "node-1", "--config", local_cluster.operator_config_path)
    assert_command_fails("too_few_nodes", "hosts that answer", *arguments)
