"""A TLS listener for an aiohttp application, with timeouts and limits on its connections.

It accepts the sockets itself, because the event loop's server shows a connection only after its handshake.
Nothing limits the duration of a request: a body is limited by silence, in the code that reads it.
"""

import asyncio
import logging
import resource
import socket
import ssl
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from typing import NoReturn

from aiohttp import web
from aiohttp.typedefs import Handler

from fedmerge.concurrency import cancel_tasks
from fedmerge.node.client_addresses import ClientAddresses
from fedmerge.protocol.timeouts import limit_retransmission_interval
from fedmerge.relay.pool import MIN_BULK_BYTES, RelayPool, start_direct_tls
from fedmerge.relay.transport import RelayedTransport

logger = logging.getLogger(__name__)

MAX_CONNECTION_COUNT = 16_384
# For the TLS handshake, and from then or from a response until the next request's headers are complete.
IDLE_TIMEOUT_SECONDS = 30.0

_LIMIT_FRACTION = 0.75  # Connections per file descriptor, and the connections of one address per connection.
_SEND_TIMEOUT_MILLISECONDS = 60_000  # For sent bytes that the client does not read or acknowledge.
_LISTEN_BACKLOG = 4096
_ACCEPT_BATCH_COUNT = 64
_TCP_ESTABLISHED = 1  # The state is the first byte of Linux's tcp_info.
_ACCEPT_RETRY_SECONDS = 0.1
_SWEEP_INTERVAL_SECONDS = 0.5
# A request buffers about twice this much until its handler reads. ``HttpBody`` avoids copying the rest.
_READ_BUFFER_BYTES = 2**13
_CLOSE_TIMEOUT_SECONDS = 0.25
_DRAIN_STALL_TIMEOUT_SECONDS = 10.0


@asynccontextmanager
async def serve_application(
    application: web.Application,
    address: str,
    port: int,
    ssl_context: ssl.SSLContext,
    client_addresses: ClientAddresses | None = None,
    relays: RelayPool | None = None,
) -> AsyncIterator[None]:
    """With ``relays``, ``ssl_context`` must be one of their contexts."""
    application.middlewares.insert(0, _drain_unread_body)
    if relays:
        application.on_response_prepare.append(partial(_move_bulk_connection, relays))
    runner = web.AppRunner(
        application,
        access_log=None,
        auto_decompress=False,  # Size limits apply to the bytes that are sent.
        keepalive_timeout=IDLE_TIMEOUT_SECONDS,
        read_bufsize=_READ_BUFFER_BYTES,
        shutdown_timeout=_CLOSE_TIMEOUT_SECONDS,
    )
    await runner.setup()
    assert runner.server is not None
    try:
        with _create_socket(address, port) as server_socket:
            listener = _Listener(
                server_socket, runner.server, ssl_context, client_addresses or ClientAddresses(), relays
            )
            try:
                yield
            finally:
                await listener.close()
                # Until its exec, a child process has a copy of the socket that would keep listening.
                server_socket.shutdown(socket.SHUT_RDWR)
    finally:
        await runner.cleanup()


@contextmanager
def limit_send_stall(request: web.Request, timeout_seconds: float) -> Iterator[None]:
    """Let the kernel close the connection once the client has accepted no byte for ``timeout_seconds``."""

    def set_timeout(milliseconds: int) -> None:
        connection = request.get_extra_info("socket")
        if connection is not None and connection.fileno() >= 0:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, milliseconds)

    set_timeout(round(1000 * timeout_seconds))
    try:
        yield
    finally:
        set_timeout(_SEND_TIMEOUT_MILLISECONDS)


@web.middleware
async def _drain_unread_body(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Discard the rest of an unread body while it arrives, because the SDK reads only after it has sent all.

    aiohttp does that for 10 s in all. The connection's reset then hides the response from a slow client.
    """
    response = await handler(request)
    if request.content_length and not request.content.is_eof():
        with suppress(OSError, web.RequestPayloadError):
            await response.prepare(request)
            await response.write_eof()
            while not request.content.is_eof():
                async with asyncio.timeout(_DRAIN_STALL_TIMEOUT_SECONDS):
                    await request.content.readany()
    return response


async def _move_bulk_connection(
    relays: RelayPool, request: web.Request, response: web.StreamResponse
) -> None:
    """A TLS session cannot leave its process, so make the client open another connection."""
    byte_count = max(request.content.total_bytes, response.content_length or 0)
    relays.record_body(byte_count)
    if (
        byte_count >= MIN_BULK_BYTES
        and relays.has_capacity
        and not isinstance(request.transport, RelayedTransport)
    ):
        response.force_close()
        response.headers["Connection"] = "close"


def _create_socket(address: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    server_socket = socket.create_server((address, port), family=family, backlog=_LISTEN_BACKLOG)
    server_socket.setblocking(False)
    # Accepted sockets inherit these options.
    limit_retransmission_interval(server_socket)
    server_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _SEND_TIMEOUT_MILLISECONDS)
    return server_socket


class _Listener:
    """Closes a connection above a limit at once, before it costs a handshake."""

    def __init__(
        self,
        server_socket: socket.socket,
        server: web.Server,
        ssl_context: ssl.SSLContext,
        client_addresses: ClientAddresses,
        relays: RelayPool | None,
    ) -> None:
        self._run_handshake = relays.start_tls if relays else start_direct_tls
        self._socket = server_socket
        self._server = server
        self._ssl_context = ssl_context
        self._client_addresses = client_addresses
        self._loop = asyncio.get_running_loop()
        file_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_count = min(MAX_CONNECTION_COUNT, int(_LIMIT_FRACTION * file_limit))
        self._max_address_count = int(_LIMIT_FRACTION * self._max_count)
        self._addresses: dict[socket.socket, str] = {}
        self._address_counts: Counter[str] = Counter()
        self._is_refusing = False
        self._handshakes: dict[asyncio.Task[None], socket.socket] = {}
        self._tasks = [
            asyncio.create_task(self._accept_connections()),
            asyncio.create_task(self._sweep_connections()),
        ]

    async def close(self) -> None:
        """End the connections that the server does not know yet.

        Cancelling a handshake closes its socket only once a transport reads from it. The client of any other
        would wait for ever.
        """
        for connection in self._handshakes.values():
            with suppress(OSError):  # The connection has ended already.
                connection.shutdown(socket.SHUT_RDWR)
        await cancel_tasks([*self._tasks, *self._handshakes])

    async def _accept_connections(self) -> NoReturn:
        while True:
            try:
                self._admit_connection(*await self._loop.sock_accept(self._socket))
                # With one accept per iteration of a busy event loop, a burst of members would wait.
                for _ in range(_ACCEPT_BATCH_COUNT):
                    self._admit_connection(*self._socket.accept())
            except (BlockingIOError, ConnectionAbortedError):
                pass
            except OSError as error:
                logger.warning("Accepting a connection failed: %s", error)
                await asyncio.sleep(_ACCEPT_RETRY_SECONDS)

    def _admit_connection(self, connection: socket.socket, peer: tuple[str, int]) -> None:
        # After a pause, the backlog is full of these. Their handshakes would delay each later connection
        # beyond its client's timeout, and so keep it full.
        if connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != _TCP_ESTABLISHED:
            connection.close()
            return
        address = peer[0]
        address_count = self._address_counts[address]
        if len(self._addresses) >= self._max_count or address_count >= self._max_address_count:
            if not self._is_refusing:
                message = "Refusing connections: %s has %d of the %d that are open"
                logger.warning(message, address, address_count, len(self._addresses))
            self._is_refusing = True
            connection.close()
            return
        self._addresses[connection] = address
        self._address_counts[address] += 1
        task = asyncio.create_task(self._start_tls(connection, peer))
        self._handshakes[task] = connection
        task.add_done_callback(self._handshakes.pop)

    async def _start_tls(self, connection: socket.socket, peer: tuple[str, int]) -> None:
        try:
            await self._read_proxy_header(connection, peer)
            async with asyncio.timeout(IDLE_TIMEOUT_SECONDS):
                await self._run_handshake(self._server, connection, self._ssl_context)
        except OSError as error:
            logger.debug("A TLS handshake failed: %s", error)

    async def _read_proxy_header(self, connection: socket.socket, peer: tuple[str, int]) -> None:
        try:
            connection.setblocking(False)
            async with asyncio.timeout(IDLE_TIMEOUT_SECONDS):
                await self._client_addresses.read_proxy_header(connection, peer)
        except BaseException:  # No transport owns the socket yet.
            connection.close()
            raise

    async def _sweep_connections(self) -> NoReturn:
        """A transport closes its socket when the connection ends, and offers no callback for that."""
        while True:
            await asyncio.sleep(_SWEEP_INTERVAL_SECONDS)
            self._addresses = {key: value for key, value in self._addresses.items() if key.fileno() >= 0}
            self._address_counts = Counter(self._addresses.values())
            self._is_refusing = False
