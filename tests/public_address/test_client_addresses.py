"""Only a listed proxy can state a client's address."""

import asyncio
import ipaddress
import socket
from contextlib import asynccontextmanager

import pytest
from aiohttp import web

from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.cluster.ports import reserve_free_ports
from fedmerge.node.client_addresses import ClientAddresses
from fedmerge.node.listener import serve_application
from fedmerge.protocol.public_address import PublicAddress

pytestmark = pytest.mark.anyio

PROXY, OTHER = "127.0.0.5", "127.0.0.6"
TEXT_HEADER = b"PROXY TCP4 192.0.2.1 192.0.2.9 5000 443\r\n"
SIGNATURE = b"\r\n\r\n\x00\r\nQUIT\n"
# An IPv6 connection, followed by an empty extension.
BINARY_HEADER = (
    SIGNATURE + b"\x21\x21\x00\x27" + ipaddress.ip_address("2001:db8::1").packed + bytes(20) + b"\x04\0\0"
)


@asynccontextmanager
async def serve_addresses(directory):
    """Yield a function that returns the address which the server finds for a request."""
    addresses = ClientAddresses(
        PublicAddress(url="https://merge.invalid", proxy_addresses=[PROXY, "10.0.0.0/8"])
    )
    files, ports = (
        CertificateAuthority.create().issue_certificate("a", "127.0.0.1", directory),
        reserve_free_ports(),
    )

    async def get_address(request):
        return web.Response(text=addresses.get_address(request))

    def send_request(source, proxy_header, forwarded):
        with socket.create_connection(("127.0.0.1", ports.port), 60, (source, 0)) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for offset in range(0, len(proxy_header), 7):
                connection.sendall(proxy_header[offset : offset + 7])
            with files.create_client_context().wrap_socket(connection, server_hostname="127.0.0.1") as stream:
                stream.sendall(f"GET / HTTP/1.0\r\nX-Forwarded-For: {forwarded}\r\n\r\n".encode())
                return b"".join(iter(lambda: stream.recv(4096), b"")).split(b"\r\n\r\n")[1].decode()

    application = web.Application()
    application.router.add_get("/", get_address)
    try:
        async with serve_application(
            application, "127.0.0.1", ports.port, files.create_api_context(), addresses
        ):
            yield lambda *arguments: asyncio.to_thread(send_request, *arguments)
    finally:
        ports.release()


@pytest.mark.parametrize(
    ("source", "proxy_header", "forwarded", "expected"),
    [
        (OTHER, b"", "192.0.2.2", OTHER),
        (PROXY, b"", "", PROXY),
        (PROXY, b"", "unknown", PROXY),
        (PROXY, b"", "192.0.2.3, ::ffff:192.0.2.2", "192.0.2.2"),
        (PROXY, b"", "192.0.2.3, 192.0.2.2, 10.1.1.1", "192.0.2.2"),
        (PROXY, TEXT_HEADER, "192.0.2.2", "192.0.2.1"),
        (PROXY, b"PROXY UNKNOWN\r\n", "", PROXY),
        (PROXY, BINARY_HEADER, "192.0.2.2", "2001:db8::1"),
        (PROXY, SIGNATURE + b"\x20\0\0\0", "", PROXY),
    ],
)
async def test_address_is_the_last_one_that_no_listed_proxy_has(
    tmp_path, source, proxy_header, forwarded, expected
):
    async with serve_addresses(tmp_path) as get_address:
        assert await get_address(source, proxy_header, forwarded) == expected


@pytest.mark.parametrize(
    ("source", "proxy_header"),
    [(OTHER, TEXT_HEADER), (PROXY, b"PROXY TCP4 north\r\n"), (PROXY, b"P" * 200), (PROXY, b"\r" * 16)],
)
async def test_connection_with_an_unexpected_or_malformed_header_is_closed(tmp_path, source, proxy_header):
    async with serve_addresses(tmp_path) as get_address:
        with pytest.raises(OSError) as error:
            await get_address(source, proxy_header, "")
        assert not isinstance(error.value, TimeoutError)
        assert await get_address(PROXY, TEXT_HEADER, "") == "192.0.2.1"
