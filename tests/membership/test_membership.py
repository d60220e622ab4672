"""Node records, liveness and peer requests, over real TLS connections."""

import asyncio
import socket
import ssl
import time
from contextlib import AsyncExitStack
from types import SimpleNamespace

import pytest
from aiohttp import web

from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import ConflictError, FedmergeError, InvalidInputError, UnavailableError
from fedmerge.membership.peers import PeerClient, PeerUnreachableError, encode_peer_errors
from fedmerge.membership.records import (
    NodeRecord,
    NodeRetiredError,
    NodeState,
    build_record_writes,
    require_active_node,
)
from fedmerge.membership.tls import get_peer_identity
from fedmerge.membership.transitions import check_transition
from fedmerge.membership.view import Heartbeat, Membership
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import OutcomeUnknownError
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio


@pytest.fixture
async def store(tmp_path):
    create_database(tmp_path / "metadata.sqlite")
    async with SqliteStore(tmp_path / "metadata.sqlite") as sqlite_store:
        yield sqlite_store


@pytest.fixture
async def start_node(store, tmp_path):
    """``/fail`` raises ``node.error``. The node answers only while ``node.is_answering`` is set."""
    authority = CertificateAuthority.create()

    async def start(name, disk_id="disk"):
        node = SimpleNamespace(is_answering=asyncio.Event(), error=None, ignored_names=set())
        node.is_answering.set()

        @web.middleware
        async def hold_request(request, handler):
            await node.is_answering.wait()
            if get_peer_identity(request)[0] in node.ignored_names:
                raise web.HTTPServiceUnavailable
            return await handler(request)

        async def raise_error(request):
            raise node.error

        async def read_body(request):
            node.has_request.set()
            await node.may_read.wait()
            try:
                node.body_sizes.put_nowait(len(await request.content.read()))
            except ConnectionError:
                node.body_sizes.put_nowait(None)
            return web.Response()

        node.has_request, node.may_read, node.body_sizes = asyncio.Event(), asyncio.Event(), asyncio.Queue()
        node.tls = authority.issue_certificate(name, "127.0.0.1", tmp_path)
        listener = socket.create_server(("127.0.0.1", 0))
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        node.record = NodeRecord(name=name, host=name, url=url, peer_url=url, disk_id=disk_id)
        node.peers = PeerClient(node.tls.create_client_context())
        stack.push_async_callback(node.peers.close)
        node.membership = Membership(store, node.peers, node.record, tmp_path)
        application = web.Application(middlewares=[hold_request, encode_peer_errors])
        application.router.add_get("/fail", raise_error)
        application.router.add_post("/body", read_body)
        node.membership.add_routes(application)
        runner = web.AppRunner(application, shutdown_timeout=0.1)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        await web.SockSite(runner, listener, ssl_context=node.tls.create_peer_server_context()).start()
        stack.push_async_callback(node.membership.close)
        await node.membership.start()
        return node

    async with AsyncExitStack() as stack:
        yield start


async def test_silent_node_is_detected_and_its_pending_requests_fail(start_node):
    second, first = await start_node("second"), await start_node("first")
    await wait_until_async(lambda: len(first.membership.list_live_nodes()) == 2)
    assert first.membership.get_heartbeat("second").free_bytes > 0
    second.is_answering.clear()
    with pytest.raises(PeerUnreachableError, match="second"):
        await first.peers.request_bytes(second.record, "GET", "/fail")
    assert first.membership.list_live_nodes() == [first.record]
    second.is_answering.set()
    await wait_until_async(lambda: first.membership.is_live("second"))


async def test_abandoned_request_stops_sending_its_body(start_node):
    second, first = await start_node("second"), await start_node("first")
    request = asyncio.create_task(
        first.peers.request_bytes(second.record, "POST", "/body", data=bytes(2**25))
    )
    await second.has_request.wait()
    await cancel_tasks([request])
    second.may_read.set()
    assert await second.body_sizes.get() is None


async def test_slow_mark_reaches_a_node_that_was_silent_when_it_was_reported(start_node):
    second, first = await start_node("second"), await start_node("first")
    first.is_answering.clear()
    await wait_until_async(lambda: not second.membership.is_live("first"))
    first.membership.report_slow_nodes(["first"])
    first.is_answering.set()
    await wait_until_async(lambda: second.membership.is_link_slow("first"))
    assert not second.membership.is_link_slow("second")


async def test_slow_mark_reaches_a_node_that_only_a_third_one_answers(start_node):
    first, second, _ = [await start_node(name) for name in ("first", "second", "third")]
    first.ignored_names.add("second")
    await wait_until_async(lambda: not second.membership.is_live("first"))
    first.membership.report_slow_nodes(["first"])
    end_time = time.monotonic() + first.peers.transfers.get_slow_seconds()["first"]
    await wait_until_async(lambda: second.membership.is_link_slow("first"))
    assert time.monotonic() + second.peers.transfers.get_slow_seconds()["first"] <= end_time + 1


async def test_node_with_a_slow_mark_aborts_its_own_transfers(start_node):
    first, second = await start_node("first"), await start_node("second")
    await first.membership.refresh()
    request = first.peers.request_bytes(second.record, "POST", "/body", data=b"1", is_transfer=True)
    transfer = asyncio.create_task(request)
    await second.has_request.wait()
    first.membership.report_slow_nodes(["first"])
    await asyncio.sleep(0.1)  # The abort is due at once, so its timer precedes this one.
    second.may_read.set()
    with pytest.raises(PeerUnreachableError):
        await transfer


async def test_node_whose_event_loop_is_late_reports_an_overload(start_node):
    second, first = await start_node("second"), await start_node("first")

    def is_reported_while_blocking():
        time.sleep(0.3)
        return (heartbeat := first.membership.get_heartbeat(second.record.name)) and heartbeat.is_overloaded

    await wait_until_async(is_reported_while_blocking)


async def test_invalid_heartbeat_does_not_end_the_monitoring_of_its_node(start_node, monkeypatch):
    second, first = await start_node("second"), await start_node("first")
    await wait_until_async(lambda: first.membership.is_live("second"))
    with monkeypatch.context() as patch:
        patch.setattr(Heartbeat, "model_dump_json", lambda _: "{}")
        await wait_until_async(lambda: not first.membership.is_live(second.record.name))
    await wait_until_async(lambda: first.membership.is_live("second"))


async def test_node_that_only_a_peer_reaches_counts_as_reachable(start_node):
    third, _, first = await start_node("third"), await start_node("second"), await start_node("first")
    third.ignored_names.add("first")
    await wait_until_async(lambda: not first.membership.is_live("third"))

    async def has_names(expected):
        return await first.membership.find_reachable_names() == expected

    await wait_until_async(lambda: has_names({"first", "second", "third"}))
    third.ignored_names.add("second")
    await wait_until_async(lambda: has_names({"first", "second"}))


@pytest.mark.parametrize(
    ("error", "expected_type"),
    [
        (InvalidInputError("bad_value", "weight/a is NaN"), InvalidInputError),
        (UnavailableError("disk_full", "No space", 7.0), UnavailableError),
        (OutcomeUnknownError("timeout"), UnavailableError),
        (FedmergeError("other", "text"), FedmergeError),
    ],
)
async def test_handler_error_is_raised_in_the_caller(start_node, error, expected_type):
    node = await start_node("first")
    node.error = error
    with pytest.raises(FedmergeError) as caught:
        await node.peers.request_bytes(node.record, "GET", "/fail")
    assert type(caught.value) is expected_type
    assert vars(caught.value) == vars(error)


@pytest.mark.parametrize("has_foreign_certificate", [False, True])
async def test_internal_api_needs_a_certificate_of_the_cluster(start_node, tmp_path, has_foreign_certificate):
    node = await start_node("first")
    context = ssl.create_default_context(cafile=node.tls.ca_file)
    if has_foreign_certificate:
        context.load_cert_chain(
            CertificateAuthority.create().issue_certificate("x", "127.0.0.1", tmp_path).identity_file
        )
    client = PeerClient(context)
    with pytest.raises(PeerUnreachableError):
        await client.request_bytes(node.record, "GET", "/internal/heartbeat")
    await client.close()


async def test_guard_holds_only_for_an_active_node_with_the_same_disk(start_node, store):
    await start_node("first", "old")
    assert await store.commit([require_active_node("first", "old")], [])
    node = await start_node("first", "new")
    assert await store.commit([require_active_node("first", "old")], []) is None
    assert await store.commit([require_active_node("first", "new")], [])
    await store.commit([], build_record_writes(node.record.model_copy(update={"state": NodeState.DRAINING})))
    restarted = await start_node("first", "new")
    assert restarted.membership.local_node.state is NodeState.DRAINING
    assert await store.commit([require_active_node("first", "new")], []) is None


async def test_lost_node_cannot_register_again(start_node, store):
    node = await start_node("first")
    await store.commit([], build_record_writes(node.record.model_copy(update={"state": NodeState.LOST})))
    with pytest.raises(NodeRetiredError, match="add-node"):
        await start_node("first")


@pytest.mark.parametrize(
    ("states", "target", "is_live", "replica_count", "code"),
    [
        ("active active active", "lost", True, 0, "node_is_live"),
        ("active active active active", "removed", True, 0, "invalid_node_state"),
        ("lost active active", "active", False, 0, "invalid_node_state"),
        ("draining active active active", "removed", True, 1, "node_not_drained"),
        ("active draining active", "draining", True, 0, "too_few_nodes"),
        ("draining lost active active", "removed", True, 0, "too_few_voters"),
    ],
)
def test_unsafe_state_change_is_refused(states, target, is_live, replica_count, code):
    nodes = [
        NodeRecord(name=name, host=name, url=name, peer_url=name, disk_id=name, state=state, etcd_url=name)
        for name, state in zip("abcd", states.split(), strict=False)
    ]
    with pytest.raises(ConflictError) as caught:
        check_transition(
            nodes[0],
            NodeState(target),
            nodes,
            live_names=set("abcd" if is_live else "bcd"),
            voting_urls=set("abcd"),
            replica_count=replica_count,
        )
    assert caught.value.code == code


async def test_stored_malformed_url_does_not_prevent_a_start(start_node, store):
    url = "https://a..invalid:1"
    record = NodeRecord(name="malformed", host="malformed", url=url, peer_url=url, disk_id="")
    await store.commit([], build_record_writes(record))
    node = await start_node("first")
    assert node.membership.list_live_nodes() == [node.record]
