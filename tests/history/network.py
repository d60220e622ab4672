"""Partitions on one machine, without privileges.

Nodes listen on ``BIND_ADDRESS``, and a relay process on their advertised address. A partition holds the bytes
between one node and the others, as TCP does while packets are lost. Members still reach every node.
"""

import asyncio
import glob
import multiprocessing
import os
import socket
import struct
from contextlib import suppress
from functools import partial
from pathlib import Path

import uvloop

from fedmerge.cluster.ports import LOOPBACK_ADDRESS
from fedmerge.cluster.provisioning import PORTS_PER_NODE
from fedmerge.metadata.batching import ReadBatcher

BIND_ADDRESS = "127.0.0.2"
OUTBOUND, INBOUND = 1, 2
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY = 4, 20
_POLL_INTERVAL_SECONDS = 0.025


class Network:
    def __init__(self, api_ports):
        context = multiprocessing.get_context("spawn")
        self._partition = context.RawArray("i", 3)  # The directions, and the node's API port and pid.
        self._process = context.Process(target=_run_relay, args=(api_ports, self._partition), daemon=True)
        self._process.start()

    def isolate_node(self, node, directions):
        self._partition[1:] = node.config.api_port, node.pid
        self._partition[0] = directions

    def heal(self):
        self._partition[0] = 0

    def close(self):
        self._process.kill()
        self._process.join()


def _run_relay(api_ports, partition):
    async def serve():
        monitor = _PartitionMonitor(partition)
        for api_port in api_ports:
            for port in range(api_port, api_port + PORTS_PER_NODE):
                handler = partial(_relay_connection, monitor, api_port, port)
                await asyncio.start_server(handler, LOOPBACK_ADDRESS, port, backlog=1024)
        await asyncio.to_thread(multiprocessing.parent_process().join)

    uvloop.run(serve())


def _find_socket_inode(source, destination):
    """Look up one TCP socket with sock_diag(7). Reading /proc/net/tcp takes seconds on a busy machine."""
    addresses = [socket.inet_aton(host) for host, _ in (source, destination)]
    request = struct.pack("BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    request += struct.pack("!HH16s16sIq", source[1], destination[1], *addresses, 0, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(struct.pack("IHHII", 16 + len(request), _SOCK_DIAG_BY_FAMILY, 1, 0, 0) + request)
        message_type, inode = struct.unpack_from("4xH78xI", netlink.recv(4096))
    return inode if message_type == _SOCK_DIAG_BY_FAMILY else None


def list_open_files(pid):
    """Return the link targets of the descriptors of the node ``pid`` and its etcd member."""
    children, targets = [], set()
    for path in glob.glob(f"/proc/{pid}/task/*/children"):  # Each thread lists the processes that it started.
        with suppress(OSError):
            children.append(Path(path).read_text())
    for owner in (pid, *" ".join(children).split()):
        for path in glob.glob(f"/proc/{owner}/fd/*"):
            with suppress(OSError):
                targets.add(os.readlink(path))
    return targets


class _PartitionMonitor:
    """All connections share its scans and polls. One for each would saturate the relay, and cut all links."""

    def __init__(self, partition):
        self.partition = partition
        self.scans = ReadBatcher(self._scan_processes)
        self._poll_lock = asyncio.Lock()

    async def wait_for_change(self, state):
        async with self._poll_lock:
            while self.partition[:] == state:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _scan_processes(self, pids):
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        return {pid: list_open_files(pid) for pid in set(pids)}


async def _relay_connection(monitor, api_port, port, client_reader, client_writer):
    is_client_by_pid = {}

    async def is_blocked(is_request, directions, isolated_api_port, pid):
        if not directions or port == api_port:
            return False
        if pid not in is_client_by_pid:
            inode = _find_socket_inode(client_writer.get_extra_info("peername"), (LOOPBACK_ADDRESS, port))
            is_client_by_pid[pid] = f"socket:[{inode}]" in (await monitor.scans.submit_request(pid))[pid]
        is_client = is_client_by_pid[pid]
        if is_client == (api_port == isolated_api_port):
            return False
        return directions & (OUTBOUND if is_client == is_request else INBOUND)

    async def copy_bytes(reader, writer, is_request):
        with suppress(OSError, RuntimeError):  # uvloop raises the latter for a closed transport.
            while True:
                data = await reader.read(2**16)
                while await is_blocked(is_request, *(state := monitor.partition[:])):
                    await monitor.wait_for_change(state)
                if not data:
                    break
                writer.write(data)
                await writer.drain()
        writer.close()

    with suppress(OSError):
        server_reader, server_writer = await asyncio.open_connection(BIND_ADDRESS, port)
        await asyncio.gather(
            copy_bytes(client_reader, server_writer, True), copy_bytes(server_reader, client_writer, False)
        )
    client_writer.close()
