"""A node's relay processes. See docs/internals/transfers.md."""

import asyncio
import errno
import fcntl
import json
import logging
import os
import resource
import socket
import ssl
import subprocess
import sys
import termios
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import TypeVar

from fedmerge.relay.contexts import TLS_ROLES, create_context
from fedmerge.relay.transport import CopyThreads, RelayedTransport
from fedmerge.relay.tunnel import RESULT_LENGTH_BYTES

logger = logging.getLogger(__name__)

MIN_BULK_BYTES = 2**19
"""A body of this size counts towards ``START_BYTES``, and its connection moves to a relay."""
START_BYTES = 2**25
"""A node of small models starts no process. Its loop moves this much in the time of their start."""

_MAX_PROCESS_COUNT = 8
_MAX_TUNNEL_COUNT = 4096  # Bounds the kernel's memory for the Unix sockets.
_TUNNELS_PER_FILE = 1 / 8  # A tunnel needs a second descriptor, out of those that the listener leaves.
_SEND_BUFFER_BYTES = 2**18  # Linux doubles it. More would hide a slow link's progress from the node.
_RESTART_INTERVAL_SECONDS = 1.0
_EXIT_TIMEOUT_SECONDS = 1.0
_UNREAD_TIMEOUT_SECONDS = (
    10.0  # A process that reads none of its waiting connections for this long is killed.
)

_Protocol = TypeVar("_Protocol", bound=asyncio.Protocol)


class _Relay:
    """One process, which is started again by the first connection after its end."""

    def __init__(self, file_descriptors: list[int]) -> None:
        self._file_descriptors = file_descriptors
        self._process: subprocess.Popen[bytes] | None = None
        self._control: socket.socket | None = None
        self._next_start_time = 0.0
        self._unread_bytes = 0  # In the control socket, after the last message.
        self._last_progress_time = 0.0

    def ensure_process(self) -> bool:
        """Return False if the process cannot start now."""
        if self._control and self._process and self._process.poll() is not None:
            logger.warning("A relay process ended with status %d", self._process.returncode)
            self.request_exit()
        if self._control is None and time.monotonic() >= self._next_start_time:
            self._next_start_time = time.monotonic() + _RESTART_INTERVAL_SECONDS
            try:
                self._start_process()
            except OSError as error:
                logger.warning("Starting a relay process failed: %s", error)
                self.request_exit()
        return self._control is not None

    def send_connection(self, message: bytes, descriptors: list[int]) -> None:
        """Raise ``OSError`` if the process has just ended, is stalled, or has hundreds of unread messages."""
        assert self._control is not None
        assert self._process is not None
        unread_bytes = _count_unread_bytes(self._control)
        if unread_bytes == 0 or unread_bytes < self._unread_bytes:
            self._last_progress_time = time.monotonic()
        elif time.monotonic() - self._last_progress_time > _UNREAD_TIMEOUT_SECONDS:
            self._process.kill()
            raise ProcessLookupError(errno.ESRCH, "The relay process has stopped reading its connections.")
        socket.send_fds(self._control, [message], descriptors)
        self._unread_bytes = _count_unread_bytes(self._control)

    def _start_process(self) -> None:
        paths = map(_format_path, self._file_descriptors)
        self._control, child_control = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._control.setblocking(False)
        with child_control:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", f"{__package__}.process", *paths],
                stdin=child_control.fileno(),
                stdout=subprocess.DEVNULL,
                pass_fds=self._file_descriptors,
            )

    def request_exit(self) -> None:
        if self._control is not None:
            self._control.close()
            self._control = None

    def wait_for_exit(self) -> None:
        if self._process is not None:
            with suppress(subprocess.TimeoutExpired):
                self._process.wait(_EXIT_TIMEOUT_SECONDS)
            self._process.kill()
            self._process.wait()


class RelayPool:
    """Starts one process per two of ``thread_count``, after ``START_BYTES`` of bulk transfers.

    The files are read once. A later process must present the certificate that the node has registered.
    """

    def __init__(self, ca_file: Path, identity_file: Path, thread_count: int) -> None:
        self._file_descriptors = [_copy_to_memory(ca_file), _copy_to_memory(identity_file)]
        ca_path, identity_path = map(_format_path, self._file_descriptors)
        self.contexts = {role: create_context(role, ca_path, identity_path) for role in TLS_ROLES}
        process_count = min(thread_count // 2, _MAX_PROCESS_COUNT)
        self._relays = [_Relay(self._file_descriptors) for _ in range(process_count)]
        file_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_tunnel_count = min(_MAX_TUNNEL_COUNT, _TUNNELS_PER_FILE * file_limit)
        self._tunnels: set[socket.socket] = set()
        self._threads = CopyThreads()
        self._bulk_byte_count = 0

    @property
    def is_started(self) -> bool:
        return bool(self._relays) and self._bulk_byte_count >= START_BYTES

    @property
    def has_capacity(self) -> bool:
        return self.is_started and len(self._tunnels) < self._max_tunnel_count

    def record_body(self, byte_count: int) -> None:
        if byte_count >= MIN_BULK_BYTES and not self.is_started:
            self._bulk_byte_count += byte_count
            if self.is_started:
                for relay in self._relays:
                    relay.ensure_process()

    async def start_tls(
        self,
        create_protocol: Callable[[], _Protocol],
        connection: socket.socket,
        context: ssl.SSLContext,
        server_hostname: str | None = None,
    ) -> _Protocol:
        """Serve ``connection`` through a relay, or else on the event loop. Close it after a failure.

        ``context`` is one of ``contexts``. The caller limits the duration.
        """
        local = self._open_tunnel(connection, context, server_hostname) if self.has_capacity else None
        if local is None:
            return await start_direct_tls(create_protocol, connection, context, server_hostname)
        self._tunnels.add(connection)

        def close_connection() -> None:
            self._tunnels.discard(connection)
            connection.close()

        try:
            extra = {"peername": connection.getpeername(), "sockname": connection.getsockname()}
            extra |= {"socket": connection, "sslcontext": context, "peercert": await _read_certificate(local)}
        except BaseException:
            close_connection()
            local.close()
            raise
        protocol = create_protocol()
        RelayedTransport(local, protocol, extra, self._threads, close_connection)
        return protocol

    def _open_tunnel(
        self, connection: socket.socket, context: ssl.SSLContext, server_hostname: str | None
    ) -> socket.socket | None:
        self._relays.append(relay := self._relays.pop(0))
        if not relay.ensure_process():
            return None
        (role,) = (role for role, known_context in self.contexts.items() if known_context is context)
        with suppress(OSError), ExitStack() as stack:
            local, relayed = map(stack.enter_context, socket.socketpair())
            for end in (local, relayed):
                end.setblocking(False)
                end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            message = json.dumps([role, server_hostname]).encode()
            relay.send_connection(message, [connection.fileno(), relayed.fileno()])
            relayed.close()
            stack.pop_all()
            return local
        return None

    async def close(self) -> None:
        relays, self._relays = self._relays, []
        for relay in relays:
            relay.request_exit()
        for descriptor in self._file_descriptors:
            os.close(descriptor)
        if self._bulk_byte_count >= START_BYTES:
            await asyncio.gather(*(asyncio.to_thread(relay.wait_for_exit) for relay in relays))


async def start_direct_tls(
    create_protocol: Callable[[], _Protocol],
    connection: socket.socket,
    context: ssl.SSLContext,
    server_hostname: str | None = None,
) -> _Protocol:
    """Like ``RelayPool.start_tls``, always on the event loop."""
    loop = asyncio.get_running_loop()
    if server_hostname is None:
        return (await loop.connect_accepted_socket(create_protocol, connection, ssl=context))[1]
    return (
        await loop.create_connection(
            create_protocol, sock=connection, ssl=context, server_hostname=server_hostname
        )
    )[1]


async def _read_certificate(local: socket.socket) -> object:
    """Wait for the relay's handshake, and return the peer's certificate, if any."""
    length = int.from_bytes(await _receive_exactly(local, RESULT_LENGTH_BYTES))
    result = json.loads(await _receive_exactly(local, length))
    if "error" in result:
        raise ConnectionAbortedError(errno.ECONNABORTED, result["error"])
    return result["peercert"]


async def _receive_exactly(connection: socket.socket, byte_count: int) -> bytes:
    content = b""
    while len(content) < byte_count:
        if not (piece := await asyncio.get_running_loop().sock_recv(connection, byte_count - len(content))):
            raise ConnectionResetError(errno.ECONNRESET, "The connection ended during the TLS handshake.")
        content += piece
    return content


def _count_unread_bytes(connection: socket.socket) -> int:
    """Return the kernel's memory for the messages that the peer of a Unix socket has not read."""
    return int.from_bytes(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def _copy_to_memory(path: Path) -> int:
    content, descriptor = path.read_bytes(), os.memfd_create(path.name)
    os.write(descriptor, content)
    return descriptor


def _format_path(descriptor: int) -> str:
    return f"/proc/self/fd/{descriptor}"
