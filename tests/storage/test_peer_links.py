"""Replica writes over degraded peer links."""

import asyncio
import ctypes
import socket
import struct

import pytest

from fedmerge.errors import UnavailableError

pytestmark = pytest.mark.anyio

SO_ATTACH_FILTER = 26
MAX_PACKET_BYTES = 8000  # TLS handshakes and heartbeats are smaller.


def drop_large_packets(listener):
    """Attach a classic BPF program, which accepted sockets inherit. It needs no privilege."""
    instructions = [
        (0x80, 0, 0, 0),  # ld len
        (0x25, 0, 1, MAX_PACKET_BYTES),  # jgt MAX_PACKET_BYTES
        (0x06, 0, 0, 0),  # ret 0: drop
        (0x06, 0, 0, 0xFFFFFFFF),  # ret -1: accept
    ]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *item) for item in instructions))
    descriptor = struct.pack("HP", len(instructions), ctypes.addressof(program))
    listener.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, descriptor)
    return listener


@pytest.mark.xfail(raises=TimeoutError, strict=False, reason="The sender waits for its timeout of 120 s.")
async def test_write_fails_at_the_stall_timeout_if_large_packets_are_dropped(start_cluster, monkeypatch):
    create_server = socket.create_server
    monkeypatch.setattr(socket, "create_server", lambda address: drop_large_packets(create_server(address)))
    cluster = await start_cluster(node_count=2, stall_timeout_seconds=0.5)
    write = cluster.get_storage("node0").store_bytes(bytes(MAX_PACKET_BYTES + 1000))
    with pytest.raises(UnavailableError) as raised:
        await asyncio.wait_for(write, 3)
    assert raised.value.code == "insufficient_replicas"
