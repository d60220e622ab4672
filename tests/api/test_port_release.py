"""A node binds its API port again while another thread starts etcd, whose process copies all descriptors."""

import socket
import ssl
from contextlib import ExitStack

import psutil
import pytest
from aiohttp import web

from fedmerge.cluster.ports import LOOPBACK_ADDRESS, reserve_free_ports
from fedmerge.node.listener import serve_application


@pytest.mark.anyio
async def test_port_is_free_although_a_copy_of_the_closed_listener_exists():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    with ExitStack() as stack:
        ports = reserve_free_ports()
        stack.callback(ports.release)
        address = (LOOPBACK_ADDRESS, ports.port)
        async with serve_application(web.Application(), *address, context):
            (descriptor,) = (item.fd for item in psutil.Process().net_connections() if item.laddr == address)
            stack.enter_context(socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM))
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(address).close()
        async with serve_application(web.Application(), *address, context):
            socket.create_connection(address).close()
