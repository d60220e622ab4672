"""The operator guide's procedures, on a cluster from ``cluster init`` whose hosts are loopback addresses."""

import shutil
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import urllib3
from cryptography import x509

from fedmerge.client import Client, OperatorClient
from fedmerge.cluster.etcd.process import derive_admission_url, derive_peer_url
from fedmerge.cluster.ports import reserve_free_ports
from fedmerge.errors import AuthenticationError
from tests.support.cluster import FaultCluster
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.federations import start_federation
from tests.support.restores import start_for_recovery
from tests.support.waiting import wait_until

HOSTS = ("127.0.0.1", "127.0.0.2", "127.0.0.3")


@pytest.fixture
def cluster(tmp_path):
    ports = reserve_free_ports()
    directory = tmp_path / "cluster"
    run_json_command(
        "cluster",
        "init",
        "--hosts",
        ",".join(HOSTS),
        "--output-dir",
        directory / "nodes",
        "--port",
        ports.port,
    )
    ports.release()
    with FaultCluster(directory, metadata="etcd") as running:
        running.operator_config_path = running.bundles.operator_config_path
        yield running


def run_cluster_command(cluster, *arguments):
    return run_json_command("cluster", *arguments, "--config", cluster.operator_config_path)


def add_voter(cluster, host):
    port = cluster.nodes[HOSTS[0]].config.api_port
    run_json_command(
        "cluster", "add-node", host, "--voter", "--port", port, "--cluster-dir", cluster.bundles.path
    )
    cluster.add_node(cluster.bundles.get_config_path(host)).start()


def wait_for_voter_list(cluster, *hosts):
    expected = tuple(cluster.nodes[host].config.etcd_url for host in hosts)
    wait_until(lambda: all(cluster.nodes[host].config.load_voter_list().voters == expected for host in hosts))


def count_open_ports(config, ssl_context):
    """Return how many of a voter's four internal ports serve the certificate of ``ssl_context``."""
    urls = (
        config.peer_url + "/internal/heartbeat",
        config.etcd_url + "/version",
        derive_peer_url(config.etcd_url) + "/version",
        derive_admission_url(config.etcd_url) + "/report",
    )
    open_count = 0
    with urllib3.PoolManager(ssl_context=ssl_context, retries=False) as pool:
        for url in urls:
            with suppress(urllib3.exceptions.HTTPError):
                open_count += pool.request("GET", url).status == 200
    return open_count


def assert_replay_matches(federation, version):
    assert federation.operator.replay_on_cluster(version.number) == version.model_digest


def test_voters_are_replaced_without_losing_data(cluster, tmp_path):
    first, second, third = HOSTS
    federation = start_federation(cluster, tmp_path)
    version = federation.run_round()
    config = ("--config", cluster.operator_config_path)
    assert_command_fails("node_not_found", first, "cluster", "drain-node", "other", *config)
    assert_command_fails("node_is_live", first, "cluster", "declare-lost", first, *config)

    assert run_cluster_command(cluster, "drain-node", first)["replica_count"] == 0
    assert_command_fails("too_few_voters", "--voter", "cluster", "remove-node", first, *config)
    add_voter(cluster, "127.0.0.4")
    run_cluster_command(cluster, "nodes", "--wait")
    run_cluster_command(cluster, "remove-node", first)
    wait_until(lambda: cluster.nodes[first].exit_code == 0, "the removed node to exit")
    wait_for_voter_list(cluster, second, third, "127.0.0.4")
    removed_context, lost_context = (
        cluster.nodes[host].config.tls.create_client_context() for host in HOSTS[:2]
    )
    assert count_open_ports(cluster.nodes[third].config, lost_context) == 4
    wait_until(lambda: count_open_ports(cluster.nodes[third].config, removed_context) == 0)

    cluster.delete_disk(second)
    wait_until(lambda: try_declare_lost(cluster, second))
    wait_for_voter_list(cluster, third, "127.0.0.4")
    assert_command_fails("too_few_voters", "add-node --voter", "cluster", "nodes", "--wait", *config)
    cluster.start(second)
    wait_until(lambda: cluster.nodes[second].exit_code == 0, "the lost node to refuse to start")
    add_voter(cluster, second)
    run_cluster_command(cluster, "nodes", "--wait")
    wait_for_voter_list(cluster, second, third, "127.0.0.4")
    for host in (second, third):  # The name is in use again, with a new certificate.
        wait_until(lambda host=host: count_open_ports(cluster.nodes[host].config, lost_context) == 0)

    cluster.kill(third)
    assert_replay_matches(federation, version)
    assert federation.run_round().number == 2
    changes = [entry.details for entry in federation.operator.list_audit_entries() if "node" in entry.details]
    assert [change.get("state") for change in changes] == ["draining", None, "removed", "lost", None]


def try_declare_lost(cluster, name):
    """The node that answers may not have missed a heartbeat yet."""
    return (
        run_command("cluster", "declare-lost", name, "--config", cluster.operator_config_path).exit_code == 0
    )


def read_served_certificate(config):
    with (
        socket.create_connection((config.address, config.api_port)) as connection,
        config.tls.create_client_context().wrap_socket(connection, server_hostname=config.address) as stream,
    ):
        return x509.load_der_x509_certificate(stream.getpeercert(binary_form=True))


def test_rolling_restart_renews_certificates_and_fails_no_upload(cluster, tmp_path):
    federation = start_federation(cluster, tmp_path, 4, max_rounds_per_week=10_000)
    versions = [federation.run_round()]
    old_certificates = {read_served_certificate(node.config) for node in cluster.nodes.values()}
    run_json_command("cluster", "renew-certificates", "--cluster-dir", cluster.bundles.path)
    is_stopping = threading.Event()

    def run_rounds():
        while not is_stopping.is_set():
            versions.append(federation.run_round())

    with ThreadPoolExecutor(1) as executor:
        rounds = executor.submit(run_rounds)
        try:
            for node in cluster.nodes.values():
                node.stop()
                assert node.exit_code == 0
                node.start()
                cluster.wait_until_ready()
                run_cluster_command(cluster, "nodes", "--wait")
        finally:
            is_stopping.set()
        rounds.result()
    assert [version.number for version in versions] == list(range(1, len(versions) + 1))
    assert all(len(version.manifest.inputs) == 4 for version in versions)
    assert not old_certificates & {read_served_certificate(node.config) for node in cluster.nodes.values()}


def test_whole_cluster_is_recovered_from_a_backup(cluster, tmp_path):
    federation = start_federation(cluster, tmp_path)
    version = federation.run_round()
    federation.operator.change_federation(quorum=1, allow_small_quorum=True)
    federation.operator.change_federation(quorum=2, allow_small_quorum=True)
    audit_log = [(entry.action, entry.details) for entry in federation.operator.list_audit_entries()]
    node_config = ("--config", cluster.nodes[HOSTS[0]].config_path)
    run_json_command("cluster", "backup", "--output", tmp_path / "backup", *node_config)
    assert_command_fails(
        "store_not_empty", "records", "cluster", "restore", tmp_path / "backup", *node_config
    )

    cluster.kill(*HOSTS)
    for host, node in cluster.nodes.items():
        shutil.copytree(node.config.data_directory, tmp_path / host, ignore=shutil.ignore_patterns("etcd*"))
        cluster.restore_disk(host, tmp_path / host)
        node.command.append("--metadata-only")
    start_for_recovery(*cluster.nodes.values())
    (tmp_path / "truncated").write_bytes((tmp_path / "backup").read_bytes()[:-20])
    assert_command_fails(
        "invalid_backup", "damaged", "cluster", "restore", tmp_path / "truncated", *node_config
    )
    run_json_command("cluster", "restore", tmp_path / "backup", *node_config)

    run_json_command("cluster", "rotate-operator-token", "--cluster-dir", cluster.bundles.path)
    for node in cluster.nodes.values():
        node.command.remove("--metadata-only")
    cluster.restart(*HOSTS)
    with pytest.raises(AuthenticationError):
        federation.operator.get_status()
    federation.operator = OperatorClient(cluster.operator_config_path)
    entries = [(entry.action, entry.details) for entry in federation.operator.list_audit_entries()]
    assert (entries[:-1], entries[-1][0]) == (audit_log, "metadata_restored")
    assert_replay_matches(federation, version)
    assert federation.operator.get_latest_version() == version
    merged = federation.run_round()
    assert (merged.number, merged.manifest.base_digest) == (2, version.model_digest)


def test_replacing_the_authority_locks_out_old_certificates(cluster, tmp_path):
    federation = start_federation(cluster, tmp_path)
    version = federation.run_round()
    config = cluster.nodes[HOSTS[0]].config
    old_context = config.tls.create_client_context()
    cluster.kill(*HOSTS)
    run_json_command("cluster", "replace-authority", "--cluster-dir", cluster.bundles.path)
    cluster.restart(*HOSTS)

    old_context.load_verify_locations(config.tls.ca_file)
    with urllib3.PoolManager(ssl_context=old_context, retries=False) as pool:
        assert pool.request("GET", config.url + "/v1/health").status == 200
        for url in (
            config.peer_url,
            config.etcd_url,
            derive_peer_url(config.etcd_url),
            derive_admission_url(config.etcd_url),
        ):
            with pytest.raises(urllib3.exceptions.HTTPError):
                pool.request("GET", url)
    member_config_path = OperatorClient(cluster.operator_config_path).rotate_token(
        "member-00", tmp_path / "new"
    )
    assert Client(member_config_path).get_latest_version().model_digest == version.model_digest
