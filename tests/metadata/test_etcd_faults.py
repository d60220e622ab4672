"""The etcd backend behind relays that lose responses or cut one direction of the Raft traffic."""

import asyncio
import ssl
from contextlib import AsyncExitStack, closing, suppress
from functools import partial

import pytest
from aiohttp import test_utils, web
from yarl import URL

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import UnavailableError
from fedmerge.metadata.etcd import INTERNAL_PREFIX, EtcdStore
from fedmerge.metadata.etcd_gateway import MAX_CONCURRENT_CALLS, MAX_CONCURRENT_HANDSHAKES, EtcdGateway
from fedmerge.metadata.store import KeyUnchanged, OutcomeUnknownError, Put
from tests.support.etcd import find_leader, run_voters, wait_for_voters

pytestmark = pytest.mark.anyio

BIND_ADDRESS = "127.0.0.2"


class Relays:
    """Forwards advertised ports to the bind address. Responses from ``silent_ports`` are held."""

    def __init__(self):
        self.silent_ports = set()

    async def relay_connection(self, port, client_reader, client_writer):
        with suppress(OSError):
            server_reader, server_writer = await asyncio.open_connection(BIND_ADDRESS, port)
            await asyncio.gather(
                self._copy_bytes(client_reader, server_writer, None),
                self._copy_bytes(server_reader, client_writer, port),
            )
        client_writer.close()

    async def _copy_bytes(self, reader, writer, port):
        with suppress(OSError, RuntimeError):  # uvloop raises RuntimeError for a closed transport.
            while data := await reader.read(2**16):
                while port in self.silent_ports:
                    await asyncio.sleep(0.05)
                writer.write(data)
        writer.close()


@pytest.fixture
async def cluster(tmp_path):
    async with AsyncExitStack() as stack:
        voters = stack.enter_context(run_voters(tmp_path, bind_address=BIND_ADDRESS))
        voters.relays = Relays()
        for node in voters.nodes.values():
            for port in range(node.config.metadata.port, node.config.metadata.port + 3):
                handler = partial(voters.relays.relay_connection, port)
                stack.callback((await asyncio.start_server(handler, node.config.address, port)).close)
        stack.callback(voters.relays.silent_ports.clear)
        await wait_for_voters(voters)
        yield voters


def connect_to_one_voter(config):
    return EtcdStore(EtcdGateway(config.tls.create_client_context(), lambda: [config.etcd_url]))


async def test_commit_with_a_lost_response_reports_its_true_outcome(cluster):
    config = cluster.nodes["node-1"].config
    async with config.create_store() as store:
        await store.get("key")  # Completes the TLS handshake while responses still pass.
        cluster.relays.silent_ports.add(URL(config.etcd_url).port)
        revision = await store.commit([KeyUnchanged("key", 0)], [Put("key", b"value")])
        assert revision == (await store.get("key")).revision


async def test_outcome_is_unknown_only_if_the_transaction_was_sent(cluster, monkeypatch):
    config = cluster.nodes["node-1"].config
    cluster.kill("node-3")
    stopped_config = cluster.nodes["node-3"].config.model_copy(update={"address": BIND_ADDRESS})
    await wait_for_voters(cluster, "node-1")
    async with connect_to_one_voter(config) as silent, connect_to_one_voter(stopped_config) as refusing:
        await silent.get("key")
        # An attempt that is pending at the timeout counts as sent, so no attempt may start just before it.
        for name in ("_RETRY_DELAY_SECONDS", "_HEDGE_DELAY_SECONDS"):
            monkeypatch.setattr(f"fedmerge.metadata.etcd_gateway.{name}", 3600)
        cluster.relays.silent_ports.add(URL(config.etcd_url).port)
        errors = await asyncio.gather(
            *(store.commit([], [Put("key", b"value")]) for store in (silent, refusing)),
            return_exceptions=True,
        )
    assert all(isinstance(error, UnavailableError) for error in errors)
    assert [isinstance(error, OutcomeUnknownError) for error in errors] == [True, False]


async def test_burst_of_commits_is_queued(cluster):
    async with cluster.nodes["node-1"].config.create_store() as store:
        assert all(
            await asyncio.gather(*(store.commit([], [Put(f"key/{index}", b"")]) for index in range(500)))
        )
        assert len((await store.list_prefix(INTERNAL_PREFIX + "slots/")).entries) <= MAX_CONCURRENT_CALLS


async def test_call_does_not_time_out_while_the_handshake_queue_advances(cluster, monkeypatch):
    """32 handshakes of 0.9 s, four at a time, take longer than the call timeout of 6 s."""
    config = cluster.nodes["node-1"].config

    async def relay_after_delay(reader, writer):
        await asyncio.sleep(0.9)
        await cluster.relays.relay_connection(URL(config.etcd_url).port, reader, writer)

    # A hedge could bypass the queue on an idle connection, which a saturated gateway does not have.
    monkeypatch.setattr("fedmerge.metadata.etcd_gateway._HEDGE_DELAY_SECONDS", 3600)
    with closing(await asyncio.start_server(relay_after_delay, config.address, 0)) as server:
        url = f"https://{config.address}:{server.sockets[0].getsockname()[1]}"
        async with EtcdStore(EtcdGateway(config.tls.create_client_context(), lambda: [url])) as store:
            commits = (store.commit([], [Put(f"key/{index}", b"")]) for index in range(MAX_CONCURRENT_CALLS))
            assert all(await asyncio.gather(*commits))


async def test_burst_of_calls_starts_few_handshakes_with_a_slow_voter(cluster):
    config, writers = cluster.nodes["node-1"].config, []
    server = await asyncio.start_server(lambda _, writer: writers.append(writer), config.address, 0)
    url = f"https://{config.address}:{server.sockets[0].getsockname()[1]}"
    connection_counts = asyncio.Queue()

    def get_urls():
        """The gateway calls this before each further attempt. No call has timed out at the first one."""
        connection_counts.put_nowait(len(writers))
        return [url]

    async with EtcdStore(EtcdGateway(config.tls.create_client_context(), get_urls, url)) as store:
        calls = [asyncio.create_task(store.get("key")) for _ in range(MAX_CONCURRENT_CALLS)]
        connection_count = await connection_counts.get()
        await cancel_tasks(calls)
    for resource in (*writers, server):
        resource.close()
    assert connection_count <= MAX_CONCURRENT_HANDSHAKES


async def test_slower_attempt_of_an_answered_call_keeps_its_connection(cluster):
    config, release, peers = cluster.nodes["node-1"].config, asyncio.Event(), asyncio.Queue()

    async def answer_slowly(request):
        await release.wait()
        peers.put_nowait(request.transport)
        return web.json_response({})

    application = web.Application()
    application.router.add_post("/v3/kv/range", answer_slowly)
    async with AsyncExitStack() as stack:
        runner = web.AppRunner(application)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, config.address, 0).start()
        urls = [f"http://{config.address}:{runner.addresses[0][1]}", config.etcd_url]
        gateway = EtcdGateway(config.tls.create_client_context(), lambda: urls, urls[0])
        await stack.enter_async_context(gateway)
        for _ in range(2):  # The second call gives the server time to see a closed connection.
            await gateway.call("/v3/kv/range", {"key": "AA=="})
        release.set()
        assert await peers.get() is not None


async def test_queued_hedges_skip_the_voters_that_do_not_answer():
    release = asyncio.Event()

    async def answer_unless_paused(request):
        if request.match_info["voter"] != "running":
            await release.wait()
        return web.json_response({})

    application = web.Application()
    application.router.add_post("/{voter}/v3/kv/range", answer_unless_paused)
    async with AsyncExitStack() as stack:
        server = await stack.enter_async_context(test_utils.TestServer(application))
        stack.callback(release.set)
        # Each call trying all four in turn, four calls at a time, would exceed the call timeout.
        urls = [str(server.make_url(f"/{name}")) for name in ("paused-1", "paused-2", "paused-3", "running")]
        gateway = EtcdGateway(ssl.create_default_context(), lambda: urls, urls[0])
        await stack.enter_async_context(gateway)
        calls = [gateway.call("/v3/kv/range", {}) for _ in range(MAX_CONCURRENT_CALLS)]
        assert await asyncio.gather(*calls, return_exceptions=True) == [{}] * MAX_CONCURRENT_CALLS


async def test_queued_commits_fail_unsent_when_an_outage_is_detected(cluster):
    config = cluster.nodes["node-1"].config
    cluster.relays.silent_ports.add(config.metadata.port)
    async with connect_to_one_voter(config) as store:
        commits = [store.commit([], [Put("key", b"")]) for _ in range(5 * MAX_CONCURRENT_CALLS)]
        errors = await asyncio.gather(*commits, return_exceptions=True)
    assert all(isinstance(error, UnavailableError) for error in errors)
    assert sum(isinstance(error, OutcomeUnknownError) for error in errors) == MAX_CONCURRENT_CALLS


async def test_leader_that_cannot_send_is_replaced_and_serves_no_stale_read(cluster):
    leader = await find_leader(cluster)
    config = cluster.nodes[leader].config
    async with connect_to_one_voter(config) as reader, config.create_store() as writer:
        await writer.commit([], [Put("key", b"old")])
        # Raft messages travel in the responses of streams that receivers open, so the leader still receives.
        cluster.relays.silent_ports.add(config.metadata.port + 1)
        assert await writer.commit([], [Put("key", b"new")])
        with suppress(UnavailableError):
            assert (await reader.get("key")).value == b"new"
        cluster.relays.silent_ports.clear()
        await wait_for_voters(cluster)
        assert (await reader.get("key")).value == b"new"
