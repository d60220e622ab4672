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


async def test_write_fails_at_the_stall_timeout_if_large_packets_are_dropped(start_cluster, monkeypatch):
    create_server = socket.create_server
    monkeypatch.setattr(socket, "create_server", lambda address: drop_large_packets(create_server(address)))
    cluster = await start_cluster(node_count=2, stall_timeout_seconds=0.5)
    write = asyncio.create_task(cluster.get_storage("node0").store_bytes(bytes(MAX_PACKET_BYTES + 1000)))
    for _ in range(300):  # 3 s in steps, so that a stall of the nodes' event loop counts as one step.
        await asyncio.wait([write], timeout=0.01)
    assert not write.cancel()
    with pytest.raises(UnavailableError) as raised:
        await write
    assert raised.value.code == "insufficient_replicas" and "MTU" in raised.value.message


async def test_write_to_a_slow_disk_outlasts_the_timeout_of_a_probe(start_cluster):
    cluster = await start_cluster(node_count=2, stall_timeout_seconds=15)
    cluster.stalled_names.add("node1")
    write = asyncio.create_task(cluster.get_storage("node0").store_bytes(bytes(2 * MAX_PACKET_BYTES)))
    await asyncio.wait([write], timeout=7)
    cluster.stalled_names.clear()
    assert (await write).replicas == (("node0", "node1"),)
