"""Nodes whose releases build different task graphs exchange no tasks."""

import pytest

from fedmerge.membership.peers import PeerClient, UnknownRouteError
from fedmerge.node.executor import channel, messages


@pytest.mark.anyio
async def test_worker_refuses_the_channel_of_an_earlier_release(shared_cluster):
    coordinator, worker = (shared_cluster.nodes[name].config for name in ("node-1", "node-2"))
    peers = PeerClient(coordinator.tls.create_client_context())
    body = b"".join(channel.encode_message(messages.StartJob("{}")))
    try:
        with pytest.raises(UnknownRouteError):
            await peers.request_bytes(worker.create_node_record(), "POST", "/internal/merges/run", data=body)
    finally:
        await peers.close()
