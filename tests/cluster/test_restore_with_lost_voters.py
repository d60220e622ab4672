"""Step 2 of the guide's restore, with ``--assume-lost`` for the machines that are gone."""

import asyncio
import shutil

import pytest

from fedmerge.node.config import NodeConfig
from tests.cluster import test_operations, test_restored_history
from tests.cluster.test_operations import HOSTS, run_cluster_command, try_declare_lost
from tests.cluster.test_revocations import start_metadata_only
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.etcd import wait_for_voters
from tests.support.waiting import wait_until

cluster = test_operations.cluster


def back_up_and_delete_disks(cluster, path, lost_hosts):
    test_restored_history.run_cluster_command(cluster, "backup", "--output", path)
    cluster.kill(*cluster.nodes)
    for node in cluster.nodes.values():
        shutil.rmtree(node.config.data_directory, ignore_errors=True)
        for host in lost_hosts:
            node.command += ["--assume-lost", cluster.nodes[host].config.etcd_url]


def set_bundle_voters(node, *urls):
    config = NodeConfig.read_unresolved(node.config_path)
    metadata = config.metadata.model_copy(update={"voters": urls})
    config.model_copy(update={"metadata": metadata}).save(node.config_path)


def test_node_that_is_no_voter_accepts_assume_lost(cluster, tmp_path):
    host, port = "127.0.0.4", cluster.nodes[HOSTS[0]].config.api_port
    run_json_command("cluster", "add-node", host, "--port", port, "--cluster-dir", cluster.bundles.path)
    cluster.add_node(cluster.bundles.get_config_path(host))
    back_up_and_delete_disks(cluster, tmp_path / "backup", HOSTS[2:])
    for name in (*HOSTS[:2], host):
        start_metadata_only(cluster.nodes[name])
    asyncio.run(wait_for_voters(cluster, *HOSTS[:2]))
    test_restored_history.run_cluster_command(cluster, "restore", tmp_path / "backup")
    cluster.restart(*HOSTS[:2], host)
    assert run_cluster_command(cluster, "declare-lost", HOSTS[2])["state"] == "lost"


@pytest.mark.xfail(reason="The new etcd cluster has the lost voter as a member.", strict=True)
def test_restart_after_the_restore_needs_no_assume_lost(cluster, tmp_path):
    back_up_and_delete_disks(cluster, tmp_path / "backup", HOSTS[2:])
    for host in HOSTS[:2]:
        start_metadata_only(cluster.nodes[host])
    asyncio.run(wait_for_voters(cluster, *HOSTS[:2]))
    test_restored_history.run_cluster_command(cluster, "restore", tmp_path / "backup")
    cluster.kill(*HOSTS[:2])
    for host in HOSTS[:2]:
        del cluster.nodes[host].command[-2:]
        cluster.nodes[host].log_path.unlink()
    cluster.start(*HOSTS[:2])
    log_path = cluster.nodes[HOSTS[0]].log_path
    admission, refusal = (
        "Resuming the etcd member",
        f"no report from {cluster.nodes[HOSTS[2]].config.etcd_url}",
    )
    wait_until(lambda: any(text in log_path.read_text() for text in (admission, refusal)), "the decision")
    assert admission in log_path.read_text()


def test_minority_of_the_voters_creates_no_etcd_cluster(cluster, tmp_path):
    node = cluster.nodes[HOSTS[0]]
    back_up_and_delete_disks(cluster, tmp_path / "backup", HOSTS[1:])
    start_metadata_only(node)
    wait_until(lambda: "in metadata.voters" in node.log_path.read_text(), "the refusal in the log")

    set_bundle_voters(node, node.config.etcd_url)
    cluster.kill(node.name)
    start_metadata_only(node)
    asyncio.run(wait_for_voters(cluster, node.name))
    test_restored_history.run_cluster_command(cluster, "restore", tmp_path / "backup")
    node.start()
    for host in HOSTS[1:]:
        wait_until(lambda host=host: try_declare_lost(cluster, host))


def test_node_without_a_revocation_record_accepts_unlisted_lost_voters(cluster, tmp_path):
    node = cluster.nodes[HOSTS[0]]
    wait_until(node.config.revocation_file.exists, "the revocation record")
    back_up_and_delete_disks(cluster, tmp_path / "backup", HOSTS[1:])
    arguments = ("node", "--config", node.config_path, "--assume-lost", node.config.url)
    assert_command_fails("unknown_voter", node.config.etcd_url, *arguments)

    node.config.revocation_file.unlink()
    set_bundle_voters(node, node.config.etcd_url)
    start_metadata_only(node)
    asyncio.run(wait_for_voters(cluster, node.name))
    test_restored_history.run_cluster_command(cluster, "restore", tmp_path / "backup")
    cluster.kill(node.name)
    node.start()
    for host in HOSTS[1:]:
        wait_until(lambda host=host: try_declare_lost(cluster, host))


def test_voters_with_different_lists_create_no_etcd_cluster(cluster, tmp_path):
    back_up_and_delete_disks(cluster, tmp_path / "backup", ())
    nodes = [cluster.nodes[host] for host in HOSTS]
    urls = [node.config.etcd_url for node in nodes]
    set_bundle_voters(nodes[2], urls[0])
    for node in nodes:
        node.log_path.unlink()
        start_metadata_only(node)
    expected_text = f"{urls[2]} has [{urls[0]}, {urls[2]}]"
    wait_until(lambda: all(expected_text in node.log_path.read_text() for node in nodes), "the logged lists")
    assert not any("creating the etcd cluster" in node.log_path.read_text() for node in nodes)
