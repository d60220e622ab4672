"""Nodes whose releases build different task graphs exchange no tasks."""

import pytest

from fedmerge.membership.peers import PeerClient, UnknownRouteError
from fedmerge.node.executor import channel, messages


@pytest.mark.anyio
@pytest.mark.parametrize("path", ["/internal/merges/run", "/internal/task-graphs/3/merges/run"])
async def test_worker_refuses_the_channel_of_an_earlier_release(shared_cluster, path):
    coordinator, worker = (shared_cluster.nodes[name].config for name in ("node-1", "node-2"))
    peers = PeerClient(coordinator.tls.create_client_context())
    body = b"".join(channel.encode_message(messages.StartJob("{}")))
    try:
        with pytest.raises(UnknownRouteError):
            await peers.request_bytes(worker.create_node_record(), "POST", path, data=body)
    finally:
        await peers.close()
