"""One connection in a relay process: TLS on a TCP socket, and plaintext on a Unix socket to the node.

The first bytes to the node are the handshake's result: its length, and then JSON with ``peercert`` or
``error``. A direction reads only after its destination has accepted the previous read, so backpressure passes
through, and a tunnel buffers at most one read per direction.
"""

import json
import selectors
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import cast

RESULT_LENGTH_BYTES = 4

_READ_BYTES = 2**18
_MAX_RECORD_BYTES = 2**14
# All tunnels share these, so they stay in the CPU's cache.
_read_buffer = memoryview(bytearray(_READ_BYTES))
_plaintext_buffer = memoryview(bytearray(_READ_BYTES + 2 * _MAX_RECORD_BYTES))


class _Endpoint:
    """A non-blocking socket, and the bytes that it has not accepted yet."""

    def __init__(self, connection: socket.socket) -> None:
        connection.setblocking(False)
        self.socket = connection
        self.unsent = bytearray()
        self.events = 0
        self.is_readable = True
        self.is_writable = True

    def receive_bytes(self) -> memoryview:
        try:
            byte_count = self.socket.recv_into(_read_buffer)
        except BlockingIOError:
            return _read_buffer[:0]
        except OSError:
            byte_count = 0
        self.is_readable = byte_count > 0
        return _read_buffer[:byte_count]

    def send_bytes(self, data: bytes | memoryview) -> None:
        if data and self.is_writable:
            byte_count = 0 if self.unsent else self._try_send(data)
            self.unsent += memoryview(data)[byte_count:]

    def flush_bytes(self) -> None:
        del self.unsent[: self._try_send(self.unsent)]

    def _try_send(self, data: bytes | bytearray | memoryview) -> int:
        """Return the number of bytes that were sent, or discarded because the connection has ended."""
        try:
            return self.socket.send(data)
        except BlockingIOError:
            return 0
        except OSError:
            self.is_writable = False
            return len(data)


class Tunnel:
    """Ends when one side has ended, and the other has accepted all bytes from it."""

    def __init__(
        self,
        selector: selectors.BaseSelector,
        remote: socket.socket,
        local: socket.socket,
        context: ssl.SSLContext,
        server_hostname: str | None,
    ) -> None:
        self._selector = selector
        self._remote, self._local = _Endpoint(remote), _Endpoint(local)
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_hostname is None, server_hostname)
        self._is_established = False
        self.handle_events(remote, selectors.EVENT_READ)  # A client starts the handshake.

    def handle_events(self, connection: object, events: int) -> None:
        endpoint = self._remote if connection is self._remote.socket else self._local
        if endpoint.socket.fileno() < 0:  # An earlier event of the same poll has closed the tunnel.
            return
        if events & selectors.EVENT_WRITE:
            endpoint.flush_bytes()
        if events & selectors.EVENT_READ:
            try:
                if endpoint is self._remote:
                    self._decrypt_bytes()
                else:
                    self._encrypt_bytes()
            except ssl.SSLError as error:
                self._remote.is_readable = False
                if not self._is_established:
                    self._report_handshake({"error": str(error)})
            self._remote.send_bytes(self._outgoing.read())
        self._update_events()

    def _decrypt_bytes(self) -> None:
        self._incoming.write(self._remote.receive_bytes())
        offset = 0
        try:
            if not self._is_established:
                self._tls.do_handshake()
                self._is_established = True
                self._report_handshake({"peercert": self._tls.getpeercert()})
            read_record = cast("Callable[[int, memoryview], int]", self._tls.read)
            while byte_count := read_record(_MAX_RECORD_BYTES, _plaintext_buffer[offset:]):
                offset += byte_count
            self._remote.is_readable = False  # The peer sent close_notify.
        except ssl.SSLWantReadError:
            pass
        finally:
            self._local.send_bytes(_plaintext_buffer[:offset])

    def _encrypt_bytes(self) -> None:
        if plaintext := self._local.receive_bytes():
            while plaintext:
                plaintext = plaintext[self._tls.write(plaintext) :]
        elif not self._local.is_readable and self._is_established:
            with suppress(ssl.SSLError):  # It sends close_notify, and would wait for the peer's.
                self._tls.unwrap()

    def _report_handshake(self, result: dict[str, object]) -> None:
        document = json.dumps(result).encode()
        self._local.send_bytes(len(document).to_bytes(RESULT_LENGTH_BYTES) + document)

    def _update_events(self) -> None:
        directions = (self._remote, self._local), (self._local, self._remote)
        # Otherwise a node that writes without reading would never notice the failure.
        is_blocked = not self._remote.is_writable and self._local.unsent
        if is_blocked or any(not source.is_readable and not target.unsent for source, target in directions):
            self._close_sockets()
            return
        for endpoint, other in directions:
            # After a failed write, the bytes that the endpoint sent before its end are still read.
            may_read = endpoint.is_readable and other.is_writable and not other.unsent
            events = selectors.EVENT_READ * may_read | selectors.EVENT_WRITE * bool(endpoint.unsent)
            self._select_events(endpoint, events)
        if not (self._remote.events or self._local.events):
            self._close_sockets()

    def _select_events(self, endpoint: _Endpoint, events: int) -> None:
        if events == endpoint.events:
            return
        if not events:
            self._selector.unregister(endpoint.socket)
        elif endpoint.events:
            self._selector.modify(endpoint.socket, events, self)
        else:
            self._selector.register(endpoint.socket, events, self)
        endpoint.events = events

    def _close_sockets(self) -> None:
        for endpoint in (self._remote, self._local):
            self._select_events(endpoint, 0)
            endpoint.socket.close()
