"""A listener and a peer client with real relay processes."""

import asyncio
import hashlib
import os
import signal
import ssl
from contextlib import AsyncExitStack, suppress

import numpy as np
import psutil
import pytest
from aiohttp import web

from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.cluster.ports import LOOPBACK_ADDRESS, reserve_free_ports
from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import UnavailableError
from fedmerge.membership.peers import PeerClient, PeerUnreachableError, encode_peer_errors
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.tls import get_peer_identity
from fedmerge.node.executor import channel, messages
from fedmerge.node.listener import limit_send_stall, serve_application
from fedmerge.relay import pool, transport
from fedmerge.relay.bodies import BulkPayload, HttpBody
from fedmerge.relay.pool import MIN_BULK_BYTES, START_BYTES, RelayPool
from fedmerge.relay.transport import RelayedTransport
from fedmerge.storage.streams import StreamScheduler
from tests.support.cluster import is_process_alive
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio

PAYLOAD = memoryview(os.urandom(5 * 2**20 + 17))
UNBUFFERED_BYTES = 2**27  # More than all sockets of a connection hold.


class Node:
    """It sends its requests to itself. The query's ``stall`` is the handler's timeout in seconds."""

    def __init__(self, directory):
        self.authority = CertificateAuthority.create()
        self.tls = self.authority.issue_certificate("node", LOOPBACK_ADDRESS, directory)
        self.relays = RelayPool(self.tls.ca_file, self.tls.identity_file, thread_count=2)
        self.peers = PeerClient(self.relays.contexts["client"], self.relays)
        self.requests, self.outcomes, self.may_read = [], asyncio.Queue(), asyncio.Event()
        self.may_read.set()
        self._earlier_children = set(psutil.Process().children())

    async def start(self, stack):
        ports = reserve_free_ports()
        stack.callback(ports.release)
        stack.push_async_callback(self.relays.close)
        stack.push_async_callback(self.peers.close)
        application = web.Application(middlewares=[encode_peer_errors])
        application.router.add_post("/echo", self._echo_body)
        application.router.add_get("/half", self._send_half)
        application.router.add_get("/endless", self._send_endlessly)
        application.router.add_post("/message", self._echo_message)
        self.address, context = (LOOPBACK_ADDRESS, ports.port), self.relays.contexts["peer_server"]
        await stack.enter_async_context(
            serve_application(application, *self.address, context, relays=self.relays)
        )
        url = f"https://{LOOPBACK_ADDRESS}:{ports.port}"
        self.record = NodeRecord(name="node", host="host", url=url, peer_url=url, disk_id="disk")

    def list_relays(self):
        return list(filter(is_process_alive, set(psutil.Process().children()) - self._earlier_children))

    async def echo_payload(self, payload):
        streams = StreamScheduler(60)
        data = BulkPayload([payload[:7], payload[7:]], streams.iterate_pieces)
        async with self.peers.request(self.record, "POST", "/echo", data=data, is_transfer=True) as response:
            return await streams.read_payload(HttpBody(response), len(payload), "The response")

    async def open_request(self, line, content_length=0):
        reader, writer = await asyncio.open_connection(*self.address, ssl=self.relays.contexts["client"])
        writer.write(f"{line} HTTP/1.1\r\nHost: node\r\nContent-Length: {content_length}\r\n\r\n".encode())
        return reader, writer

    async def _echo_body(self, request):
        is_relayed = isinstance(request.transport, RelayedTransport)
        self.requests.append((is_relayed, request.protocol.peername, get_peer_identity(request)))
        await self.may_read.wait()
        streams = StreamScheduler(float(request.query.get("stall", 60)))
        try:
            payload = await streams.read_payload(HttpBody(request), request.content_length, "The body")
        except (ConnectionError, UnavailableError) as error:
            self.outcomes.put_nowait(error)
            raise
        self.outcomes.put_nowait(hashlib.sha256(payload).digest())
        return web.Response(body=payload)

    async def _echo_message(self, request):
        return await channel.send_message(request, *await channel.read_message(HttpBody(request)))

    async def _send_half(self, request):
        response = web.StreamResponse(headers={"Content-Length": str(2 * len(PAYLOAD))})
        await response.prepare(request)
        await response.write(PAYLOAD)
        await self.may_read.wait()
        return response

    async def _send_endlessly(self, request):
        await (response := web.StreamResponse()).prepare(request)
        try:
            with limit_send_stall(request, 0.5):
                while True:
                    await response.write(PAYLOAD)
        except ConnectionError as error:
            self.outcomes.put_nowait(error)
        return response


@pytest.fixture
async def idle_node(tmp_path):
    async with AsyncExitStack() as stack:
        await (node := Node(tmp_path)).start(stack)
        yield node


@pytest.fixture
async def node(idle_node):
    idle_node.relays.record_body(START_BYTES)
    return idle_node


async def test_processes_start_only_after_bulk_transfers_which_then_move_to_them(idle_node, monkeypatch):
    monkeypatch.setattr(pool, "START_BYTES", 3 * len(PAYLOAD))
    for _ in range(40):
        await idle_node.echo_payload(PAYLOAD[: MIN_BULK_BYTES - 1])
    assert not idle_node.list_relays()
    for _ in range(3):
        assert await idle_node.echo_payload(PAYLOAD) == PAYLOAD
    assert [is_relayed for is_relayed, _, _ in idle_node.requests[-3:]] == [False, False, True]
    assert len(idle_node.list_relays()) == 1


async def test_earlier_connection_ends_after_its_first_bulk_body(idle_node):
    reader, writer = await idle_node.open_request("POST /echo", MIN_BULK_BYTES)
    await wait_until_async(lambda: idle_node.requests)
    idle_node.relays.record_body(START_BYTES)
    writer.write(PAYLOAD[:MIN_BULK_BYTES])
    head, _, body = (await reader.read()).partition(b"\r\n\r\n")
    assert b"Connection: close" in head and body == PAYLOAD[:MIN_BULK_BYTES]


@pytest.mark.parametrize("thread_count", [0, 256])
async def test_bodies_of_any_size_share_one_connection(node, monkeypatch, thread_count):
    monkeypatch.setattr(transport, "_THREAD_COUNT", thread_count)
    for size in (8, len(PAYLOAD), 2**17 - 1, 2**17, 2**20, 2**20 + 2**15 + 1, 100):
        assert await node.echo_payload(PAYLOAD[:size]) == PAYLOAD[:size]
    ((is_relayed, (address, _), identity),) = set(node.requests)
    assert (is_relayed, address, identity) == (True, LOOPBACK_ADDRESS, ("node", node.tls.read_serial()))


async def test_event_loop_reads_only_the_start_of_a_large_body(node, monkeypatch):
    monkeypatch.setattr(transport, "_CALL_TIMEOUT", bytes(len(transport._CALL_TIMEOUT)))  # No timeout.
    deliver_bytes, read_sizes = RelayedTransport._deliver_bytes, []

    def record_read(self):
        read_sizes.append(self._read_size)
        deliver_bytes(self)

    monkeypatch.setattr(RelayedTransport, "_deliver_bytes", record_read)
    payload = memoryview(PAYLOAD.tobytes() * 8)
    assert await node.echo_payload(payload) == payload
    assert sum(read_sizes) < len(payload) / 8


async def test_pipelined_request_is_not_read_into_the_previous_body(node):
    reader, writer = await node.open_request("POST /echo", 2**20)
    writer.write(bytes(PAYLOAD[: 2**20]) + b"POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nab")
    assert await node.outcomes.get() == hashlib.sha256(PAYLOAD[: 2**20]).digest()
    await reader.readexactly(2**20)
    assert await node.outcomes.get() == hashlib.sha256(b"ab").digest()
    writer.transport.abort()


async def test_stalled_body_fails_its_read(node):
    _, writer = await node.open_request("POST /echo?stall=1", len(PAYLOAD))
    writer.write(PAYLOAD[: 2**20])
    assert (await node.outcomes.get()).code == "stream_stalled"
    writer.transport.abort()


async def test_stalled_response_fails_after_the_read_timeout(node):
    node.may_read.clear()
    options = {"read_timeout_seconds": 1, "is_transfer": True}
    with pytest.raises(UnavailableError, match="stalled"):
        async with node.peers.request(node.record, "GET", "/half", **options) as response:
            await StreamScheduler(3600).read_payload(HttpBody(response), 2 * len(PAYLOAD), "The response")
    node.may_read.set()


async def test_message_keeps_its_large_and_small_arrays(node):
    sizes = (3, 2**20 + 1, 0, 2**15, 5, 2**19)
    arrays = {str(index): np.arange(size, dtype=np.int32) + index for index, size in enumerate(sizes)}
    data = BulkPayload([*map(memoryview, channel.encode_message(messages.TaskResult("key"), arrays))])
    async with node.peers.request(node.record, "POST", "/message", data=data) as response:
        message, received = await channel.read_message(HttpBody(response))
    assert message == messages.TaskResult("key")
    np.testing.assert_equal(received, arrays)


async def test_lost_client_fails_the_read_of_its_body(node):
    _, writer = await node.open_request("POST /echo", len(PAYLOAD))
    writer.write(PAYLOAD[: 2**20])
    await wait_until_async(lambda: node.requests)
    writer.transport.abort()
    assert isinstance(await node.outcomes.get(), ConnectionError)


@pytest.mark.parametrize("unread_bytes", [0, 2**22])
async def test_client_that_stops_reading_loses_its_connection(node, unread_bytes):
    _, writer = await node.open_request("GET /endless", unread_bytes)
    writer.write(PAYLOAD[:unread_bytes])
    assert isinstance(await node.outcomes.get(), ConnectionError)
    writer.transport.abort()


async def test_unread_body_stops_its_sender_and_an_abandoned_one_never_completes(node):
    node.may_read.clear()
    data = BulkPayload([memoryview(bytes(UNBUFFERED_BYTES))], StreamScheduler(60).iterate_pieces)
    request = asyncio.create_task(node.peers.request_bytes(node.record, "POST", "/echo", data=data))
    await wait_until_async(lambda: node.requests and data.sent_byte_count > 0)
    await cancel_tasks([request])
    node.may_read.set()
    assert isinstance(await node.outcomes.get(), ConnectionError)
    assert data.sent_byte_count < UNBUFFERED_BYTES / 2


async def test_killed_relay_costs_only_its_connections(node):
    node.may_read.clear()
    request = asyncio.create_task(node.echo_payload(PAYLOAD))
    await wait_until_async(lambda: node.requests)
    (relay,) = node.list_relays()
    relay.kill()
    with pytest.raises(PeerUnreachableError):
        await request
    node.may_read.set()
    await wait_until_async(lambda: not is_process_alive(relay))

    async def is_relayed_again():
        with suppress(PeerUnreachableError):  # The first connection can still reach the ending process.
            assert await node.echo_payload(PAYLOAD) == PAYLOAD
            return node.requests[-1][0]

    await wait_until_async(is_relayed_again)
    assert len(node.list_relays()) == 1


async def test_stopped_relay_is_replaced(node, monkeypatch):
    await node.echo_payload(PAYLOAD)
    (relay,) = node.list_relays()
    relay.suspend()
    monkeypatch.setattr(pool, "_UNREAD_TIMEOUT_SECONDS", 0)

    async def has_ended():
        connections.append(await asyncio.open_connection(*node.address))
        return not is_process_alive(relay)

    connections = []
    await wait_until_async(has_ended)
    for _, writer in connections:
        writer.close()
    monkeypatch.setattr(pool, "_UNREAD_TIMEOUT_SECONDS", float("inf"))

    async def is_relayed_again():
        with suppress(PeerUnreachableError):  # The pooled connection belongs to the earlier process.
            assert await node.echo_payload(PAYLOAD) == PAYLOAD
            return node.requests[-1][0]

    await wait_until_async(is_relayed_again)
    assert len(node.list_relays()) == 1


async def test_idle_relay_is_not_replaced(node, monkeypatch):
    await node.echo_payload(PAYLOAD)
    relays = node.list_relays()
    monkeypatch.setattr(pool, "_UNREAD_TIMEOUT_SECONDS", 0)
    for _ in range(3):
        reader, writer = await node.open_request("POST /echo")
        assert b" 200 " in await reader.readline()
        writer.close()
    assert node.list_relays() == relays


async def test_relay_ignores_the_signals_that_stop_its_node(node):
    await node.echo_payload(PAYLOAD)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        node.list_relays()[0].send_signal(signal_number)
    assert await node.echo_payload(PAYLOAD) == PAYLOAD
    assert len(set(node.requests)) == 1


async def test_relay_presents_the_certificate_that_the_node_started_with(idle_node, tmp_path):
    serial = idle_node.tls.read_serial()
    idle_node.authority.issue_certificate("node", LOOPBACK_ADDRESS, tmp_path)
    idle_node.relays.record_body(START_BYTES)
    await idle_node.echo_payload(PAYLOAD)
    ((is_relayed, _, (_, presented_serial)),) = idle_node.requests
    assert is_relayed and presented_serial == serial != idle_node.tls.read_serial()


async def test_relay_refuses_a_client_without_a_certificate(node):
    context = ssl.create_default_context(cafile=node.tls.ca_file)
    with suppress(OSError):
        reader, writer = await asyncio.open_connection(*node.address, ssl=context)
        writer.write(b"POST /echo HTTP/1.1\r\nHost: node\r\nContent-Length: 0\r\n\r\n")
        assert await reader.read() == b""
    assert not node.requests


async def test_relay_refuses_a_server_of_another_authority(node, tmp_path):
    (tmp_path / "other").mkdir()
    async with AsyncExitStack() as stack:
        await (other := Node(tmp_path / "other")).start(stack)
        node.record = other.record
        with pytest.raises(PeerUnreachableError, match="certificate verify failed"):
            await node.echo_payload(PAYLOAD)


async def test_connections_beyond_the_limit_of_tunnels_use_the_event_loop(node):
    node.relays._max_tunnel_count = 0
    for _ in range(2):
        assert await node.echo_payload(PAYLOAD) == PAYLOAD
    ((is_relayed, _, _),) = set(node.requests)
    assert not is_relayed
