"""The coordinator's event loop stays free while it reads the inputs of a merge."""

import asyncio
from collections import Counter
from contextlib import AsyncExitStack
from functools import partial

import pytest

from fedmerge import create_mlp_spec
from fedmerge.concurrency import cancel_tasks
from fedmerge.formats.digest import DescriptorSummary
from fedmerge.membership.peers import PeerClient
from fedmerge.metadata.batching import BatchingStore
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.merging import load_job
from fedmerge.rounds import merge_requests
from tests.support.federations import start_federation


@pytest.mark.anyio
async def test_one_descriptor_is_decoded_per_loop_iteration(start_cluster, tmp_path, monkeypatch):
    iteration_index, decode_counts = 0, Counter()

    async def count_iterations():
        nonlocal iteration_index
        while True:
            iteration_index += 1
            await asyncio.sleep(0)

    def count_decode(decode, content):
        decode_counts[iteration_index] += 1
        return decode(content)

    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 7, spec=create_mlp_spec([4] * 40))
    for seed, client in enumerate([*federation.clients.values()][:6]):
        client.upload(federation.create_update(seed))
    cluster.kill(*cluster.nodes)
    config = cluster.nodes["node-1"].config
    async with AsyncExitStack() as stack, BatchingStore(config.create_store()) as store:
        stack.push_async_callback((peers := PeerClient(config.tls.create_client_context())).close)
        repository = (node := NodeContext(config, store, peers)).repository
        record = await repository.read_federation(federation.name)
        uploads = await merge_requests.read_accepted_uploads(repository, record.name, 1)
        version = merge_requests.select_algorithm_version([])
        request = await merge_requests.create_request(repository, record, uploads, version)
        monkeypatch.setattr(
            DescriptorSummary, "decode_stored", partial(count_decode, DescriptorSummary.decode_stored)
        )
        counter = asyncio.create_task(count_iterations())
        job = await load_job(node, record.name, request)
        await cancel_tasks([counter])
    assert len(job.inputs) == 6
    assert set(decode_counts.values()) == {1}
