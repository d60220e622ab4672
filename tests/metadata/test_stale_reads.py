"""Reads that etcd answers from old state, as a deposed leader can after a process pause."""

import json
from unittest import mock

import pytest
from aiohttp.test_utils import TestClient as HttpClient
from aiohttp.test_utils import TestServer as HttpServer

from fedmerge.membership.peers import PeerClient
from fedmerge.metadata.batching import BatchingStore
from fedmerge.metadata.etcd import EtcdStore
from fedmerge.metadata.store import Put
from fedmerge.node.api.application import Api
from fedmerge.node.commit_log.service import CommitLogService
from fedmerge.node.context import NodeContext
from fedmerge.protocol.routes import ROUTES
from tests.support.etcd import connect_gateway, run_voters, wait_for_voters
from tests.support.federations import start_federation

pytestmark = pytest.mark.anyio


def connect_stale_store(cluster):
    """Every request without a write gets the response that the first equal request got."""
    gateway, responses = connect_gateway(cluster), {}
    call_etcd = gateway.call

    async def call(path, request):
        text = json.dumps(request)
        if text not in responses or "request_delete_range" in text:
            responses[text] = await call_etcd(path, request)
        return responses[text]

    gateway.call = call
    return BatchingStore(EtcdStore(gateway))


async def test_revoked_token_is_refused_and_the_status_is_current(start_cluster, tmp_path, monkeypatch):
    # This node starts no service, and the commit log's reads would hide a stale one of the API.
    monkeypatch.setattr(CommitLogService, "wait_until_logged", mock.AsyncMock())
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    config = cluster.nodes["node-1"].config.model_copy(update={"data_directory": tmp_path / "data"})
    path = ROUTES["get_status"].format_path(federation=federation.name)
    headers = {"Authorization": f"Bearer {federation.clients['member-00'].credentials.token}"}
    peers = PeerClient(config.tls.create_client_context())
    async with (
        connect_stale_store(cluster) as store,
        HttpClient(HttpServer(Api(NodeContext(config, store, peers)).application), headers=headers) as client,
    ):
        for _ in range(3):
            assert (await (await client.get(path)).json())["accepted_members"] == []
        federation.clients["member-01"].upload(federation.create_update(1))
        assert (await (await client.get(path)).json())["accepted_members"] == ["member-01"]
        federation.operator.rotate_token("member-00", tmp_path / "rotated")
        assert (await client.get(path)).status == 401
    await peers.close()


async def test_no_read_is_older_than_an_earlier_result_of_the_same_store(tmp_path):
    with run_voters(tmp_path) as cluster:
        await wait_for_voters(cluster)
        async with connect_stale_store(cluster) as store, EtcdStore(connect_gateway(cluster)) as other_store:

            async def read_values():
                entries = await store.get("key"), *(await store.list_prefix("key")).entries
                return [entry.value for entry in entries]

            for value in (b"1", b"2"):
                await store.commit([], [Put("key", value)])
                assert await read_values() == [value, value]
            await other_store.commit([], [Put("key", b"3")])
            await store.get_confirmed("unrelated")
            assert await read_values() == [b"3", b"3"]
