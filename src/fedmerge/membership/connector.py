"""A connection pool whose abandoned requests stop using the link at once."""

import asyncio
import socket
import struct
from contextlib import suppress
from functools import partial
from typing import Any

import aiohappyeyeballs
import aiohttp
from aiohttp.client_proto import ResponseHandler
from aiohttp.connector import Connection
from aiohttp.tracing import Trace

from fedmerge.relay.pool import RelayPool

_ZERO_LINGER = struct.pack("ii", 1, 0)  # With this SO_LINGER, closing a socket sends a reset.
_NEXT_ADDRESS_SECONDS = 0.25  # As in aiohttp.


class ResettingConnector(aiohttp.TCPConnector):
    """Resets each connection that aiohttp closes instead of reusing it.

    A graceful close first sends all buffered bytes, and then receives the rest of the response. On a slow
    link that takes minutes, and delays heartbeats and etcd's messages.
    """

    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        connection = await super().connect(*arguments, **options)
        if (transport := connection.transport) is not None:
            loop = asyncio.get_running_loop()

            def schedule_reset() -> None:  # aiohttp runs the callback before it closes the transport.
                loop.call_soon(_reset_if_closing, transport)

            connection.add_callback(schedule_reset)
        return connection


class RelayedConnector(ResettingConnector):
    """Its connections use ``relays``, if those have capacity."""

    def __init__(self, relays: RelayPool) -> None:
        super().__init__(ssl=relays.contexts["client"], limit=0)
        self._relays = relays

    async def _create_connection(
        self, req: aiohttp.ClientRequest, traces: list[Trace], timeout: aiohttp.ClientTimeout
    ) -> ResponseHandler:
        """The method that aiohttp's documentation names for subclasses."""
        assert req.url.raw_host and req.url.port
        host, context = req.url.raw_host, self._relays.contexts["client"]
        create_protocol = partial(ResponseHandler, asyncio.get_running_loop())
        try:
            async with asyncio.timeout(timeout.sock_connect):
                connection = await _connect_socket(host, req.url.port)
                return await self._relays.start_tls(create_protocol, connection, context, host.rstrip("."))
        except TimeoutError:
            raise
        except OSError as error:
            raise aiohttp.ClientConnectorError(req.connection_key, error) from error


async def _connect_socket(host: str, port: int) -> socket.socket:
    addresses = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
    return await aiohappyeyeballs.start_connection(addresses, happy_eyeballs_delay=_NEXT_ADDRESS_SECONDS)


def _reset_if_closing(transport: asyncio.Transport) -> None:
    if transport.is_closing() and (raw_socket := transport.get_extra_info("socket")) is not None:
        with suppress(OSError):  # The connection has ended already.
            raw_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _ZERO_LINGER)
        transport.abort()
