"""A waiting member receives heartbeats instead of sending health probes."""

import json
import math
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from unittest.mock import patch

import pytest
import urllib3

from fedmerge import Client
from fedmerge.client.connection import Endpoint
from fedmerge.client.failover import EndpointSelector
from fedmerge.errors import AuthenticationError
from fedmerge.formats.credentials import Credentials
from fedmerge.protocol.messages import HEARTBEATS_HEADER, MAX_WAIT_SECONDS
from tests.support.cluster import FaultCluster
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


@contextmanager
def record_heartbeat_urls():
    """Yield the list of nodes that have begun to send heartbeats, with an entry per request."""
    urls, read_response = [], Endpoint._read_deferred_response

    def record_url(endpoint, stream):
        urls.append(endpoint.url)
        return read_response(endpoint, stream)

    with patch.object(Endpoint, "_read_deferred_response", record_url):
        yield urls


def start_wait(federation, wait_seconds, headers):
    credentials = Credentials.load(federation.config_paths["member-00"])
    pool = urllib3.PoolManager(ssl_context=ssl.create_default_context(cadata=credentials.ca_certificate))
    return pool.request(
        "GET",
        f"{credentials.endpoints[0]}/v1/federations/{federation.name}/versions/latest",
        fields={"wait": wait_seconds, "newer_than": 0},
        headers={"Authorization": f"Bearer {credentials.token}", **headers},
        preload_content=False,
    )


def test_response_follows_the_heartbeats_only_on_request(create_federation):
    federation = create_federation(1)
    with start_wait(federation, 2, {}) as response:
        assert HEARTBEATS_HEADER not in response.headers
        assert response.read().startswith(b"{")
    with start_wait(federation, MAX_WAIT_SECONDS, {HEARTBEATS_HEADER: "1"}) as response:
        assert (response.headers[HEARTBEATS_HEADER], response.read(2)) == ("1", b"\n\n")
        federation.run_round()
        deferred = json.loads(response.read())
    with start_wait(federation, 0, {HEARTBEATS_HEADER: "1"}) as response:
        assert (deferred["status"], deferred["body"]) == (200, response.read().decode())
        assert deferred["headers"]["Cache-Control"] == response.headers["Cache-Control"]


def test_waiting_member_sends_no_probe(create_federation, monkeypatch):
    probe_interval_seconds = 5  # A heartbeat that the machine's load delays starts no probe.
    monkeypatch.setattr("fedmerge.client.failover._PROBE_INTERVAL_SECONDS", probe_interval_seconds)
    federation = create_federation(2)
    client, other = federation.clients.values()
    receipt = client.upload(federation.create_update(0))
    with patch.object(EndpointSelector, "_start_probe") as start_probe, ThreadPoolExecutor() as pool:
        waiting = pool.submit(client.wait_for_version, receipt, DEFAULT_TIMEOUT_SECONDS)
        time.sleep(probe_interval_seconds + 1)
        probe_count = start_probe.call_count
        other.upload(federation.create_update(1))
        assert (waiting.result().number, probe_count) == (1, 0)


def test_refusal_after_heartbeats_keeps_its_type(create_federation, tmp_path):
    federation = create_federation(2)
    client = federation.clients["member-00"]
    receipt = client.upload(federation.create_update(0))
    with record_heartbeat_urls() as urls, ThreadPoolExecutor() as pool:
        waiting = pool.submit(client.wait_for_version, receipt, DEFAULT_TIMEOUT_SECONDS)
        wait_until(lambda: urls, "the first heartbeat")
        federation.operator.rotate_token("member-00", tmp_path / "rotated")
        with pytest.raises(AuthenticationError):
            waiting.result()


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_waiting_member_leaves_a_node_whose_heartbeats_end(cluster, tmp_path, monkeypatch, fault):
    monkeypatch.setattr("fedmerge.client.transport._STALL_TIMEOUT_SECONDS", math.inf)
    federation = start_federation(cluster, tmp_path, 2)
    client, other = map(Client, federation.config_paths.values())
    receipt = client.upload(federation.create_update(0))
    with record_heartbeat_urls() as urls, ThreadPoolExecutor() as pool:
        waiting = pool.submit(client.wait_for_version, receipt, 2 * DEFAULT_TIMEOUT_SECONDS)
        wait_until(lambda: urls, "the first heartbeat")
        node = next(node for node in cluster.nodes.values() if node.config.url == urls[0])
        getattr(cluster, fault)(node.name)
        try:
            wait_until(lambda: urls[-1] != urls[0], "a heartbeat of another node")
            other.upload(federation.create_update(1))
            assert waiting.result().number == 1
        finally:
            node.start()
            cluster.wait_until_ready()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with FaultCluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster
