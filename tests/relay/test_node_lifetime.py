"""The relays of real nodes."""

import socket
import ssl
from urllib.parse import urlsplit

import psutil
import pytest

from fedmerge import create_mlp_spec
from fedmerge.relay.pool import START_BYTES
from tests.api.federation import Federation, create_update
from tests.support.cluster import is_process_alive, wait_until_stopped
from tests.support.waiting import wait_until

SPEC = create_mlp_spec([2048] * 4)


def list_relays(node):
    children = psutil.Process(node.pid).children()
    return [
        child for child in children if is_process_alive(child) and "fedmerge.relay.process" in child.cmdline()
    ]


def test_relays_carry_uploads_and_follow_their_node(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, thread_count=2)
    first, second = cluster.nodes.values()
    federation = Federation(cluster, tmp_path / "members", quorum=3, spec=SPEC)
    assert not list_relays(first) and not list_relays(second)

    update = create_update(0, spec=SPEC)
    assert sum(array.nbytes for array in update.arrays.values()) > 2 * START_BYTES
    receipt = federation.members["a"].upload(update)
    (first_relay,), (second_relay,) = list_relays(first), list_relays(second)
    body = federation.send("download_update", "a", upload_id=receipt.upload_id).data
    (tmp_path / "update").write_bytes(body)
    assert type(update).load(tmp_path / "update").digest == receipt.digest

    # Only the node stops here, not its process group. Its relay must not complete a handshake for it.
    url, context = urlsplit(first.config.url), ssl.create_default_context(cafile=first.config.tls.ca_file)
    (process := psutil.Process(first.pid)).suspend()
    wait_until_stopped(process)
    with socket.create_connection((url.hostname, url.port)) as connection, pytest.raises(TimeoutError):
        connection.settimeout(0.5)
        context.wrap_socket(connection, server_hostname=url.hostname)
    process.kill()
    wait_until(lambda: not is_process_alive(first_relay), "the relay of the killed node to exit")

    second.stop()
    assert second.exit_code == 0 and not is_process_alive(second_relay)
