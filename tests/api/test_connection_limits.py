"""Timeouts and limits of a node's connections. Slow requests that make progress are not affected."""

import json
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from fedmerge.protocol.routes import ROUTES
from tests.api.federation import Federation, create_update
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

IDLE_TIMEOUT_SECONDS = 30
SLOW_REQUEST_SECONDS = IDLE_TIMEOUT_SECONDS + 5
HEALTH_REQUEST = b"GET /v1/health HTTP/1.1\r\nHost: node\r\n\r\n"


def open_socket(config, source_address="127.0.0.1"):
    address = (config.address, config.api_port)
    return socket.create_connection(address, DEFAULT_TIMEOUT_SECONDS, (source_address, 0))


def open_tls(config, source_address="127.0.0.1"):
    context = ssl.create_default_context(cafile=config.tls.ca_file)
    return context.wrap_socket(open_socket(config, source_address), server_hostname=config.address)


def send_slowly(connection, content, duration_seconds):
    for index in range(len(content)):
        connection.sendall(content[index : index + 1])
        time.sleep(duration_seconds / len(content))


def test_stalled_connections_are_closed_and_slow_requests_are_not(shared_cluster, create_federation):
    config, federation = shared_cluster.nodes["node-1"].config, create_federation()

    def wait_for_close(connection, content):
        with connection, suppress(ConnectionError, ssl.SSLError):
            connection.sendall(content)
            while connection.recv(2**16):
                pass

    def send_endless_headers():
        with open_tls(config) as connection, suppress(ConnectionError, ssl.SSLError):
            connection.sendall(HEALTH_REQUEST[:-2] + b"Name: ")
            connection.settimeout(1)
            for _ in range(DEFAULT_TIMEOUT_SECONDS):
                with suppress(TimeoutError):
                    connection.sendall(b"v")
                    assert connection.recv(1) == b""
                    return
            pytest.fail("The connection is still open")

    def format_upload_headers(member, byte_count):
        path = ROUTES["start_upload"].format_path(federation=federation.name)
        token = federation.members[member].credentials.token
        lines = f"POST {path} HTTP/1.1", "Host: node", f"Authorization: Bearer {token}"
        return "\r\n".join([*lines, f"Content-Length: {byte_count}", "", ""]).encode()

    def send_slow_body():
        body = json.dumps(create_update(1).describe().model_dump(mode="json")).encode()
        with open_tls(config) as connection:
            connection.sendall(format_upload_headers("a", len(body)))
            send_slowly(connection, body, SLOW_REQUEST_SECONDS)
            assert connection.recv(12) == b"HTTP/1.1 200"

    def hold_long_poll():
        assert federation.send("get_latest_version", "c", query=f"?wait={SLOW_REQUEST_SECONDS}").status == 200

    stalls = [
        (open_socket(config), b""),
        (open_socket(config), b"\x16\x03\x01"),  # The start of a TLS handshake.
        (open_tls(config), b""),
        (open_tls(config), HEALTH_REQUEST[:20]),
        (open_tls(config), HEALTH_REQUEST),
        (open_tls(config), format_upload_headers("b", 100) + b"{"),
    ]
    with ThreadPoolExecutor(len(stalls) + 3) as pool:
        futures = [pool.submit(wait_for_close, *stall) for stall in stalls]
        futures += map(pool.submit, (send_endless_headers, send_slow_body, hold_long_poll))
        for future in futures:
            future.result()


def is_served(config, source_address):
    with suppress(ConnectionError, ssl.SSLError), open_tls(config, source_address) as connection:
        connection.sendall(HEALTH_REQUEST)
        return connection.recv(12) == b"HTTP/1.1 200"
    return False


@pytest.mark.parametrize("open_connection", [open_socket, open_tls])
def test_connections_are_limited_by_address_and_in_total(start_cluster, tmp_path, open_connection):
    """400 file descriptors allow 300 connections, and 225 from one address."""
    cluster = start_cluster()
    node = cluster.nodes["node-1"]
    node.command[:0] = ["prlimit", "--nofile=400"]
    cluster.restart(node.name)
    with ExitStack() as connections:

        def open_connections(source_address, count):
            for _ in range(count):
                with suppress(ConnectionError, ssl.SSLError):
                    connections.enter_context(open_connection(node.config, source_address))

        def is_refused(source_address, *full_addresses):
            """The node closes idle connections after a timeout, so each call replaces some."""
            for address in full_addresses:
                open_connections(address, 15)
            return not is_served(node.config, source_address)

        open_connections("127.0.0.2", 225)
        wait_until(lambda: is_refused("127.0.0.2", "127.0.0.2"), "the limit of one address")
        assert is_served(node.config, "127.0.0.3")
        open_connections("127.0.0.3", 200)
        assert "Too many open files" not in node.log_path.read_text()
        assert Federation(cluster, tmp_path).members["a"].upload(create_update(1)).round == 1
        wait_until(lambda: is_refused("127.0.0.4", "127.0.0.2", "127.0.0.3"), "the total limit")
    wait_until(lambda: is_served(node.config, "127.0.0.2"))
