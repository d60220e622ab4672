"""A starting node replaces its listener. An orphaned connection would hang while health probes succeed."""

import asyncio
import gc
import socket
import ssl
import struct
from contextlib import ExitStack, suppress

import pytest
from aiohttp import web

from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.cluster.ports import LOOPBACK_ADDRESS, reserve_free_ports
from fedmerge.node.listener import IDLE_TIMEOUT_SECONDS, serve_application


@pytest.fixture
def disabled_garbage_collection():
    """A collection also closes an orphaned socket, but a node can run for minutes without a full one."""
    gc.disable()
    yield
    gc.enable()


@pytest.mark.anyio
@pytest.mark.parametrize("iteration_count", range(8))
async def test_closing_ends_connections_at_every_stage_of_their_admission(
    tmp_path, disabled_garbage_collection, iteration_count
):
    tls = CertificateAuthority.create().issue_certificate("node", LOOPBACK_ADDRESS, tmp_path)
    with ExitStack() as stack:
        ports = reserve_free_ports()
        stack.callback(ports.release)
        address = (LOOPBACK_ADDRESS, ports.port)
        async with serve_application(web.Application(), *address, tls.create_api_context()):
            await asyncio.sleep(0)
            clients = [stack.enter_context(socket.create_connection(address)) for _ in range(3)]
            for _ in range(iteration_count):
                await asyncio.sleep(0)
        for client in clients:
            client.settimeout(IDLE_TIMEOUT_SECONDS / 2)
            with suppress(ConnectionResetError):
                assert await asyncio.to_thread(client.recv, 1) == b""


@pytest.mark.anyio
async def test_connections_that_were_closed_in_the_backlog_cost_no_handshake(tmp_path):
    """A node that resumes after a pause finds thousands of them before the first one that still waits."""
    tls = CertificateAuthority.create().issue_certificate("node", LOOPBACK_ADDRESS, tmp_path)
    server_context, server_names = tls.create_api_context(), []
    server_context.sni_callback = lambda connection, name, context: server_names.append(name)

    def send_client_hello(name):
        outgoing = ssl.MemoryBIO()
        with suppress(ssl.SSLWantReadError):
            ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(
                ssl.MemoryBIO(), outgoing, False, name
            ).do_handshake()
        client = stack.enter_context(socket.create_connection((LOOPBACK_ADDRESS, ports.port)))
        client.sendall(outgoing.read())
        return client

    with ExitStack() as stack:
        ports = reserve_free_ports()
        stack.callback(ports.release)
        async with serve_application(web.Application(), LOOPBACK_ADDRESS, ports.port, server_context):
            for _ in range(20):
                client = send_client_hello("closed")
                client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 60))
                client.close()  # Returns once the server's kernel has acknowledged it.
            assert await asyncio.to_thread(send_client_hello("waiting").recv, 1)
    assert server_names == ["waiting"]
