"""The address of a client behind a trusted proxy, from the PROXY protocol or from ``X-Forwarded-For``.

The protocol is specified in HAProxy's doc/proxy-protocol.txt. Its header precedes the TLS handshake.
"""

import asyncio
import ipaddress
import socket
from contextlib import suppress

from aiohttp import web

from fedmerge.protocol.public_address import PublicAddress

_TEXT_SIGNATURE = b"PROXY "
_BINARY_SIGNATURE = b"\r\n\r\n\x00\r\nQUIT\n"
_MAX_TEXT_HEADER_BYTES = 107
_BINARY_PROXY_COMMAND = 0x21  # Version 2. A health check has the command LOCAL, and no address.
_ADDRESS_BYTES_BY_FAMILY = {0x11: 4, 0x21: 16}  # TCP over IPv4 and over IPv6.


class ClientAddresses:
    def __init__(self, public_address: PublicAddress | None = None) -> None:
        self._proxy_networks = public_address.proxy_addresses if public_address else ()
        # By the proxy's address and port. The next connection from that port replaces an entry.
        self._source_addresses: dict[tuple[str, int], str] = {}

    async def read_proxy_header(self, connection: socket.socket, peer: tuple[str, int]) -> None:
        """Consume the header, if a trusted proxy sends one. Raise ``ConnectionError`` if it is malformed."""
        if not self._is_proxy(peer[0]):
            return
        self._source_addresses.pop(peer[:2], None)
        first_byte = await _peek_byte(connection)  # That of a TLS handshake is 0x16.
        if first_byte not in (_TEXT_SIGNATURE[:1], _BINARY_SIGNATURE[:1]):
            return
        read_header = _read_text_header if first_byte == _TEXT_SIGNATURE[:1] else _read_binary_header
        try:
            if source := await read_header(connection):
                self._source_addresses[peer[:2]] = _normalize_address(source)
        except ValueError as error:
            raise ConnectionAbortedError(f"The PROXY header of {peer[0]} is malformed: {error}") from None

    def get_address(self, request: web.Request) -> str | None:
        """Follow the chain of proxies from its end, because a client can write its start."""
        address = request.remote
        if address is None or not self._proxy_networks:
            return address
        if isinstance(peer := request.protocol.peername, tuple):  # It is cached, so it outlasts the socket.
            address = self._source_addresses.get(peer[:2], address)
        with suppress(ValueError):
            for hop in reversed(",".join(request.headers.getall("X-Forwarded-For", ())).split(",")):
                if not self._is_proxy(address):
                    break
                address = _normalize_address(hop.strip())
        return address

    def _is_proxy(self, address: str) -> bool:
        return any(ipaddress.ip_address(address) in network for network in self._proxy_networks)


def _normalize_address(source: str | bytes) -> str:
    """A proxy on a dual-stack socket reports an IPv4 client as an IPv6 address."""
    address = ipaddress.ip_address(source.partition("%")[0] if isinstance(source, str) else source)
    return str(getattr(address, "ipv4_mapped", None) or address)


async def _read_text_header(connection: socket.socket) -> str | None:
    line = b""
    while not line.endswith(b"\r\n"):
        if len(line) == _MAX_TEXT_HEADER_BYTES:
            raise ValueError(f"no line end within {_MAX_TEXT_HEADER_BYTES} bytes")
        line += await _read_exactly(connection, 1)
    if not line.startswith(_TEXT_SIGNATURE):
        raise ValueError("wrong signature")
    _, family, *fields = line.decode("ascii").split()
    return fields[0] if fields and family in ("TCP4", "TCP6") else None


async def _read_binary_header(connection: socket.socket) -> bytes | None:
    header = await _read_exactly(connection, len(_BINARY_SIGNATURE) + 4)
    if not header.startswith(_BINARY_SIGNATURE):
        raise ValueError("wrong signature")
    command, family = header[-4:-2]
    payload = await _read_exactly(connection, int.from_bytes(header[-2:]))
    if command != _BINARY_PROXY_COMMAND or family not in _ADDRESS_BYTES_BY_FAMILY:
        return None
    return payload[: _ADDRESS_BYTES_BY_FAMILY[family]]


async def _read_exactly(connection: socket.socket, byte_count: int) -> bytes:
    """Read no byte of the TLS handshake that follows."""
    content = b""
    while len(content) < byte_count:
        await _peek_byte(connection)
        content += connection.recv(byte_count - len(content))
    return content


async def _peek_byte(connection: socket.socket) -> bytes:
    loop = asyncio.get_running_loop()
    while True:
        with suppress(BlockingIOError):
            if content := connection.recv(1, socket.MSG_PEEK):
                return content
            raise ConnectionResetError("The proxy closed the connection.")
        is_readable = asyncio.Event()
        loop.add_reader(connection, is_readable.set)
        try:
            await is_readable.wait()
        finally:
            loop.remove_reader(connection)
