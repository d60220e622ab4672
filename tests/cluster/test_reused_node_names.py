"""A lost node's name is added again, before a restore or during an upgrade."""

import asyncio
import shutil
import sys

import pytest

from fedmerge.membership.records import NodeState, build_record_writes, read_node_records
from fedmerge.node.revocations import load_record
from tests.cluster import test_operations, test_restored_history
from tests.cluster.test_certificate_revocation import (
    create_context,
    declare_lost,
    restore_backup,
    wait_for_recorded_serials,
    wait_until_refused,
)
from tests.cluster.test_operations import HOSTS, add_voter, run_cluster_command, wait_for_voter_list
from tests.cluster.test_revocations import start_metadata_only
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.etcd import wait_for_voters
from tests.support.waiting import wait_until

cluster = test_operations.cluster

REUSED_HOST = HOSTS[2]
EARLIER_NODE_PROGRAM = """
import sys
from fedmerge import cli
from fedmerge.formats.schema import Schema
from fedmerge.node.api import nodes

class NewNode(Schema):
    url: str
    peer_url: str
    etcd_url: str | None = None

nodes.NewNode = NewNode
cli.main(sys.argv[1:])
"""


def retire_voter(cluster):
    """Return the TLS context of the retired node's certificate."""
    context = create_context(cluster, REUSED_HOST)
    cluster.delete_disk(REUSED_HOST)
    cluster.nodes[REUSED_HOST].config.revocation_file.unlink(missing_ok=True)
    asyncio.run(wait_for_voters(cluster, *HOSTS[:2]))
    declare_lost(cluster, REUSED_HOST)
    wait_for_voter_list(cluster, *HOSTS[:2])
    return context


@pytest.mark.parametrize("options", [(), ("--undo-revocations",)])
def test_restore_keeps_a_voter_that_reuses_a_lost_name(cluster, tmp_path, options):
    retired_context = retire_voter(cluster)
    test_restored_history.run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    add_voter(cluster, REUSED_HOST)
    run_cluster_command(cluster, "nodes", "--wait")
    wait_for_recorded_serials(cluster, REUSED_HOST)
    assert len(cluster.nodes[REUSED_HOST].config.metadata.voters) == 2

    restore_backup(cluster, tmp_path / "backup", *options)
    cluster.start(*HOSTS)
    asyncio.run(wait_for_voters(cluster, *HOSTS))
    assert [node["state"] for node in run_cluster_command(cluster, "nodes")["nodes"]] == ["active"] * 3
    wait_until_refused(cluster, retired_context)


def test_empty_voters_log_that_their_lists_name_a_retired_voter(cluster):
    retire_voter(cluster)
    nodes = [cluster.nodes[host] for host in HOSTS[:2]]
    for node in nodes:
        wait_until(
            lambda node=node: not load_record(node.config.revocation_file).nodes[REUSED_HOST].is_member
        )
    for node in nodes:
        cluster.delete_disk(node.name)
    for node in nodes:
        node.log_path.unlink()
        start_metadata_only(node)
    wait_until(lambda: "name a retired voter" in nodes[0].log_path.read_text(), "the cause in the log")


def test_node_of_an_earlier_release_adds_no_retired_name(cluster):
    retired_context = retire_voter(cluster)
    commands = {host: cluster.nodes[host].command for host in HOSTS[:2]}
    for host, command in commands.items():
        cluster.nodes[host].command = [sys.executable, "-c", EARLIER_NODE_PROGRAM]
        cluster.nodes[host].command += command[command.index("node") :]
    cluster.restart(*commands)
    arguments = ("cluster", "add-node", REUSED_HOST, "--cluster-dir", cluster.bundles.path)
    assert_command_fails("node_not_upgraded", REUSED_HOST, *arguments)
    unused_context = create_context(cluster, REUSED_HOST)

    for host, command in commands.items():
        cluster.nodes[host].command = command
    cluster.restart(*commands)
    add_voter(cluster, REUSED_HOST)
    run_cluster_command(cluster, "nodes", "--wait")
    wait_until_refused(cluster, retired_context, unused_context)


@pytest.mark.xfail(reason="The earlier release writes generation 0.", raises=AssertionError, strict=True)
def test_revocation_record_adopts_a_name_that_an_earlier_release_added_again(cluster):
    config = cluster.nodes[HOSTS[0]].config

    def get_recorded_node():
        return load_record(config.revocation_file).nodes[REUSED_HOST]

    async def write_earlier_record():
        async with config.create_store() as store:
            (record,) = (node for node in await read_node_records(store) if node.name == REUSED_HOST)
            changes = {"state": NodeState.ACTIVE, "disk_id": "", "certificate_serials": ("abc",)}
            await store.commit([], build_record_writes(record.model_copy(update=changes)))

    retire_voter(cluster)
    wait_until(lambda: not get_recorded_node().is_member, "the recorded retirement")
    asyncio.run(write_earlier_record())
    wait_until(lambda: "abc" in get_recorded_node().known_serials, "the recorded serial")
    assert get_recorded_node().is_member


def test_revocation_is_incomplete_if_the_retired_bundle_was_deleted(cluster):
    retire_voter(cluster)
    for directory_name in ("issued_serials", REUSED_HOST):
        shutil.rmtree(cluster.bundles.path / directory_name)
    run_json_command("cluster", "add-node", REUSED_HOST, "--cluster-dir", cluster.bundles.path)
    assert not cluster.bundles.read_issued_serials(REUSED_HOST).is_complete
