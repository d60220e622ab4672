"""A connection pool whose abandoned requests stop using the link at once."""

import asyncio
import socket
import struct
from contextlib import suppress
from typing import Any

import aiohttp
from aiohttp.connector import Connection

_ZERO_LINGER = struct.pack("ii", 1, 0)  # With this SO_LINGER, closing a socket sends a reset.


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


def _reset_if_closing(transport: asyncio.Transport) -> None:
    if transport.is_closing() and (raw_socket := transport.get_extra_info("socket")) is not None:
        with suppress(OSError):  # The connection has ended already.
            raw_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _ZERO_LINGER)
        transport.abort()
