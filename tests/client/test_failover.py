"""No call fails while one node is dead, paused or unreachable."""

import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from fedmerge import Client, FedmergeError, UnavailableError, merge_updates
from fedmerge.formats.credentials import Credentials
from tests.support.cluster import FaultCluster
from tests.support.federations import start_federation
from tests.support.links import write_config_with_endpoints
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


def get_url(listener):
    return f"https://127.0.0.1:{listener.getsockname()[1]}"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with FaultCluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_round_completes_when_a_node_with_open_connections_stops(cluster, tmp_path, fault):
    federation = start_federation(cluster, tmp_path, 12)
    first_version = federation.run_round()
    updates = [federation.create_update(seed, first_version) for seed in range(12)]
    coordinator = federation.operator.get_cluster_status().coordinator
    node = next(node for name, node in cluster.nodes.items() if name != coordinator)

    def run_member(client, update):
        version = client.wait_for_version(client.upload(update), DEFAULT_TIMEOUT_SECONDS)
        return client.download_model(version).stem

    base_model = federation.operator.download_model(first_version)
    getattr(cluster, fault)(node.name)
    try:
        with ThreadPoolExecutor(12) as pool:
            digests = set(pool.map(run_member, federation.clients.values(), updates))
    finally:
        node.start()
        cluster.wait_until_ready()
    assert digests == {merge_updates(federation.spec, updates, base_model=base_model).model_digest}


def test_waiting_outlasts_an_outage_longer_than_the_retry_timeout(cluster, tmp_path):
    federation = start_federation(cluster, tmp_path)
    receipt = federation.clients["member-00"].upload(federation.create_update(0))
    client = Client(federation.config_paths["member-00"], retry_timeout_seconds=3)
    for node in cluster.nodes.values():
        node.kill()
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(client.wait_for_version, receipt, DEFAULT_TIMEOUT_SECONDS)
        try:
            with pytest.raises(UnavailableError, match="refused") as error:
                client.get_status()
        finally:
            for node in cluster.nodes.values():
                node.start()
            cluster.wait_until_ready()
        federation.clients["member-01"].upload(federation.create_update(1))
        assert waiting.result().number == 1
    assert error.value.code == "cluster_unreachable"


def test_one_reachable_endpoint_among_silent_and_refusing_ones_suffices(create_federation):
    federation = create_federation(1)
    path = federation.config_paths["member-00"]
    with ExitStack() as stack:
        silent = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(6)]
        refusing = stack.enter_context(socket.socket())
        refusing.bind(("127.0.0.1", 0))
        endpoints = [*map(get_url, [*silent, refusing]), Credentials.load(path).endpoints[0]]
        client = Client(write_config_with_endpoints(path, endpoints))

        version = client.wait_for_version(client.upload(federation.create_update(0)), DEFAULT_TIMEOUT_SECONDS)
        assert client.download_model(version).stem == version.model_digest


def test_call_ends_when_the_only_endpoint_never_answers(create_federation):
    path = create_federation().config_paths["member-00"]
    with socket.create_server(("127.0.0.1", 0)) as silent:
        client = Client(write_config_with_endpoints(path, [get_url(silent)]), retry_timeout_seconds=1)
        with pytest.raises(UnavailableError, match=get_url(silent)):
            client.get_status()


def test_nodes_of_another_cluster_are_not_trusted(cluster, create_federation):
    other_urls = [node.config.url for node in cluster.nodes.values()]
    client = Client(write_config_with_endpoints(create_federation().config_paths["member-00"], other_urls))

    with pytest.raises(FedmergeError, match="ca_certificate") as error:
        client.get_status()
    assert error.value.code == "untrusted_certificate"


def test_forked_processes_do_not_share_connections(create_federation):
    federation = create_federation(1)
    for _ in range(4):
        federation.run_round()
    program = """
import multiprocessing, sys, fedmerge, psutil

def list_local_ports():
    return {connection.laddr.port for connection in psutil.Process().net_connections()}

def get_version_number(number):
    return client.get_version(number).number, bool(list_local_ports() - inherited)

client = fedmerge.Client(sys.argv[1])
client.get_status()
inherited = list_local_ports()
with multiprocessing.get_context("fork").Pool(4) as pool:
    assert pool.map(get_version_number, [1, 2, 3, 4]) == [(1, True), (2, True), (3, True), (4, True)]
"""
    subprocess.run([sys.executable, "-c", program, federation.config_paths["member-00"]], check=True)
