"""The kernel's measurements of a connection, and the replacement of stale pooled connections."""

import socket
import time

import pytest

from fedmerge.client.connection import _MonitoredSocket
from fedmerge.client.tcp_state import read_tcp_state


def test_state_has_the_idle_time_and_the_round_trip_of_loopback():
    with socket.create_server(("127.0.0.1", 0)) as server:
        start_time = time.monotonic()
        with socket.create_connection(server.getsockname()) as connection, server.accept()[0] as peer:
            peer.send(b"x")
            connection.recv(1)
            time.sleep(0.1)
            state, seconds = read_tcp_state(connection), time.monotonic() - start_time

    assert 0 < state.min_round_trip_seconds < seconds
    assert 0.05 < state.idle_seconds < seconds + 0.05
    assert state.retransmission_seconds >= 0.2
    assert read_tcp_state(connection) is None


def test_state_counts_the_bytes_of_both_directions():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as connection,
        server.accept()[0] as peer,
    ):
        before = read_tcp_state(connection)
        connection.sendall(bytes(300))
        peer.sendall(peer.recv(300, socket.MSG_WAITALL)[:50])
        connection.recv(50, socket.MSG_WAITALL)
        state = read_tcp_state(connection)

        assert state.segment_bytes == connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
    assert state.byte_count - before.byte_count == 350


def test_connection_starts_with_a_large_receive_buffer_and_reads_single_bytes(create_federation, monkeypatch):
    client, options, send = create_federation().clients["member-00"], set(), _MonitoredSocket.send

    def record_options(connection, *arguments):
        names = socket.SO_RCVBUF, socket.SO_RCVLOWAT
        options.add(tuple(connection.getsockopt(socket.SOL_SOCKET, name) for name in names))
        return send(connection, *arguments)

    monkeypatch.setattr(_MonitoredSocket, "send", record_options)
    client.get_status()

    assert options and all(size >= 2**21 and minimum == 1 for size, minimum in options)


@pytest.mark.parametrize("limit_name", ["_MAX_IDLE_SECONDS", "_MAX_RETRANSMISSION_SECONDS"])
def test_stale_connection_is_not_reused(create_federation, monkeypatch, limit_name):
    client = create_federation().clients["member-00"]
    client.get_status()
    sockets, send = [], _MonitoredSocket.send

    def record_socket(connection, data, *arguments):
        if b"/status" in bytes(data):
            sockets.append(connection)
        return send(connection, data, *arguments)

    monkeypatch.setattr(_MonitoredSocket, "send", record_socket)
    monkeypatch.setattr(f"fedmerge.client.connection.{limit_name}", 0)
    for _ in range(3):
        client.get_status()

    assert len(set(sockets)) == len(sockets) >= 3
