"""Step 2 of the guide's restore, with ``--assume-lost`` for the machines that are gone."""

import asyncio
import shutil

from fedmerge.cluster.etcd import creation
from fedmerge.node.config import NodeConfig
from tests.cluster import test_operations
from tests.cluster.test_operations import HOSTS, count_open_ports, run_cluster_command, try_declare_lost
from tests.support import restores
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.etcd import wait_for_voters
from tests.support.restores import start_metadata_only
from tests.support.waiting import wait_until

cluster = test_operations.cluster


def back_up_and_delete_disks(cluster, path, lost_hosts):
    restores.run_cluster_command(cluster, "backup", "--output", path)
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
    restores.run_cluster_command(cluster, "restore", tmp_path / "backup")
    cluster.restart(*HOSTS[:2], host)
    assert run_cluster_command(cluster, "declare-lost", HOSTS[2])["state"] == "lost"


def test_restart_after_the_restore_needs_no_assume_lost(cluster, tmp_path):
    back_up_and_delete_disks(cluster, tmp_path / "backup", HOSTS[2:])
    for host in HOSTS[:2]:
        start_metadata_only(cluster.nodes[host])
    restores.run_cluster_command(cluster, "restore", tmp_path / "backup")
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


def test_minority_of_the_voters_is_restored_only_with_assume_lost(cluster, tmp_path, monkeypatch):
    node = cluster.nodes[HOSTS[0]]
    back_up_and_delete_disks(cluster, tmp_path / "backup", ())
    start_metadata_only(node)
    wait_until(lambda: count_open_ports(node.config, node.config.tls.create_client_context()), "the report")
    with monkeypatch.context() as patch:
        patch.setattr(creation, "_REPORT_TIMEOUT_SECONDS", 0)
        arguments = ("cluster", "restore", tmp_path / "backup", "--config", node.config_path)
        assert_command_fails("metadata_unavailable", "--assume-lost", *arguments)

    node.command += ["--assume-lost", ",".join(cluster.nodes[host].config.etcd_url for host in HOSTS[1:])]
    cluster.kill(node.name)
    start_metadata_only(node)
    restores.run_cluster_command(cluster, "restore", tmp_path / "backup")
    node.start()
    for host in HOSTS[1:]:
        wait_until(lambda host=host: try_declare_lost(cluster, host))


def test_node_without_known_voters_accepts_unlisted_lost_voters(cluster, tmp_path):
    node = cluster.nodes[HOSTS[0]]
    path = node.config_path.with_name("known-voters.json")
    wait_until(path.exists, "the copy of the known voters")
    back_up_and_delete_disks(cluster, tmp_path / "backup", HOSTS[1:])
    arguments = ("node", "--config", node.config_path, "--assume-lost", node.config.url)
    assert_command_fails("unknown_voter", node.config.etcd_url, *arguments)

    path.unlink()
    set_bundle_voters(node, node.config.etcd_url)
    start_metadata_only(node)
    restores.run_cluster_command(cluster, "restore", tmp_path / "backup")
    cluster.kill(node.name)
    node.start()
    for host in HOSTS[1:]:
        wait_until(lambda host=host: try_declare_lost(cluster, host))


def test_running_voters_with_different_lists_serve_after_one_command(cluster, tmp_path):
    """``add-node`` writes such a list while another voter is retired."""
    back_up_and_delete_disks(cluster, tmp_path / "backup", ())
    set_bundle_voters(cluster.nodes[HOSTS[2]], cluster.nodes[HOSTS[0]].config.etcd_url)
    cluster.start(*HOSTS)
    log_paths = [node.log_path for node in cluster.nodes.values()]
    wait_until(lambda: all("no writable creation-permit" in path.read_text() for path in log_paths))
    restores.run_cluster_command(cluster, "restore", tmp_path / "backup")
    cluster.wait_until_ready()
    asyncio.run(wait_for_voters(cluster))


def test_restore_keeps_the_log_of_a_surviving_voter(cluster, tmp_path, monkeypatch):
    restores.run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    cluster.kill(*HOSTS)
    for host in HOSTS[:2]:
        cluster.delete_disk(host)
    node = cluster.nodes[HOSTS[0]]
    node.log_path.unlink()
    cluster.start(*HOSTS)
    wait_until(lambda: "no quorum yet" in node.log_path.read_text(), "the reports of all voters")
    monkeypatch.setattr(creation, "_REPORT_TIMEOUT_SECONDS", 5)
    arguments = ("cluster", "restore", tmp_path / "backup", "--config", node.config_path)
    assert_command_fails("store_not_empty", cluster.nodes[HOSTS[2]].config.etcd_url, *arguments)
