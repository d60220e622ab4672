"""A node's memory does not grow with the number of uploads that it has seen."""

import gc
import weakref

import pytest

from fedmerge.membership.peers import PeerClient
from fedmerge.node import context
from tests.support.federations import start_federation


@pytest.mark.anyio
async def test_node_keeps_only_the_upload_plans_that_fit_its_cache(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=2)
    federation, config = start_federation(cluster, tmp_path, 9), cluster.nodes["node-1"].config
    clients = list(federation.clients.values())[:8]
    receipts = [client.upload(federation.create_update(seed)) for seed, client in enumerate(clients)]
    cluster.kill(*cluster.nodes)
    monkeypatch.setattr(context, "_PLAN_CACHE_BYTES", 50_000, raising=False)
    peers = PeerClient(config.tls.create_client_context())
    async with config.create_store() as store:
        node = context.NodeContext(config, store, peers)
        plans = [
            weakref.ref(await node.get_upload_plan(federation.name, item.upload_id)) for item in receipts
        ]
    await peers.close()
    gc.collect()
    assert [plan() is not None for plan in plans] == [False] * 6 + [True] * 2
