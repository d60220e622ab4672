"""The coordinator's event loop stays free while it reads the inputs of a merge."""

import asyncio
from collections import Counter
from contextlib import AsyncExitStack
from functools import partial
from unittest.mock import Mock

import pytest

from fedmerge import create_mlp_spec
from fedmerge.concurrency import cancel_tasks
from fedmerge.formats.digest import (
    BLOCK_BYTES,
    DescriptorSummary,
    TensorDescriptor,
    UpdateDescriptor,
    compute_chunk_digest,
)
from fedmerge.membership.peers import PeerClient
from fedmerge.metadata.batching import BatchingStore
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.merging import load_job
from fedmerge.node.coordinator.summaries import SummaryCache
from fedmerge.rounds import merge_requests
from tests.support.federations import start_federation
from tests.support.waiting import wait_until_async


@pytest.fixture
async def open_round(start_cluster, tmp_path):
    """Yield a node's context, a federation's name, and the request of its six accepted uploads."""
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
        yield node, record.name, await merge_requests.create_request(repository, record, uploads, version)


@pytest.mark.anyio
async def test_one_descriptor_is_decoded_per_loop_iteration(open_round, monkeypatch):
    iteration_index, decode_counts = 0, Counter()

    async def count_iterations():
        nonlocal iteration_index
        while True:
            iteration_index += 1
            await asyncio.sleep(0)

    def count_decode(decode, content):
        decode_counts[iteration_index] += 1
        return decode(content)

    monkeypatch.setattr(
        DescriptorSummary, "decode_stored", partial(count_decode, DescriptorSummary.decode_stored)
    )
    counter = asyncio.create_task(count_iterations())
    job = await load_job(*open_round)
    await cancel_tasks([counter])
    assert len(job.inputs) == 6
    assert set(decode_counts.values()) == {1}


@pytest.mark.anyio
async def test_only_descriptors_that_were_not_prefetched_are_read_after_the_seal(open_round, monkeypatch):
    node, name, request = open_round
    expected, cache = await load_job(*open_round), SummaryCache(node, name)
    monkeypatch.setattr(
        DescriptorSummary, "decode_stored", decode := Mock(wraps=DescriptorSummary.decode_stored)
    )
    upload_ids = [item.upload_id for item in request.inputs]
    cache.prefetch_summaries(upload_ids[:2])
    cache.prefetch_summaries(upload_ids[:5])
    await wait_until_async(lambda: decode.call_count == 5)
    assert await load_job(*open_round, summary_cache=cache) == expected
    assert decode.call_count == 6

    cache.prefetch_summaries([])  # The next round has opened.
    await load_job(*open_round, summary_cache=cache)
    assert decode.call_count == 12


@pytest.mark.anyio
async def test_failed_prefetch_does_not_fail_the_job(open_round):
    node, name, _ = open_round
    cache = SummaryCache(node, name)
    cache.prefetch_summaries(["deleted-upload"])
    await cache._prefetch
    assert await load_job(*open_round, summary_cache=cache) == await load_job(*open_round)


def test_summary_has_the_digests_of_every_block():
    tensors = [
        TensorDescriptor(key=key, dtype="U8", shape=(size,), block_digests=[digit * 64 for digit in digits])
        for key, size, digits in [("c", 0, "4"), ("a", 7, "1"), ("b", BLOCK_BYTES + 1, "23")]
    ]
    descriptor = UpdateDescriptor(sample_count=3, base_version=0, tensors=tensors)
    summary = DescriptorSummary.decode_stored(descriptor.model_dump_json().encode())
    assert summary == DescriptorSummary.from_descriptor(descriptor)
    assert summary.entries == descriptor.entries
    expected = compute_chunk_digest(digit * 64 for digit in "423")
    assert summary.compute_subset_digest(["c", "0", "aa", "b", "d"]) == expected
