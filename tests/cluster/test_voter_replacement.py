"""Failed voters are replaced, and the voters stay spread over the zones."""

import asyncio
from contextlib import ExitStack

import pytest

from fedmerge.cluster.etcd.process import get_member_directory
from fedmerge.node.config import NodeConfig
from tests.cluster.test_operations import run_cluster_command
from tests.support.cluster import FaultCluster
from tests.support.etcd import wait_for_log, wait_for_voters
from tests.support.federations import start_federation
from tests.support.waiting import wait_until


@pytest.fixture
def start_nodes(tmp_path):
    def start(node_count, **options):
        cluster = FaultCluster(tmp_path / "cluster", node_count, "etcd", **options)
        stack.callback(cluster.close)
        cluster.prepare()
        cluster.operator_config_path = cluster.bundles.operator_config_path
        for node in cluster.nodes.values():
            metadata = NodeConfig.read_unresolved(node.config_path).metadata
            change_config(node, metadata=metadata.model_copy(update={"voter_timeout_seconds": 3}))
        cluster.restart(*cluster.nodes)
        return cluster

    with ExitStack() as stack:
        yield start


def change_config(node, **changes):
    NodeConfig.read_unresolved(node.config_path).model_copy(update=changes).save(node.config_path)


def wait_for_voter_set(cluster, is_expected):
    """Return the voters' names, once all running nodes have stored a list that ``is_expected`` accepts."""

    def find_voters():
        lists = {node.config.load_voter_list().voters for node in cluster.nodes.values() if node.pid}
        names = [name for name, node in cluster.nodes.items() if node.config.candidate_url in min(lists)]
        return len(lists) == 1 and is_expected(names) and names

    names = wait_until(find_voters, "the expected voters")
    asyncio.run(wait_for_voters(cluster, *names))
    return names


def wait_for_voter_zones(cluster, zones, expected):
    return wait_for_voter_set(
        cluster, lambda names: "".join(sorted(zones[name] for name in names)) in expected
    )


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_spare_replaces_the_voter_of_a_lost_zone_until_that_returns(start_nodes, tmp_path, disk):
    cluster = start_nodes(4, zones="abc")
    zones = {name: node.config.zone for name, node in cluster.nodes.items()}
    federation = start_federation(cluster, tmp_path)
    cluster.copy_disk("node-3", tmp_path / "old")
    federation.operator.add_member("first", tmp_path / "new")
    cluster.kill("node-3")
    wait_for_voter_zones(cluster, zones, ["aab"])

    cluster.kill("node-1")
    federation.operator.add_member("second", tmp_path / "new")
    cluster.restart("node-1")
    cluster.restore_disk("node-3", tmp_path / "old") if disk == "old" else cluster.delete_disk("node-3")
    cluster.restart("node-3")
    run_cluster_command(cluster, "nodes", "--wait")
    wait_for_voter_zones(cluster, zones, ["abc"])

    cluster.kill("node-1", "node-4")
    assert {"first", "second"} <= set(federation.operator.get_federation().members)
    changes = [(entry.action, entry.details) for entry in federation.operator.list_audit_entries()]
    assert ("voter_demoted", {"node": "node-3", "reason": "voter_failed"}) in changes
    assert ("voter_promoted", {"node": "node-3", "reason": "distribution"}) in changes


def test_zone_with_two_of_five_voters_is_demoted_without_spares_and_returns(start_nodes, tmp_path):
    cluster = start_nodes(5, zones="abc")
    zones = {name: node.config.zone for name, node in cluster.nodes.items()}
    federation = start_federation(cluster, tmp_path)
    cluster.kill("node-1", "node-4")
    wait_for_voter_zones(cluster, zones, ["bbc"])
    cluster.kill("node-2")
    federation.operator.add_member("new", tmp_path / "new")

    cluster.kill(*cluster.nodes)  # The former voters' logs take part in the comparison.
    cluster.restart(*cluster.nodes)
    wait_for_voter_zones(cluster, zones, ["aabbc"])
    cluster.kill("node-2", "node-5")
    assert "new" in federation.operator.get_federation().members


def test_second_of_three_nodes_restarts_while_the_third_stays_down(start_nodes, tmp_path):
    cluster = start_nodes(3)
    federation = start_federation(cluster, tmp_path)
    cluster.kill("node-3")
    wait_for_voter_set(cluster, lambda names: names == ["node-1", "node-2"])
    federation.operator.add_member("new", tmp_path / "new")
    asyncio.run(wait_for_log(cluster, "node-2"))
    cluster.restart("node-2")
    assert "new" in federation.operator.get_federation().members
    cluster.restart("node-3")
    assert all(node["is_voting"] for node in run_cluster_command(cluster, "nodes", "--wait")["nodes"])


def test_running_cluster_that_gets_zones_moves_a_voter(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4, metadata="etcd")
    federation, zones = start_federation(cluster, tmp_path), dict(zip(cluster.nodes, "aabc", strict=True))
    for name, zone in zones.items():
        change_config(cluster.nodes[name], zone=zone)
        cluster.restart(name)
        listing = run_cluster_command(cluster, "nodes", "--wait")
    assert [node["zone"] for node in listing["nodes"] if node["is_voting"]] == ["a", "b", "c"]
    (spare,) = (node["name"] for node in listing["nodes"] if not node["is_voting"])
    directory = get_member_directory(cluster.nodes[spare].config)
    wait_until(lambda: not (directory / "member").exists(), "the deletion of the former voter's log")
    cluster.kill("node-1", "node-2")
    assert federation.operator.list_federations() == (federation.name,)
