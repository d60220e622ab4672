"""A starting node replaces its listener. An orphaned connection would hang while health probes succeed."""

import asyncio
import gc
import socket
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
